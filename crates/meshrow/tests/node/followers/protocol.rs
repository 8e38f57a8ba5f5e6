//! What passes between a follower and its upstream.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::thread;
use std::time::Duration;

use meshrow_core::follow::{self, Ask, Hello, Offer, Request};
use serde_json::json;

use super::{Site, following, grants};
use crate::grants::{As, TAIL};
use crate::harness::{Http, StopOnDrop, TestFleet, eventually};
use crate::process::Process;

/// Gives `None` for a refusal. A node with no tokens ignores the one that this sends.
fn send(node: &Http, request: Vec<u8>) -> Option<Vec<u8>> {
    let post = node.agent.post(format!("{}/v1/follow", node.url));
    let reply = post.header("authorization", format!("Bearer edge{TAIL}")).send(request).unwrap();
    (reply.status() == 200).then(|| reply.into_body().read_to_vec().unwrap())
}

fn greet(node: &Http, hello: Hello) -> Option<Offer> {
    let hello = Request::Hello(Hello { wants_present: true, ..hello });
    send(node, follow::encode(&hello)).map(|it| follow::decode(&it).unwrap())
}

fn is_kept(node: &Http, offer: &Offer) -> bool {
    let ask = Request::Ask { moment: offer.moment, table: 1, ask: Ask::Top };
    send(node, follow::encode(&ask)).is_some()
}

#[test]
fn a_newcomer_takes_no_moment_that_is_in_use() {
    let site = Site::up(1, 0);
    let member = site.at("n0");
    let write_and_greet = || {
        member.write("REPLACE INTO items VALUES (1, random())").ok();
        greet(&member, Hello::default())
    };
    let offers = [(); 3].map(|()| write_and_greet().unwrap());
    let are_kept = || offers.iter().all(|it| is_kept(&member, it));
    thread::scope(|scope| {
        let newcomer = scope.spawn(write_and_greet);
        eventually("it has its answer", || {
            assert!(are_kept());
            newcomer.is_finished()
        });
    });
    assert!(are_kept());
    eventually("one that is idle makes way", || write_and_greet().is_some());
}

#[test]
fn slow_copies_do_not_keep_a_schema_change_from_a_follower_that_was_streaming() {
    let site = Site::up(1, 1);
    let member = site.at("n0");
    let stop = AtomicBool::new(false);
    thread::scope(|scope| {
        let _stop = StopOnDrop(&stop);
        for _ in 0..3 {
            member.write("REPLACE INTO items VALUES (1, random())").ok();
            let mut offer = None;
            eventually("it is offered a moment", || {
                offer = greet(&member, Hello::default());
                offer.is_some()
            });
            let (offer, member, stop) = (offer.unwrap(), &member, &stop);
            scope.spawn(move || {
                while !stop.load(SeqCst) {
                    assert!(is_kept(member, &offer));
                    thread::sleep(Duration::from_millis(100));
                }
            });
        }
        // A stream that begins at a moment's own place counts as one of its users having finished.
        site.await_followers(&member.write("DELETE FROM items").token());
        for table in ["one", "two"] {
            let ddl = format!("CREATE TABLE {table} (k INT PRIMARY KEY)");
            site.await_followers(&member.migrate(&ddl).token());
        }
    });
}

#[test]
fn known_issue_followers_that_have_lost_their_streams_take_the_fourth_moment_from_each_other() {
    let site = Site::up(1, 0);
    let (member, mut offers) = (site.at("n0"), Vec::<Offer>::new());
    while offers.len() < 5 {
        member.write("REPLACE INTO items VALUES (1, random())").ok();
        let hello = Hello { since: offers.first().map(|it| it.place), ..Hello::default() };
        let offer = thread::scope(|scope| {
            let newcomer = scope.spawn(|| greet(&member, hello));
            eventually("it has its answer", || {
                offers.iter().for_each(|it| _ = is_kept(&member, it));
                newcomer.is_finished()
            });
            newcomer.join().unwrap()
        });
        offers.extend(offer);
    }
    assert!(!offers.iter().all(|it| is_kept(&member, it)));
}

#[test]
fn a_moment_that_is_in_use_outlasts_a_write_that_is_too_large_for_a_batch() {
    let site = Site::up(1, 0);
    let member = site.at("n0");
    let offer = greet(&member, Hello::default()).unwrap();
    member.write("INSERT INTO items VALUES (1, randomblob(5000000))").ok();
    // Each takes half a second, and so gives the upstream time to drop the first.
    for _ in 0..3 {
        let Offer { place, .. } = greet(&member, Hello::default()).unwrap();
        assert_ne!(place.epoch, offer.place.epoch);
        // This one has finished. Its scope is wrong, so no stream begins.
        send(&member, follow::encode(&Request::Stream { place, scope: Default::default() }));
        assert!(is_kept(&member, &offer));
    }
}

#[test]
fn no_patch_has_the_keys_of_a_table_from_when_it_was_withheld() {
    let site = grants::site(0);
    let member = site.at("n0");
    let ops = As(&member, "ops");
    ops.post("/v1/migrations", json!(["CREATE TABLE staging (host TEXT PRIMARY KEY)"])).ok();
    let Offer { place, scope, .. } = greet(&member, Hello::default()).unwrap();
    ops.write("INSERT INTO routes VALUES (1, 'GRANTED')").ok();
    ops.write("INSERT INTO staging VALUES ('WITHHELD')").ok();
    ops.write("DELETE FROM staging").ok();
    ops.post("/v1/migrations", json!(["DROP TABLE certs", "ALTER TABLE staging RENAME TO certs"]))
        .ok();
    let offer = greet(&member, Hello { since: Some(place), scope, ..Hello::default() }).unwrap();
    let sent = format!("{:?}", offer.patches);
    assert!(sent.contains("GRANTED") && !sent.contains("WITHHELD"), "{sent}");
}

#[test]
fn a_hello_of_version_0_6_0_is_answered() {
    let site = Site::up(1, 0);
    // Nothing shown, no table, any moment, any staleness and no place.
    assert!(send(&site.at("n0"), vec![1, 0, 0, 1, 0, 0, 0, 0]).is_some());
}

/// Leads to whichever node `target` names at the time, 50 ms away, and counts its connections.
fn relay(target: impl Fn() -> String + Send + 'static) -> (String, Arc<AtomicUsize>) {
    let (listener, count) =
        (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::<AtomicUsize>::default());
    let (url, counted) = (format!("http://{}", listener.local_addr().unwrap()), count.clone());
    let pump = |mut from: TcpStream, mut to: TcpStream| {
        thread::spawn(move || {
            let mut buffer = vec![0; 1 << 16];
            while let Ok(len @ 1..) = from.read(&mut buffer) {
                thread::sleep(Duration::from_millis(50));
                let _ = to.write_all(&buffer[..len]);
            }
            let _ = to.shutdown(Shutdown::Both);
        })
    };
    thread::spawn(move || {
        for near in listener.incoming().flatten() {
            let Ok(far) = TcpStream::connect(target().trim_start_matches("http://")) else {
                continue;
            };
            counted.fetch_add(1, SeqCst);
            pump(near.try_clone().unwrap(), far.try_clone().unwrap());
            pump(far, near);
        }
    });
    (url, count)
}

#[test]
fn it_asks_about_many_tables_in_one_round_trip() {
    let fleet = TestFleet::up(1, 1);
    let tables = (0..32).map(|it| format!("CREATE TABLE t{it} (k INT PRIMARY KEY)"));
    fleet.n(0).post("/v1/migrations", json!(Vec::from_iter(tables))).ok();
    let (dir, member) = (tempfile::tempdir().unwrap(), fleet.n(0).url);
    let (url, connections) = relay(move || member.clone());
    Process::start(dir.path(), &[&format!("--follow={url}")]).http.await_health();
    assert!(connections.load(SeqCst) > 4);
}

#[test]
fn it_does_not_return_to_itself() {
    let (fleet, dir) = (TestFleet::up(1, 1), tempfile::tempdir().unwrap());
    let own = Arc::new(std::sync::OnceLock::new());
    let known = own.clone();
    let (url, probes) = relay(move || known.get().cloned().unwrap_or_default());
    let node = Process::start(dir.path(), &[&format!("--follow={url},{}", fleet.n(0).url)]);
    node.http.await_health();
    own.set(node.http.url.clone()).unwrap();
    eventually("it has asked itself", || probes.load(SeqCst) > 0);
    // A return would follow the answer at once.
    for _ in 0..40 {
        assert_ne!(following(&node.http)["upstream"], json!(url));
        thread::sleep(Duration::from_millis(50));
    }
}
