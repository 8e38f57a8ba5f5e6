//! This node's own writes to the very rows of a peer's large transaction, while that is prepared.

use meshrow_core::rows::Op;
use meshrow_disk::Options;
use tempfile::tempdir;

use crate::host::{Host, crash_into, take_image};
use crate::large::next;

const ROWS: i64 = 100_000;

#[test]
fn own_writes_and_their_replies_outlast_a_large_transaction_that_they_passed() {
    let (dir, image) = (tempdir().unwrap(), tempdir().unwrap());
    let peer = Host::found(dir.path(), Options::default()).opened.origin;
    let host = Host::start(dir.path(), Options::default());
    let count = format!("SELECT 0 AS k UNION ALL SELECT k + 1 FROM n WHERE k + 1 < {ROWS}");
    host.write(&format!("WITH n AS ({count}) INSERT INTO t SELECT k, 'old' FROM n")).unwrap();
    host.write("UPDATE t SET v = 'older' WHERE k = 0").unwrap();

    // Its stamp is older than those of the writes below.
    let large = next(&host, (peer, 0), Op::Update, &Vec::from_iter(0..ROWS), "large");
    host.opened.run.apply([large.clone()]);
    let update = |round| format!("UPDATE t SET v = 'own' WHERE k = {}", 3 * round);
    let mut rounds = 0;
    while !host.disk.with_fleet_state(|fleet_state| fleet_state.contains(large.id()))
        && 3 * rounds < ROWS - 3
    {
        let (deleted, again) = (3 * rounds + 1, 3 * rounds + 2);
        host.write_keyed(&rounds.to_string(), &update(rounds)).unwrap();
        host.write(&format!("DELETE FROM t WHERE k IN ({deleted}, {again})")).unwrap();
        host.write(&format!("INSERT INTO t VALUES ({again}, 'own')")).unwrap();
        host.write(&format!("INSERT INTO t VALUES ({deleted}, 'x'), ({again}, 'x')")).unwrap_err();
        let shown = host.number("SELECT count(*) FROM t WHERE v = 'large' || k");
        assert!(shown == 0 || shown == ROWS - 3 * (rounds + 1), "{shown} of its rows show");
        rounds += 1;
    }
    host.change_schema("ALTER TABLE t ADD COLUMN w");

    let check = |host: &Host| {
        assert_eq!(host.rows(), ROWS - rounds);
        assert_eq!(host.number("SELECT count(*) FROM t WHERE v = 'own'"), 2 * rounds);
        assert_eq!(host.number("SELECT count(*) FROM t WHERE v = 'large' || k"), ROWS - 3 * rounds);
        let is_repeated = |round: i64| host.write_keyed(&round.to_string(), &update(round));
        assert!((0..rounds).all(|round| is_repeated(round).unwrap().repeated));
    };
    check(&host);
    take_image(dir.path(), image.path());
    drop(host);
    crash_into(image.path(), dir.path());
    check(&Host::start(dir.path(), Options::default()));
}
