//! Drawn shapes, run on one SQLite database.

use std::collections::HashMap;

use meshrow_workload::{Batch, Host, Shape, Statement, Value, Workload, WriteConfig};
use rusqlite::Connection;
use rusqlite::types::Value as Cell;

fn workload(shape: Shape, rows: u64) -> std::sync::Arc<dyn Workload> {
    shape.workload(5, rows, Host::numbered(20, &["iad"]))
}

/// The rows that a statement returns, and how many it changed.
fn run(db: &Connection, statement: &Statement) -> (Vec<Vec<Value>>, usize) {
    let params = statement.params.iter().cloned().map(|value| match value {
        Value::Null => Cell::Null,
        Value::Integer(it) => Cell::Integer(it),
        Value::Real(it) => Cell::Real(it),
        Value::Text(it) => Cell::Text(it),
        Value::Blob(it) => Cell::Blob(it),
    });
    let value = |cell| match cell {
        Cell::Null => Value::Null,
        Cell::Integer(it) => Value::Integer(it),
        Cell::Real(it) => Value::Real(it),
        Cell::Text(it) => Value::Text(it),
        Cell::Blob(it) => Value::Blob(it),
    };
    let mut prepared = db.prepare_cached(&statement.sql).unwrap();
    let width = prepared.column_count();
    let rows = prepared.query_map(rusqlite::params_from_iter(params), |row| {
        (0..width).map(|column| row.get(column).map(value)).collect()
    });
    let rows = rows.unwrap().map(Result::unwrap).collect();
    (rows, db.changes() as usize)
}

fn loaded(data: &dyn Workload) -> Connection {
    let db = Connection::open_in_memory().unwrap();
    db.set_prepared_statement_cache_capacity(100);
    for ddl in data.tables().iter().flat_map(|table| table.create()) {
        db.execute_batch(&ddl).unwrap();
    }
    let load = Batch::all(data.rows(), 200).flat_map(|batch| data.load_statements(batch));
    assert_eq!(load.map(|it| run(&db, &it).1 as u64).sum::<u64>(), data.rows());
    db
}

#[test]
fn every_shape_writes_what_it_says_and_accepts_the_answers() {
    for shape in (0..12).map(Shape::Mixed).chain((0..3).map(Shape::Wide)).chain([Shape::Larkspan]) {
        let data = workload(shape, 800);
        let db = loaded(&*data);
        let mut reads = data.reads(1, 1.0).map(|read| read.1).zip(data.point_reads(1));
        for write in data.writes(WriteConfig::new(1, 1000.0)).take(200) {
            let changed = data.statements(&write).iter().map(|it| run(&db, it).1).sum::<usize>();
            assert_eq!(changed, write.rows(), "{shape}");
            for assigned in data.assigned(&write) {
                let (found, _) = run(&db, &data.lookup(assigned.table, &[assigned.row]));
                assert!(
                    assigned.cells.iter().all(|(n, value)| found[0][n + 1] == *value),
                    "{shape}"
                );
            }
            for query in <[_; 2]>::from(reads.next().unwrap()) {
                assert_eq!(query.check(&run(&db, &query.statement).0), Ok(()), "{shape}");
            }
        }
    }
}

#[test]
fn any_wrong_cell_or_missing_row_is_a_wrong_answer() {
    let data = workload(Shape::Mixed(1), 800);
    let db = loaded(&*data);
    for (_, query) in data.reads(1, 1.0).take(100) {
        let (answer, _) = run(&db, &query.statement);
        for (row, column) in
            (0..answer.len()).flat_map(|r| (0..answer[r].len()).map(move |c| (r, c)))
        {
            let mut wrong = answer.clone();
            wrong[row][column] = Value::Integer(-12_345);
            assert!(query.check(&wrong).is_err(), "column {column} of {}", query.statement.sql);
            wrong.remove(row);
            assert!(query.check(&wrong).is_err());
        }
    }
}

#[test]
fn every_mixed_shape_has_all_kinds_of_key_and_narrow_and_wide_rows() {
    let mut schemas = String::new();
    for seed in 0..12 {
        let data = workload(Shape::Mixed(seed), 800);
        let (db, tables) = (loaded(&*data), data.tables());
        for kind in ["INTEGER", "TEXT", "BLOB"] {
            let key = format!("k0 {kind}");
            assert!(tables.iter().any(|it| it.key_len == 1 && it.definition.contains(&key)));
        }
        assert!(tables.iter().any(|table| table.key_len > 1));
        assert!(tables.iter().any(|table| !table.generated.is_empty()));
        assert!(tables.iter().all(|table| table.indexes.len() <= 6));
        let body = |name: &str| -> f64 {
            db.query_row(&format!("SELECT avg(length(body)) FROM {name}"), [], |it| it.get(0))
                .unwrap()
        };
        assert!(tables.iter().any(|it| body(&it.name) < 70.0));
        assert!(tables.iter().any(|it| body(&it.name) > 1200.0));
        schemas.extend(tables.iter().flat_map(|table| table.create()));
    }
    for part in [") WHERE ", "score % 97", "(json_extract(body, '$.host'))", "STORED", "VIRTUAL"] {
        assert!(schemas.contains(part), "{part}");
    }
}

#[test]
fn a_drawn_stream_keeps_its_rate_and_is_uneven_in_keys_and_nodes() {
    let data = workload(Shape::Mixed(3), 400_000);
    let stream = data.writes(WriteConfig::new(1, 6000.0));
    let writes: Vec<_> = stream.take_while(|write| write.due.as_secs() < 10).collect();
    let rows: usize = writes.iter().map(|write| write.rows()).sum();
    assert!((58_000..62_000).contains(&rows), "{rows}");
    let busy = writes.iter().filter(|write| data.busy_nodes().contains(&write.node)).count();
    assert!((35..65).contains(&(busy * 100 / writes.len())), "{busy} of {}", writes.len());
    let mut counts = HashMap::new();
    for assigned in writes.iter().flat_map(|write| data.assigned(write)) {
        *counts.entry((assigned.table, assigned.row)).or_insert(0) += 1;
    }
    assert!(counts.values().any(|&count| count > 300) && counts.len() > 15_000);
}

#[test]
fn a_shape_survives_as_text_and_as_a_code() {
    for text in ["larkspan", "0", "999999999", "wide:0", "wide:999999999"] {
        let shape: Shape = text.parse().unwrap();
        assert_eq!((shape.to_string().as_str(), Shape::from_code(shape.code())), (text, shape));
        assert!(i32::try_from(shape.code()).is_ok());
    }
    assert!("1000000000".parse::<Shape>().is_err() && "wide:".parse::<Shape>().is_err());
}
