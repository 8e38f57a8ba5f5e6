//! Larkspan's dataset as a [`Workload`].

use std::time::Duration;

use crate::writes::Operation;
use crate::{
    Assigned, Batch, ChangeKind, Dataset, Index, Query, Read, Reads, RowChange, Statement, Table,
    TableInfo, Value, Workload, Write, WriteConfig, Writes, schema_statements,
};

impl Workload for Dataset {
    fn tables(&self) -> Vec<TableInfo> {
        Table::ALL.map(|table| describe(table, self.count(table))).into()
    }

    fn main_table(&self) -> TableInfo {
        describe(Table::Routes, self.count(Table::Routes))
    }

    fn busy_nodes(&self) -> &[usize] {
        self.placement.busy_nodes()
    }

    fn load_statements(&self, batch: Batch) -> Vec<Statement> {
        Dataset::load_statements(self, batch)
    }

    fn loaded_row(&self, table: usize, row: u32) -> Vec<Value> {
        self.row(Table::ALL[table], row)
    }

    fn writes(&self, config: WriteConfig) -> Writes<'_> {
        Writes::new(self, config)
    }

    fn statements(&self, write: &Write) -> Vec<Statement> {
        write.statements(self)
    }

    fn assigned(&self, write: &Write) -> Vec<Assigned> {
        let may_vanish = matches!(
            write.operation,
            Operation::EditWeight { .. } | Operation::Health { by_owner: false, .. }
        );
        let assigned = |RowChange { table, kind, row, mut key, mut cells }| {
            let replaces = kind == ChangeKind::Insert;
            cells.extend(replaces.then(|| (0, key.swap_remove(0))));
            let assigned = Assigned { table: table as usize, row, cells, replaces, may_vanish };
            (kind != ChangeKind::Delete).then_some(assigned)
        };
        write.changes(self).into_iter().filter_map(assigned).collect()
    }

    fn lookup(&self, table: usize, rows: &[u32]) -> Statement {
        Dataset::lookup(self, Table::ALL[table], rows)
    }

    fn reads(&self, seed: u64, per_sec: f64) -> Box<dyn Iterator<Item = (Duration, Query)> + '_> {
        Box::new(Reads::new(self, seed, per_sec).map(|read| (read.due, query(read))))
    }

    fn point_reads(&self, seed: u64) -> Box<dyn Iterator<Item = Query> + Send + '_> {
        let mut reads = Reads::new(self, seed, 0.0);
        Box::new(std::iter::repeat_with(move || query(reads.point())))
    }
}

fn query(read: Read) -> Query {
    Query::new(read.statement(), move |rows| {
        read.check(rows).map_err(|wrong| format!("{:?} of {}: {wrong}", read.kind, read.key))
    })
}

/// Takes the definition and the indexes from the schema's file.
fn describe(table: Table, rows: u32) -> TableInfo {
    let (name, schema) = (table.name(), schema_statements());
    let after = |start: String| schema.iter().filter_map(move |ddl| ddl.strip_prefix(&start));
    let index = |ddl: &str| {
        let (suffix, column) = ddl.split_once(&format!(" ON {name} ("))?;
        Some(Index::new(suffix, &[column.strip_suffix(')')?], None))
    };
    let columns = |wanted: fn(&str) -> bool| {
        table.columns().iter().filter(|it| wanted(it)).map(|&it| it.to_owned()).collect()
    };
    TableInfo {
        name: name.to_owned(),
        definition: after(format!("CREATE TABLE {name} ")).collect(),
        columns: columns(|_| true),
        key_len: table.key_columns().len(),
        blobs: columns(|column| column == "chain"),
        times: columns(|column| column.ends_with("_at")),
        generated: Vec::new(),
        indexes: after(format!("CREATE INDEX {name}_")).filter_map(index).collect(),
        rows,
    }
}
