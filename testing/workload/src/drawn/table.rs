//! A drawn table's columns, SQL and values.
//!
//! The columns are the *address* (the key, less any `generation`), `generation`, `bucket`, the
//! state's group from `touched_at` on, and the body's group from `written_at` on.

use std::ops::Range;

use fastrand::Rng;

use super::layout::{Body, KeyPart, Layout, SMALLEST_JSON, Scalar, Turnover};
use crate::dataset::unique;
use crate::random::scatter;
use crate::sql::placeholders;
use crate::{TableInfo, Value, values};

const PAIRS_PER_BUCKET: u32 = 3;
const TENANTS: u32 = 1021;
const GENERATED: [(&str, &str); 3] = [("app", "TEXT"), ("zone", "TEXT"), ("port", "INTEGER")];

pub(super) struct DrawnTable {
    pub layout: Layout,
    pub info: TableInfo,
    pub sql: Sql,
    /// The positions of the state's columns. The body's follow, to the end.
    pub state: Range<usize>,
    seed: u64,
}

/// Statements on one row. An address comes last among the parameters.
pub(super) struct Sql {
    pub insert: String,
    pub upsert: String,
    pub delete: String,
    pub set_state: String,
    pub set_all: String,
    pub read_row: String,
    pub read_pair: String,
    pub read_bucket: String,
}

impl DrawnTable {
    pub fn new(layout: Layout, seed: u64, units: u32) -> Self {
        let key_len = layout.key.len() + usize::from(layout.turnover == Turnover::NewKey);
        let state = key_len + 1..key_len + 4 + layout.extras[0].len();
        let info = describe(&layout, key_len, units);
        let sql = Sql::new(&info, layout.key.len(), &state);
        Self { layout, info, sql, state, seed: scatter(seed) }
    }

    pub fn pairs(&self) -> u32 {
        self.info.rows / 2
    }

    pub fn buckets(&self) -> u32 {
        self.pairs().div_ceil(PAIRS_PER_BUCKET)
    }

    pub fn address_columns(&self) -> &[String] {
        &self.info.columns[..self.layout.key.len()]
    }

    /// Unique for every row, those past the last included, and scattered over the key space.
    pub fn address(&self, row: u32) -> Vec<Value> {
        let id = scatter(self.seed ^ u64::from(row));
        let (rng, more) = (&mut Rng::with_seed(id), scatter(id));
        let part = |part: &KeyPart| match part {
            KeyPart::Integer32 => i64::from(unique(row) ^ self.seed as u32).into(),
            KeyPart::Integer64 => (id as i64).into(),
            KeyPart::Name => format!("{}-{:x}", values::word(rng), unique(row)).into(),
            KeyPart::Uuid => {
                let [a, b, c] = [id >> 16, id, more >> 48].map(|bits| bits as u16);
                format!("{:08x}-{a:04x}-{b:04x}-{c:04x}-{:012x}", id >> 32, more << 16 >> 16).into()
            }
            KeyPart::Blob => Value::Blob([id, more].map(u64::to_be_bytes).concat()),
            KeyPart::Tenant => format!("org-{:x}", unique(row % TENANTS) >> 12).into(),
        };
        self.layout.key.iter().map(part).collect()
    }

    /// All the columns of a row that is inserted at this time.
    pub fn row(&self, row: u32, at: i64) -> Vec<Value> {
        let mut cells = self.fixed(row, at);
        cells.extend(self.state(row, at));
        cells.extend(self.body(row, at).0);
        cells
    }

    /// The columns that no edit changes.
    pub fn fixed(&self, row: u32, generation: i64) -> Vec<Value> {
        let mut cells = self.address(row);
        cells.extend((self.layout.turnover == Turnover::NewKey).then_some(generation.into()));
        cells.push(bucket_id(row / 2 % self.buckets()));
        cells
    }

    pub fn state(&self, row: u32, at: i64) -> Vec<Value> {
        let rng = &mut self.rng(row, at);
        let mut cells = vec![at.into(), values::status(rng), rng.i64(0..100_000).into()];
        cells.extend(self.layout.extras[0].iter().map(|&it| scalar(rng, it)));
        cells
    }

    /// The body's group, and the columns that are generated from it.
    pub fn body(&self, row: u32, at: i64) -> (Vec<Value>, Vec<Value>) {
        let rng = &mut self.rng(row, !at);
        let (mut cells, mut generated) = (vec![at.into()], Vec::new());
        cells.extend(self.layout.extras[1].iter().map(|&it| scalar(rng, it)));
        let bytes = self.layout.body_bytes;
        let bytes = rng.usize(bytes - bytes / 3..=bytes + bytes / 3);
        cells.push(match self.layout.body {
            Body::Text => prose(rng, bytes).into(),
            Body::Blob => {
                let mut blob = vec![0; bytes];
                rng.fill(&mut blob);
                Value::Blob(blob)
            }
            Body::Json { .. } => {
                let app = format!("{}-{}", values::word(rng), rng.u16(..));
                let (zone, host) = (values::word(rng), rng.u32(..));
                let port = if rng.u8(..4) == 0 { 443 } else { rng.i64(20_000..32_768) };
                let notes = prose(rng, bytes.saturating_sub(SMALLEST_JSON));
                let json = format!(
                    r#"{{"app":"{app}","zone":"{zone}","notes":"{notes}","host":"{host:x}","port":{port}}}"#
                );
                generated = vec![app.into(), zone.into(), port.into()];
                json.into()
            }
        });
        (cells, generated)
    }

    fn rng(&self, row: u32, at: i64) -> Rng {
        Rng::with_seed(scatter(scatter(self.seed ^ u64::from(row)) ^ at as u64))
    }
}

pub(super) fn bucket_id(bucket: u32) -> Value {
    i64::from(unique(bucket)).into()
}

fn scalar(rng: &mut Rng, scalar: Scalar) -> Value {
    match scalar {
        Scalar::Integer => (rng.i64(..) >> rng.u8(1..64)).into(),
        Scalar::Real => values::latency(rng),
        Scalar::Word => values::word(rng).into(),
        Scalar::MostlyNull => values::detail(rng),
    }
}

/// Words and ids, which compress to about half.
fn prose(rng: &mut Rng, bytes: usize) -> String {
    let mut text = String::with_capacity(bytes + 20);
    while text.len() < bytes {
        text += values::word(rng);
        text.push('-');
        let letters = rng.u64(..).to_le_bytes();
        text.extend(
            letters.map(|it| char::from(b"abcdefghijklmnopqrstuvwxyz234567"[usize::from(it % 32)])),
        );
        text.push(' ');
    }
    text.truncate(bytes);
    text
}

fn describe(layout: &Layout, key_len: usize, units: u32) -> TableInfo {
    let named = |name: &str, kind| (name.to_owned(), kind);
    let key_type = |part: &KeyPart| match part {
        KeyPart::Integer32 | KeyPart::Integer64 => "INTEGER",
        KeyPart::Name | KeyPart::Uuid | KeyPart::Tenant => "TEXT",
        KeyPart::Blob => "BLOB",
    };
    let extras = |group: usize| {
        layout.extras[group].iter().enumerate().map(move |(n, scalar)| {
            let kind = match scalar {
                Scalar::Integer => "INTEGER",
                Scalar::Real => "REAL",
                Scalar::Word | Scalar::MostlyNull => "TEXT",
            };
            (format!("{}{n}", ["s", "b"][group]), kind)
        })
    };
    let mut typed: Vec<_> =
        layout.key.iter().enumerate().map(|(n, part)| (format!("k{n}"), key_type(part))).collect();
    typed.extend((key_len > typed.len()).then(|| named("generation", "INTEGER")));
    typed.extend([named("bucket", "INTEGER"), named("touched_at", "INTEGER")]);
    typed.extend([named("state", "TEXT"), named("score", "INTEGER")].into_iter().chain(extras(0)));
    typed.extend([named("written_at", "INTEGER")].into_iter().chain(extras(1)));
    typed.push(named("body", if layout.body == Body::Blob { "BLOB" } else { "TEXT" }));

    let columns: Vec<_> = typed.iter().map(|(name, _)| name.clone()).collect();
    let declare = |(n, (name, kind)): (usize, &(String, &str))| {
        format!("{name} {kind}{}", if n < key_len { " NOT NULL" } else { "" })
    };
    let mut lines: Vec<_> = typed.iter().enumerate().map(declare).collect();
    let mut generated = Vec::new();
    if let Body::Json { stored } = layout.body {
        for ((name, kind), stored) in GENERATED.into_iter().zip(stored) {
            let storage = if stored { "STORED" } else { "VIRTUAL" };
            lines.push(format!("{name} {kind} AS (json_extract(body, '$.{name}')) {storage}"));
            generated.push(name.to_owned());
        }
    }
    lines.push(format!("PRIMARY KEY ({})", columns[..key_len].join(", ")));
    TableInfo {
        name: layout.name.clone(),
        definition: format!("(\n    {}\n)", lines.join(",\n    ")),
        columns,
        key_len,
        blobs: typed.into_iter().filter(|it| it.1 == "BLOB").map(|it| it.0).collect(),
        times: vec!["touched_at".into(), "written_at".into()],
        generated,
        indexes: layout.indexes.clone(),
        rows: units * layout.pairs_per_unit * 2,
    }
}

impl Sql {
    fn new(info: &TableInfo, address_len: usize, state: &Range<usize>) -> Self {
        let TableInfo { name, columns, generated, .. } = info;
        let each = |columns: &[String], form: fn(&String) -> String, between: &str| {
            columns.iter().map(form).collect::<Vec<_>>().join(between)
        };
        let found = each(&columns[..address_len], |it| format!("{it} = ?"), " AND ");
        let set = |columns| {
            format!(
                "UPDATE {name} SET {} WHERE {found}",
                each(columns, |it| format!("{it} = ?"), ", ")
            )
        };
        let (all, key, row) =
            (columns.join(", "), info.key().join(", "), placeholders(1, columns.len()));
        let insert = format!("INSERT INTO {name} ({all}) VALUES {row}");
        let taken = each(&columns[state.start..], |it| format!("{it} = excluded.{it}"), ", ");
        let select =
            format!("SELECT {} FROM {name}", [&columns[..], generated].concat().join(", "));
        Self {
            upsert: format!("{insert} ON CONFLICT ({key}) DO UPDATE SET {taken}"),
            insert,
            delete: format!("DELETE FROM {name} WHERE {found}"),
            set_state: set(&columns[state.clone()]),
            set_all: set(&columns[state.start..]),
            read_row: format!("{select} WHERE {found}"),
            read_pair: format!("{select} WHERE {found} UNION ALL {select} WHERE {found}"),
            read_bucket: format!("{select} WHERE bucket = ?"),
        }
    }
}
