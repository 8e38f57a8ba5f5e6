//! A random change of one row, made through the editor or through SQL.

use meshrow_pages::{Editor, Outcome, PagesMut, Result, Table};
use rusqlite::{Connection, params_from_iter};

use super::dice::{Dice, Value};

pub fn query(conn: &Connection, sql: &str, values: &[Value]) -> Vec<Vec<Value>> {
    let mut select = conn.prepare_cached(sql).unwrap();
    let row = |row: &rusqlite::Row<'_>| {
        Ok((0..).map_while(|at| row.get_ref(at).ok()).map(Value::of).collect())
    };
    let rows = select.query_map(params_from_iter(values.iter().map(Value::borrowed)), row);
    rows.unwrap().map(Result::unwrap).collect()
}

pub fn texts<const N: usize>(conn: &Connection, sql: &str) -> Vec<[String; N]> {
    let mut select = conn.prepare(sql).unwrap();
    let rows = select.query_map([], |row| Ok(std::array::from_fn(|at| row.get_unwrap(at))));
    rows.unwrap().map(Result::unwrap).collect()
}

/// The table `t`, as SQL must name it.
pub struct Shape {
    /// The name and the type of each column that is not generated.
    columns: Vec<[String; 2]>,
    /// The name and the collation of each part.
    key: Vec<[String; 2]>,
}

impl Shape {
    pub fn of(conn: &Connection) -> Self {
        let indexed = "SELECT part.name, coll FROM pragma_index_list('t') AS list,
                       pragma_index_xinfo(list.name) AS part WHERE origin != 'c' AND key";
        let alias =
            "SELECT ifnull(max(name), 'rowid'), 'BINARY' FROM pragma_table_info('t') WHERE pk";
        let key = Some(texts(conn, indexed)).filter(|it| !it.is_empty());
        let columns = texts(conn, "SELECT name, type FROM pragma_table_info('t')");
        Self { columns, key: key.unwrap_or_else(|| texts(conn, alias)) }
    }

    pub fn select_keys(&self) -> String {
        format!("SELECT {} FROM t", names(&self.key).join(", "))
    }

    pub fn select_rows(&self) -> String {
        format!("SELECT {} FROM t NOT INDEXED", names(&self.columns).join(", "))
    }

    pub fn by_key(&self) -> String {
        let term = |([name, collation], at): (&[String; 2], u32)| {
            format!("{name} = ?{at} COLLATE {collation}")
        };
        format!("WHERE {}", Vec::from_iter(self.key.iter().zip(1..).map(term)).join(" AND "))
    }
}

fn names(columns: &[[String; 2]]) -> Vec<&str> {
    columns.iter().map(|[name, _]| name.as_str()).collect()
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Op {
    Upsert,
    Update,
    Delete,
}

#[derive(Debug)]
pub struct Change {
    pub op: Op,
    pub key: Vec<Value>,
    pub cells: Vec<(usize, Value)>,
}

impl Change {
    /// `keys` are those that the table may have. Text is up to about `len` long.
    pub fn new(
        dice: &mut Dice<'_>,
        shape: &Shape,
        op: Op,
        keys: &mut Vec<Vec<Value>>,
        len: usize,
    ) -> Self {
        if keys.is_empty() || dice.one_in(10) || op == Op::Upsert && !dice.one_in(4) {
            let declared =
                |name| shape.columns.iter().find(|it| it[0] == name).map_or("INT", |it| &it[1]);
            let mut key = Vec::from_iter(
                names(&shape.key).into_iter().map(|it| dice.value(declared(it), len)),
            );
            if let (Value::Integer(first), 0) = (&mut key[0], len % 3) {
                *first = 3000 + keys.len() as i64;
            }
            keys.push(key);
        } else if op != Op::Delete || len.is_multiple_of(2) {
            let (at, last) = (dice.below(keys.len()), keys.len() - 1);
            keys.swap(at, last);
        }
        let key = if op == Op::Delete { keys.pop() } else { keys.last().cloned() }.unwrap();
        let mut cells = Vec::new();
        for (at, [name, declared]) in shape.columns.iter().enumerate() {
            let in_key = shape.key.iter().position(|part| part[0] == *name);
            let value = match (op, in_key.map(|part| &key[part])) {
                (Op::Upsert, None) if !dice.one_in(10) => None,
                (Op::Update, None) if dice.one_in(shape.columns.len().div_ceil(2)) => None,
                (Op::Update, Some(Value::Text(text))) if dice.one_in(10) => {
                    Some(Value::Text(text.to_ascii_uppercase()))
                }
                (Op::Update, Some(part)) if dice.one_in(5) => {
                    (!dice.one_in(5)).then(|| part.clone())
                }
                _ => continue,
            };
            cells.push((at, value.unwrap_or_else(|| dice.value(declared, len))));
        }
        Self { op, key, cells }
    }

    /// Otherwise SQLite may choose a rowid at random.
    pub fn has_key(&self) -> bool {
        self.key != [Value::Null] && self.key != [Value::Real(f64::NAN.to_bits())]
    }

    pub fn edit(
        &self,
        editor: &mut Editor,
        pages: &mut impl PagesMut,
        table: &Table,
    ) -> Result<Outcome> {
        let key = self.key.iter().map(Value::borrowed);
        let cells = self.cells.iter().map(|(at, value)| (*at, value.borrowed()));
        match self.op {
            Op::Upsert => editor.upsert(pages, table, key, cells),
            Op::Update => editor.update(pages, table, key, cells),
            Op::Delete => editor.delete(pages, table, key),
        }
    }

    /// Says whether it found or made a row.
    pub fn run(&self, conn: &Connection, shape: &Shape) -> rusqlite::Result<bool> {
        let assigned = self.cells.iter().map(|(at, _)| shape.columns[*at][0].as_str());
        let sql = match self.op {
            Op::Upsert => {
                let all = Vec::from_iter(names(&shape.key).into_iter().chain(assigned));
                format!(
                    "REPLACE INTO t ({}) VALUES ({})",
                    all.join(", "),
                    vec!["?"; all.len()].join(", ")
                )
            }
            Op::Update if self.cells.is_empty() => {
                return Ok(!query(conn, &format!("SELECT 1 FROM t {}", shape.by_key()), &self.key)
                    .is_empty());
            }
            Op::Update => {
                let sets =
                    assigned.zip(self.key.len() + 1..).map(|(name, at)| format!("{name} = ?{at}"));
                format!("UPDATE t SET {} {}", Vec::from_iter(sets).join(", "), shape.by_key())
            }
            Op::Delete => format!("DELETE FROM t {}", shape.by_key()),
        };
        let values = self.key.iter().chain(self.cells.iter().map(|cell| &cell.1));
        Ok(conn.prepare_cached(&sql)?.execute(params_from_iter(values.map(Value::borrowed)))? > 0)
    }
}
