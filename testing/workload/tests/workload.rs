use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use meshrow_workload::*;
use rusqlite::Connection;
use rusqlite::types::Value as Cell;

fn dataset(rows: u64, nodes: usize) -> Dataset {
    Dataset::new(11, rows, Host::numbered(nodes, &["iad", "fra", "sin"]))
}

fn cell(value: &Value) -> Cell {
    match value.clone() {
        Value::Null => Cell::Null,
        Value::Integer(n) => Cell::Integer(n),
        Value::Real(x) => Cell::Real(x),
        Value::Text(text) => Cell::Text(text),
        Value::Blob(bytes) => Cell::Blob(bytes),
    }
}

fn execute(db: &Connection, statements: &[Statement]) -> usize {
    let run =
        |s: &Statement| db.execute(&s.sql, rusqlite::params_from_iter(s.params.iter().map(cell)));
    statements.iter().map(|statement| run(statement).unwrap()).sum()
}

fn query(db: &Connection, statement: &Statement) -> Vec<Vec<Cell>> {
    let mut prepared = db.prepare(&statement.sql).unwrap();
    let width = prepared.column_count();
    let params = rusqlite::params_from_iter(statement.params.iter().map(cell));
    let rows = prepared.query_map(params, |row| (0..width).map(|i| row.get(i)).collect());
    rows.unwrap().map(Result::unwrap).collect()
}

fn loaded(data: &Dataset) -> Connection {
    let db = Connection::open_in_memory().unwrap();
    for ddl in schema_statements() {
        db.execute(ddl, []).unwrap();
    }
    let rows: usize = data.load(1000).map(|batch| execute(&db, &data.load_statements(batch))).sum();
    assert_eq!(rows as u64, data.rows());
    db
}

fn assert_near(what: &str, actual: f64, expected: f64, tolerance: f64) {
    assert!((actual / expected - 1.0).abs() < tolerance, "{what}: {actual}, expected {expected}");
}

#[test]
fn full_size_has_the_customers_row_counts() {
    let data = dataset(4_000_000, 900);
    assert_eq!(Table::ALL.map(|table| data.count(table)), [900_000, 1_200_000, 100_000, 1_800_000]);
}

#[test]
fn json_columns_are_valid_and_of_the_stated_size() {
    let db = loaded(&dataset(40_000, 3));
    let odd = "SELECT id FROM services WHERE NOT json_valid(meta) OR length(meta) NOT BETWEEN 40 AND 200 \
               UNION SELECT options FROM routes WHERE options NOTNULL AND NOT json_valid(options)";
    assert_eq!(query(&db, &Statement::new(odd, [])), Vec::<Vec<Cell>>::new());
}

#[test]
fn statements_make_exactly_the_stated_row_changes() {
    let data = dataset(4000, 5);
    let db = loaded(&data);
    let mut model = BTreeMap::new();
    for table in Table::ALL {
        model.extend((0..data.count(table)).map(|row| ((table, row), data.row(table, row))));
    }
    let mut config = WriteConfig::new(3, 6000.0);
    config.extra_bulk_edits = vec![Duration::from_secs(1)];
    for write in Writes::new(&data, config).take(3000) {
        assert_eq!(execute(&db, &write.statements(&data)), write.rows());
        let mut changes = write.changes(&data);
        assert_eq!(changes.len(), write.rows());
        // A deploy's deletes name the rows that its inserts take over.
        changes.sort_by_key(|change| change.kind != ChangeKind::Delete);
        for change in changes {
            let row = model.get_mut(&(change.table, change.row)).unwrap();
            match change.kind {
                ChangeKind::Insert => row[..change.key.len()].clone_from_slice(&change.key),
                _ => assert_eq!(row[..change.key.len()], change.key),
            }
            change.cells.into_iter().for_each(|(column, value)| row[column] = value);
        }
    }
    for table in Table::ALL {
        let numbers: Vec<u32> = (0..data.count(table)).collect();
        let found = query(&db, &data.lookup(table, &numbers));
        assert_eq!(found.len(), numbers.len());
        for (number, row) in numbers.into_iter().zip(found) {
            assert_eq!(row[1..], model[&(table, number)].iter().map(cell).collect::<Vec<_>>());
        }
    }
}

#[test]
fn reads_get_their_stated_answers_whatever_the_order_of_writes() {
    for rows in [1, 4000] {
        let data = dataset(rows, 30);
        let db = loaded(&data);
        let mut writes: Vec<_> =
            Writes::new(&data, WriteConfig::new(4, 6000.0)).take(2000).collect();
        fastrand::Rng::with_seed(5).shuffle(&mut writes);
        for (write, read) in writes.iter().zip(Reads::new(&data, 6, 1000.0)) {
            assert_eq!(execute(&db, &write.statements(&data)), write.rows());
            let answer = query(&db, &read.statement());
            assert_eq!(answer.len(), read.rows, "{read:?}");
            assert!(answer.iter().all(|row| row[0] == Cell::Text(read.key.clone())));
        }
    }
}

#[test]
fn writes_have_the_stated_rate_shares_and_skew() {
    for nodes in [3, 30, 900] {
        let data = dataset(400_000, nodes);
        let writes: Vec<_> =
            Writes::new(&data, WriteConfig::new(7, 6000.0)).take(600_000).collect();
        let count =
            |test: &dyn Fn(&Write) -> bool| writes.iter().filter(|w| test(w)).count() as f64;
        let rows = |test: &dyn Fn(&Write) -> bool| {
            writes.iter().filter(|w| test(w)).map(Write::rows).sum::<usize>() as f64
        };
        let secs = writes.last().unwrap().due.as_secs_f64();
        assert_near("rate", rows(&|_| true) / secs, 6000.0, 0.02);
        for kind in WriteKind::ALL {
            // Only about eight bulk edits are due in this many writes.
            let tolerance = if kind == WriteKind::Bulk { 0.9 } else { 0.04 };
            let share = rows(&|w| w.kind() == kind) / rows(&|_| true);
            assert_near(&format!("{kind:?}"), share, kind.share(), tolerance);
        }
        assert_near("strict", count(&|w| w.strict), 30_000.0, 0.03);
        assert_near("busy", count(&|w| data.busy_nodes().contains(&w.node)), 300_000.0, 0.03);
        assert!(writes.is_sorted_by(|a, b| a.due <= b.due && a.at_micros < b.at_micros));
    }
}

#[test]
fn a_burst_changes_the_rate_only_while_it_lasts() {
    let data = dataset(4000, 3);
    let mut config = WriteConfig::new(8, 0.0);
    let during = Duration::from_secs(2)..Duration::from_secs(4);
    config.bursts = vec![Burst { during: during.clone(), rows_per_sec: 60_000.0 }];
    let writes: Vec<_> = Writes::new(&data, config).collect();
    assert!(writes.iter().all(|write| during.contains(&write.due)));
    assert_near("rows", writes.iter().map(Write::rows).sum::<usize>() as f64, 120_000.0, 0.05);
}

#[test]
fn reads_have_the_stated_mix() {
    let data = dataset(40_000, 3);
    let mut kinds = HashMap::new();
    let mut misses = 0.0;
    for read in Reads::new(&data, 9, 1000.0).take_while(|read| read.due.as_secs() < 100) {
        *kinds.entry(read.kind).or_insert(0.0) += 1.0;
        misses += f64::from(read.rows == 0);
    }
    assert_near("resolve", kinds[&ReadKind::Resolve], 80_000.0, 0.02);
    assert_near("certificate", kinds[&ReadKind::Certificate], 15_000.0, 0.04);
    assert_near("app", kinds[&ReadKind::AppServices], 5000.0, 0.06);
    assert_near("misses", misses, 10_000.0, 0.05);
}
