//! Two copies of some writes are replayed in each order, with clients' writes between them.
//!
//! n3 makes the writes, and n2 holds a damaged copy. There is a row for each mix of a history, a damage, a
//! later write that only n2 has, and a client's write.

use std::collections::BTreeMap;
use std::fs;

use serde_json::{Value, json};

use super::retire;
use crate::damage::flip_in;
use crate::harness::{Http, TestFleet, eventually};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Force(usize),
    DropCheck,
    /// n2 gives up the rows that it has left out.
    Discard,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Write {
    Put(&'static str),
    Set(&'static str),
    Delete,
}

use Step::{Discard, DropCheck, Force};
use Write::{Delete, Put, Set};

const ORDERS: [&[Step]; 5] = [
    &[Force(2), Force(3), Force(3)],
    &[Force(3), Force(2), Force(2)],
    &[Force(2), DropCheck, Force(2), Force(3)],
    &[Force(2), Force(3), DropCheck, Force(2)],
    &[Force(2), Discard, Force(3)],
];
/// No file's copy of the first is damaged. n2 turns the second into what the check refuses, and the third
/// into what it takes. n3 may damage the fourth.
const VALUES: [&str; 4] = ["sound", "right", "third", "other"];

#[derive(Debug)]
struct Row {
    id: usize,
    history: Vec<Write>,
    later: Option<Write>,
    /// With the step that it follows.
    client: Option<(usize, Write)>,
}

impl Row {
    fn sql(&self, write: Write) -> String {
        let id = self.id;
        match write {
            Put(text) => format!("REPLACE INTO t VALUES ({id}, '{text}-{id}')"),
            Set(text) => format!("UPDATE t SET a = '{text}-{id}' WHERE id = {id}"),
            Delete => format!("DELETE FROM t WHERE id = {id}"),
        }
    }

    /// What the newest stranded write leaves.
    fn right(&self) -> Option<String> {
        match self.later.or(self.history.last().copied())? {
            Put(text) | Set(text) => Some(format!("{text}-{}", self.id)),
            Delete => None,
        }
    }
}

fn rows(has_later: bool) -> Vec<Row> {
    let histories = VALUES.into_iter().flat_map(|it| {
        [vec![Put(it)], vec![Set(it)], vec![Put("old"), Set(it)], vec![Put("old"), Delete, Put(it)]]
    });
    let laters = [None, Some(Set("later")), Some(Delete)];
    let clients = [0, 2].map(|step| [Put("new"), Set("new"), Delete].map(|it| Some((step, it))));
    let mut rows = Vec::new();
    for history in histories.chain([vec![Put("old"), Delete]]) {
        let count = if has_later && history.last() != Some(&Delete) { 3 } else { 1 };
        for &later in &laters[..count] {
            for &client in clients.as_flattened().iter().chain(&[None]) {
                rows.push(Row { id: rows.len(), history: history.clone(), later, client });
            }
        }
    }
    rows
}

fn write(node: &Http, statements: impl Iterator<Item = String>) -> Option<String> {
    let statements = Vec::from_iter(statements);
    (!statements.is_empty()).then(|| node.post("/v1/transactions", json!(statements)).token())
}

fn strand(rows: &[Row], are_both_damaged: bool) -> TestFleet {
    let fleet = TestFleet::up(5, 1);
    let (mate, author) = (fleet.n(2), fleet.n(3));
    let check = "CONSTRAINT no_s CHECK (a NOT LIKE 'sight%')";
    author.migrate(&format!("CREATE TABLE t (id INTEGER PRIMARY KEY, a TEXT {check})")).ok();
    let updated = rows.iter().filter(|it| matches!(it.history[0], Set(_)));
    write(&author, updated.map(|it| it.sql(Put("base"))));
    fleet.converge();
    fleet.partition("n2,n3").unwrap();
    let mut token = None;
    // Some transactions have one row. The others have a few with little in common, and other mates each time.
    for at in 0..3 {
        let mut transactions = BTreeMap::<_, Vec<_>>::new();
        for row in rows {
            let key = if row.id % 2 == 0 { rows.len() + row.id } else { row.id % (101 + at) };
            let sql = row.history.get(at).map(|it| row.sql(*it));
            transactions.entry(key).or_default().extend(sql);
        }
        for statements in transactions.into_values() {
            token = write(&author, statements.into_iter()).or(token);
        }
    }
    mate.rows_after(&token.unwrap(), "SELECT 1");
    let spoil = |name: &str, texts: &[&str]| {
        let dir = fleet.node(name).unwrap().dir;
        fleet.stop(name).unwrap();
        fs::remove_file(dir.join("log/0000000000000000.log")).unwrap();
        texts.iter().for_each(|it| flip_in(&dir.join("data.db"), it.as_bytes(), 0, 1));
    };
    if are_both_damaged {
        spoil("n3", &["other-"]);
    } else {
        fleet.kill("n3").unwrap();
    }
    rows.chunks(4)
        .for_each(|it| _ = write(&mate, it.iter().filter_map(|it| Some(it.sql(it.later?)))));
    spoil("n2", &["right-", "third-"]);
    retire(&fleet, &["n2", "n3"]);
    fleet.heal().and_then(|_| fleet.start("n2,n3")).unwrap();
    for node in [mate, author] {
        eventually("its writes are stranded", || node.status()["stranded"].as_u64() > Some(0));
        node.await_health();
    }
    fleet
}

fn table(fleet: &TestFleet) -> BTreeMap<usize, String> {
    fleet.converge();
    let rows = serde_json::from_value::<Vec<_>>(fleet.n(0).rows("SELECT * FROM t"));
    rows.unwrap().into_iter().collect()
}

fn post(node: &Http, path: &str) {
    eventually(path, || node.post(path, "").status == 200);
}

fn check(order: &[Step], has_later: bool, are_both_damaged: bool) {
    let rows = rows(has_later);
    let fleet = strand(&rows, are_both_damaged);
    // What each row must keep from now on.
    let mut kept = BTreeMap::new();
    fleet.converge();
    for (at, step) in order.iter().enumerate() {
        match step {
            Force(node) => post(&fleet.n(*node), "/v1/stranded/replay?force=true"),
            DropCheck => _ = fleet.n(0).migrate("ALTER TABLE t DROP CONSTRAINT no_s").ok(),
            Discard => post(&fleet.n(2), "/v1/stranded/discard"),
        }
        let before = table(&fleet);
        for row in &rows {
            let value = before.get(&row.id).cloned();
            match kept.get(&row.id) {
                Some(kept) => assert_eq!(&value, kept, "after step {at} of {order:?}: {row:?}"),
                None if value == row.right() => _ = kept.insert(row.id, value),
                None => {}
            }
        }
        // The first replay of a write, by force, is meant to overwrite.
        let is_due = |row: &&Row| at > 0 || order[0] == Force(2) || row.later.is_none();
        let writes = Vec::from_iter(rows.iter().filter(is_due).filter_map(|row| {
            let (_, write) = row.client.filter(|it| it.0 == at)?;
            (matches!(write, Put(_)) || before.contains_key(&row.id)).then_some((row, write))
        }));
        write(&fleet.n(0), writes.iter().map(|(row, it)| row.sql(*it)));
        let after = table(&fleet);
        kept.extend(writes.iter().map(|(row, _)| (row.id, after.get(&row.id).cloned())));
    }
    let lists = [2, 3].map(|at| fleet.n(at).get("/v1/stranded").ok()["transactions"].take());
    if !has_later && !are_both_damaged {
        assert_eq!(lists[1], json!([]), "{order:?}: a whole and sound copy settles every row");
    }
    let listed = Value::from_iter(lists).to_string();
    for row in rows.iter().filter(|it| !kept.contains_key(&it.id)) {
        let words = row.right().map_or(format!("{}\"", row.sql(Delete)), |it| format!("'{it}'"));
        assert!(
            listed.contains(&words),
            "{order:?}: no table or list has the last write of {row:?}"
        );
    }
}

#[test]
fn a_sound_and_a_damaged_copy_end_with_the_newest_writes_in_every_order() {
    ORDERS.iter().for_each(|it| check(it, false, false));
}

#[test]
fn a_sound_copy_that_lacks_later_writes_loses_none_in_any_order() {
    ORDERS.iter().for_each(|it| check(it, true, false));
}

#[test]
fn two_damaged_copies_lose_no_write_in_any_order() {
    ORDERS.iter().for_each(|it| check(it, true, true));
}
