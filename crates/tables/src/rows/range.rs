//! Reads a table a range of keys at a time, for comparing it with a peer's.

use meshrow_core::rows::{Value, ValueRef};
use meshrow_schema::quote;
use rusqlite::Connection;
use xxhash_rust::xxh3::xxh3_64;

use crate::rows::digest::put_cell;
use crate::rows::layout::Layout;
use crate::rows::prepared::Prepared;
use crate::{Error, Result};

/// The first columns of a key. Empty for the start or the end of the table.
pub type Bound = Vec<Value>;

/// A hash of a row's stored columns.
pub fn hash_row<'a>(cells: impl Iterator<Item = ValueRef<'a>>, buffer: &mut Vec<u8>) -> u64 {
    buffer.clear();
    cells.for_each(|cell| put_cell(buffer, cell));
    xxh3_64(buffer)
}

pub struct Ranges {
    layout: Layout,
    /// How many of the key's columns run in one direction, and so can bound a range in the tree.
    width: usize,
}

impl Ranges {
    pub fn of(table: &meshrow_schema::Table) -> Result<Self> {
        let width = table.key.iter().take_while(|part| part.descending == table.key[0].descending);
        Ok(Self { layout: Layout::of(table)?, width: width.count() })
    }

    /// The end of a range that has about `rows` rows after `after`.
    pub fn bound_after(&self, conn: &Connection, after: &Bound, rows: usize) -> Result<Bound> {
        let (prefix, from) = (self.prefix(false), self.from(after, &Bound::new())?);
        let sql =
            format!("SELECT {prefix} {from} ORDER BY {} LIMIT 1 OFFSET {rows}", self.prefix(true));
        let mut select = Prepared::new(conn, &sql)?;
        let mut run = select.run(after.iter().map(Value::as_ref))?;
        let width = if run.step()? { self.width } else { 0 };
        Ok((0..width).map(|at| run.get(at).to_value()).collect())
    }

    /// Gives each row after `after` up to `until` as its hash and a way to read its key.
    pub fn scan(
        &self,
        conn: &Connection,
        after: &Bound,
        until: &Bound,
        mut visit: impl FnMut(u64, &dyn Fn() -> Vec<Value>),
    ) -> Result<()> {
        let columns: Vec<_> =
            self.layout.columns.iter().map(|column| quote(&column.name)).collect();
        let sql = format!("SELECT {} {}", columns.join(", "), self.from(after, until)?);
        let mut select = Prepared::new(conn, &sql)?;
        let mut run = select.run(after.iter().chain(until).map(Value::as_ref))?;
        let mut buffer = Vec::new();
        while run.step()? {
            let hash = hash_row((0..columns.len()).map(|at| run.get(at)), &mut buffer);
            visit(hash, &|| {
                self.layout.key.iter().map(|k| run.get(k.position).to_value()).collect()
            });
        }
        Ok(())
    }

    fn prefix(&self, collated: bool) -> String {
        let parts = self.layout.key_columns().zip(&self.layout.key).take(self.width);
        let terms = parts.map(|(column, part)| match collated {
            true => format!("{} COLLATE {}", quote(&column.name), part.collation.name()),
            false => quote(&column.name),
        });
        terms.collect::<Vec<_>>().join(", ")
    }

    fn from(&self, after: &Bound, until: &Bound) -> Result<String> {
        let parts = self.layout.key.iter().take(self.width);
        let values: Vec<_> =
            parts.map(|part| format!("? COLLATE {}", part.collation.name())).collect();
        let mut sql = format!("FROM main.{} WHERE true", quote(&self.layout.name));
        for (bound, operator) in [(after, ">"), (until, "<=")] {
            if bound.len() == self.width {
                sql += &format!(" AND ({}) {operator} ({})", self.prefix(false), values.join(", "));
            } else if !bound.is_empty() {
                return Err(Error::Unappliable(format!("a key does not fit {}", self.layout.name)));
            }
        }
        Ok(sql)
    }
}
