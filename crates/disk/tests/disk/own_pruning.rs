//! A node's own large write, while the fleet lets that node prune.

use std::time::Duration;

use meshrow_core::author::Author;
use meshrow_core::control::{Control, Decree, Report};
use meshrow_core::engine::Event;
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::{MemberId, OriginId};
use meshrow_core::rows::{Effect, Knew, Op, encode};
use meshrow_core::txn::Txn;
use meshrow_disk::Options;
use meshrow_store::Limits;
use tempfile::tempdir;

use crate::host::{Host, block_on_within, member_info, wait_until, wait_within};
use crate::large::slowly;

/// It only ends a test that hangs. One step here takes seconds of CPU, on a thread that gives way to all others.
const PATIENCE: Duration = Duration::from_secs(300);

const ROWS: i64 = 24_000;

fn deliver(host: &Host, txn: Txn) {
    host.opened.run.apply([txn.clone()]);
    wait_until("it is applied", || host.disk.with_fleet_state(|it| it.contains(txn.id())));
}

#[test]
fn an_insert_that_lost_stays_lost_if_the_last_report_comes_during_a_large_write() {
    let dir = tempdir().unwrap();
    let limits = Limits { run_time: PATIENCE, ..Limits::default() };
    let host = Host::found(dir.path(), Options { limits, ..Options::default() });
    let numbers = format!("WITH n(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n LIMIT {ROWS})");
    let fill = format!("{numbers} INSERT INTO t SELECT i, format('%150d', i) FROM n");
    block_on_within(PATIENCE, host.disk.write(vec![fill.as_str().into()], None)).unwrap();
    // It keeps the shadow at its merge for longer than the second that the writer waits before it prunes.
    let slow = format!("length({}v{})", "hex(".repeat(8), ")".repeat(8));
    host.change_schema(&format!("CREATE INDEX slow ON t ({slow})"));
    wait_within(PATIENCE, "it is built", || host.disk.stats().unbuilt.is_empty());
    let (member, member_info, mut peer) = (MemberId(2), member_info("b"), Author::new(OriginId(2)));
    let held = || host.disk.with_fleet_state(FleetState::clone);
    host.author(Control::Join { member, member_info: member_info.clone() });
    deliver(&host, peer.control(&held(), 0, Control::Start { member, member_info }).unwrap());

    // The peer is at a slow insert, whose view lacks the delete. So it has heard of that, but is not settled.
    host.write("INSERT INTO t VALUES (-1, 'deleted')").unwrap();
    let deleted = host.write("DELETE FROM t WHERE k = -1").unwrap().token;
    for _ in 0..3 {
        let report = Control::Report(Report { settled: 0, ..held().report() });
        deliver(&host, peer.control(&held(), 0, report).unwrap());
        host.author(Control::Report(held().report()));
    }
    let mut peers = held();
    let insert = Effect::new(1, Op::Insert, vec![(-1).into()], vec![(1, "back".into())]);
    let rows = encode([Effect { knew: Knew::Nothing { pruned: 0 }, ..insert }]).into();
    let insert = peer.rows(&peers, peer.next_stamp(&peers, 0).unwrap(), &[], rows);
    peers.apply(&insert);
    let report = peer.control(&peers, 0, Control::Report(peers.report())).unwrap();
    peers.apply(&report);
    // The host gets the seal before either.
    let decree = Decree::Seal(peers.next_seal().unwrap());
    host.author(Control::Decree { number: peers.decree_number() + 1, decree });
    let may_prune = || held().prunable() >= deleted.time;
    assert!(held().prune_point() >= deleted.time && !may_prune());

    let (disk, shadows) = (host.disk.clone(), host.disk.stats().prepared);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            block_on_within(PATIENCE, disk.write(slowly("UPDATE t SET v = v || '+'"), None))
                .unwrap()
        });
        host.expect(|event| matches!(event, Event::Preview(_)).then_some(()));
        [insert, report].into_iter().for_each(|txn| deliver(&host, txn));
        assert!(may_prune());
        // This makes it do the peer's row again too.
        block_on_within(
            PATIENCE,
            disk.write(vec!["UPDATE t SET v = 'passer' WHERE k = 0".into()], None),
        )
        .unwrap();
    });
    assert_eq!(host.number("SELECT count(*) FROM t WHERE k = -1"), 0, "the deleted row is back");
    assert_eq!((host.rows(), host.disk.stats().prepared), (ROWS, shadows + 1));
}
