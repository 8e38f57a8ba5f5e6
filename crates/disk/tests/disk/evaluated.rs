//! Writes that their clients' threads evaluate for the writer.

use std::collections::BTreeSet;
use std::thread;

use meshrow_disk::{Options, Written};
use meshrow_model::{Statement, Value};
use tempfile::tempdir;

use crate::host::{Host, block_on, crash_into, take_image, wait_until};

const RAISE: &str = "UPDATE t SET v = v + 1 WHERE k = ? RETURNING v";
const CLIENTS: i64 = 8;
const EACH: i64 = 60;

fn returned(written: &Written) -> i64 {
    let Value::Integer(value) = written.results[0].rows.as_ref().unwrap()[0][0] else { panic!() };
    value
}

/// Row 0 is hot, and each client has one of its own. Every write is sent twice at once, under one key.
#[test]
fn every_write_counts_once_and_none_starves_on_a_hot_row() {
    let (dir, image) = (tempdir().unwrap(), tempdir().unwrap());
    let options = Options { evaluate_from: 0.0, ..Options::default() };
    let host = Host::found(dir.path(), options.clone());
    (0..=CLIENTS).for_each(|k| _ = host.write(&format!("INSERT INTO t VALUES ({k}, 0)")).unwrap());
    let disk = &host.disk;
    let raise = |k: i64, key| disk.write(vec![Statement::new(RAISE, [k.into()])], key);
    wait_until("the writer takes help", || {
        block_on(raise(-1, None)).is_ok() && disk.stats().evaluated > 0
    });
    let client = |own: i64| {
        let mut seen = Vec::new();
        for turn in 1..=EACH {
            let sent = [0, 0, own, own].map(|k| raise(k, Some(format!("{own}-{turn}-{k}"))));
            let [hot, hot_again, cold, cold_again] =
                sent.map(|it| returned(&block_on(it).unwrap()));
            assert_eq!((hot_again, cold, cold_again), (hot, turn, turn));
            seen.push(hot);
        }
        seen
    };
    let seen: BTreeSet<_> = thread::scope(|scope| {
        let clients = Vec::from_iter((1..=CLIENTS).map(|own| scope.spawn(move || client(own))));
        clients.into_iter().flat_map(|it| it.join().unwrap()).collect()
    });
    assert!(seen.into_iter().eq(1..=CLIENTS * EACH));
    let stats = disk.stats();
    assert!((1..stats.evaluated).contains(&stats.run_again), "{stats:?}");

    take_image(dir.path(), image.path());
    drop(host);
    crash_into(image.path(), dir.path());
    assert_eq!(Host::open(dir.path(), options).number("SELECT sum(v) FROM t"), 2 * CLIENTS * EACH);
}
