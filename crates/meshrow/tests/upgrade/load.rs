//! Clients that write throughout an upgrade, and know what the fleet must hold afterwards.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use crate::harness::Http;

/// What each key must hold in the end, of those whose last write has a known outcome.
pub type Expected = BTreeMap<u64, Option<u64>>;

/// Inserts, updates, deletes and inserts again keys that no other client touches.
pub fn write_until(stop: &AtomicBool, node: &Http, client: u64) -> Expected {
    let (mut expected, mut rng) =
        (Expected::new(), fastrand::Rng::with_seed(meshrow_seeds::seed(0) + client));
    let mut known = Vec::new();
    for serial in (1..).take_while(|_| !stop.load(Relaxed)) {
        let old = (rng.bool() && !known.is_empty()).then(|| rng.usize(..known.len()));
        let id = old.map_or(client << 32 | serial, |at| known.swap_remove(at));
        let (sql, value) = match expected.remove(&id).flatten() {
            None => (format!("INSERT INTO items VALUES ({id}, {serial})"), Some(serial)),
            Some(_) if rng.bool() => (format!("DELETE FROM items WHERE id = {id}"), None),
            Some(_) => (format!("UPDATE items SET value = {serial} WHERE id = {id}"), Some(serial)),
        };
        let strict = rng.u8(..20) == 0;
        if node.write_with(&format!("strict={strict}&timeout=0.5"), &sql).status == 200 {
            expected.insert(id, value);
            known.push(id);
        }
        std::thread::sleep(Duration::from_millis(2));
    }
    expected
}

pub fn assert_holds(node: &Http, expected: &Expected) {
    let rows = node.rows("SELECT id, value FROM items WHERE id >= 0 AND typeof(value) = 'integer'");
    let cell = |row: &serde_json::Value, at: usize| row[at].as_u64().unwrap();
    let rows: BTreeMap<_, _> =
        rows.as_array().unwrap().iter().map(|row| (cell(row, 0), cell(row, 1))).collect();
    for (id, value) in expected {
        assert_eq!(rows.get(id), value.as_ref(), "key {id} on {}", node.url);
    }
}
