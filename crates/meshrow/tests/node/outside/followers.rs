//! A follower whose machine loses power, or whose files are removed.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use serde_json::json;

use super::Program;
use super::volume::{Volume, write_back_some};
use super::wipes::{VALUE, is_error, start_with};
use crate::harness::{ITEMS, StopOnDrop, eventually, numbers};
use crate::joining::mark_of;
use crate::process::Process;

const ROWS: u64 = 300;

/// Each write raises every row by one, so a whole state has one value.
#[test]
#[ignore = "needs root, to mount a disk"]
fn a_follower_shows_nothing_older_and_nothing_torn_after_a_power_cut() {
    let (temp, mut rng) =
        (tempfile::tempdir().unwrap(), fastrand::Rng::with_seed(meshrow_seeds::seed(0)));
    let volume = Volume::new(temp.path());
    let member = Process::start(&temp.path().join("member"), &[]);
    member.http.await_health();
    member.http.migrate(ITEMS).ok();
    member.http.write(&format!("{} INSERT INTO items SELECT i, 0 FROM n", numbers(ROWS))).ok();
    let (home, follow) = (volume.path.join("node"), format!("--follow={}", member.http.url));
    // It takes connections and never answers, so all that the follower then shows is from its disk.
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let cut_off = format!("--follow={}", silent.local_addr().unwrap());
    let value = |follower: &Process| {
        let rows = follower.http.rows("SELECT count(*), min(value), max(value) FROM items");
        assert_eq!(rows, json!([[ROWS, rows[0][1], rows[0][1]]]));
        rows[0][1].as_u64().unwrap()
    };
    let is_over = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let _over = StopOnDrop(&is_over);
        scope.spawn(|| {
            while !is_over.load(Relaxed) {
                member.http.write("UPDATE items SET value = value + 1").ok();
            }
        });
        for _ in 0..4 {
            let follower = Process::start(&home, &[&follow]);
            follower.http.await_health();
            let (mark, goal) = (mark_of(&follower.http), value(&follower) + rng.u64(1..100));
            eventually("it has shown more", || value(&follower) >= goal);
            for file in ["data.db", "data.db-wal"] {
                write_back_some(&home.join(file), &mut rng);
            }
            let shown = value(&follower);
            volume.cut_power();
            drop(follower);
            fs::remove_file(mark).unwrap();
            volume.remount();

            let follower = Process::start(&home, &[&cut_off, "--trust-disk"]);
            follower.http.await_health();
            assert!(value(&follower) >= shown, "it had shown {shown}");
        }
    });
}

#[test]
fn programs_read_no_frozen_state_after_one_of_its_files_is_removed() {
    for file in ["data.db-shm", "data.db", "log"] {
        let [first, dir] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let (member, dir) = (start_with(first.path(), "old"), dir.path());
        let follower = Process::start(dir, &[&format!("--follow={}", member.http.url)]);
        follower.http.await_health();
        let mut before = Program::open(dir);
        assert_eq!(before.ask(VALUE), "old");
        let path = dir.join(file);
        eventually("it is gone", || {
            fs::remove_file(&path).or_else(|_| fs::remove_dir_all(&path)).is_ok()
        });
        eventually("the program gets an error", || is_error(&before.ask(VALUE)));
        member.http.write("UPDATE items SET value = 'new'").ok();
        eventually("another reads on", || Program::open(dir).ask(VALUE) == "new");
    }
}
