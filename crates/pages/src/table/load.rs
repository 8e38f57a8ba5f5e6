//! Makes a table's plan from what SQLite says of it.

use std::collections::HashMap;

use meshrow_schema::{IndexText, TableText, lexer, quote};
use rusqlite::Connection;
use rusqlite::limits::Limit;

use super::column::Column;
use super::computed::{Computer, Declared};
use super::{Index, Table};
use crate::Tree;
use crate::order::{Collation, Part};

/// Why only SQL can write a table.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{0}")]
pub struct Unsupported(String);

impl From<rusqlite::Error> for Unsupported {
    fn from(error: rusqlite::Error) -> Self {
        Self(error.to_string())
    }
}

impl From<&str> for Unsupported {
    fn from(why: &str) -> Self {
        Self(why.into())
    }
}

type Result<T> = std::result::Result<T, Unsupported>;

/// The type, name, root page and statement of a table, or of one of its indexes or triggers.
type Object = (String, String, u32, Option<String>);

/// A file's objects by their table's name, in lower case. No index leads to those of one table, so this
/// spares each of many plans a scan. It holds until the schema changes.
pub struct Listing(HashMap<String, Vec<Object>>);

impl Listing {
    pub fn read(conn: &Connection) -> Result<Self> {
        let mut select = conn.prepare(
            "SELECT lower(tbl_name), type, name, ifnull(rootpage, 0), sql FROM main.sqlite_schema",
        )?;
        let (mut rows, mut objects) = (select.query([])?, HashMap::<_, Vec<_>>::new());
        while let Some(row) = rows.next()? {
            let (table, kind, name, root, sql) = row.try_into()?;
            objects.entry(table).or_default().push((kind, name, root, sql));
        }
        Ok(Self(objects))
    }
}

impl Table {
    /// The plan of a table in the main database, whose pages must have no reserved bytes.
    pub fn load(conn: &Connection, name: &str) -> Result<Self> {
        Self::load_listed(conn, &Listing::read(conn)?, name, false)
    }

    /// The same for a table whose `INTEGER PRIMARY KEY` only numbers its rows, and must get no cell. It is
    /// keyed as if it had none.
    pub fn load_queue(conn: &Connection, name: &str) -> Result<Self> {
        Self::load_listed(conn, &Listing::read(conn)?, name, true)
    }

    /// Either of those, by a listing of the present schema.
    pub fn load_listed(
        conn: &Connection,
        listing: &Listing,
        name: &str,
        is_queue: bool,
    ) -> Result<Self> {
        let objects = listing.0.get(&name.to_ascii_lowercase()).ok_or("no such table")?;
        let table = objects.iter().find(|it| it.0 == "table" && it.2 > 1);
        let Some((_, _, root, Some(sql))) = table.cloned() else {
            return Err("no such table".into());
        };
        let text = TableText::of(&sql).ok_or("it has no column list")?;
        refuse_hidden_work(conn, objects, &sql)?;
        let mut loader = Loader::new(conn, root)?;
        loader.add_columns(name, &text)?;
        if is_queue {
            loader.table.key.clear();
        }
        loader.add_indexes(name, objects, text.has_rowid)?;

        let Loader { mut table, declared, expressions, .. } = loader;
        if !expressions.is_empty() {
            let limit = conn.limit(Limit::SQLITE_LIMIT_LENGTH)?;
            let (computer, groups) = Computer::new(limit, &declared, text.is_strict, &expressions)?;
            for index in &mut table.indexes {
                let lacked = index.reads().filter(|slot| !table.stored.contains(slot));
                let group = |slot| groups.iter().position(|group| group.outputs.contains(&slot));
                index.groups = lacked.filter_map(group).collect();
            }
            (table.computer, table.groups) = (Some(computer), groups);
        }
        Ok(table)
    }
}

fn all<T>(conn: &Connection, select: &str, name: &str) -> Result<Vec<T>>
where
    T: for<'a> TryFrom<&'a rusqlite::Row<'a>, Error = rusqlite::Error>,
{
    let mut select = conn.prepare(select)?;
    Ok(select.query_map([name], |row| row.try_into())?.collect::<rusqlite::Result<_>>()?)
}

/// Fails if SQLite does more for a write than change the table and its indexes.
fn refuse_hidden_work(conn: &Connection, objects: &[Object], sql: &str) -> Result<()> {
    let (auto_vacuum, encoding): (u8, String) = (
        conn.pragma_query_value(None, "auto_vacuum", |row| row.get(0))?,
        conn.pragma_query_value(None, "encoding", |row| row.get(0))?,
    );
    let reasons = [
        (lexer::tokens(sql).any(|token| token.is("AUTOINCREMENT")), "it has AUTOINCREMENT"),
        (objects.iter().any(|it| it.0 == "trigger"), "it has a trigger"),
        (auto_vacuum != 0, "its file has pointer maps"),
        (encoding != "UTF-8", "its file is in UTF-16"),
    ];
    reasons.into_iter().find(|it| it.0).map_or(Ok(()), |it| Err(it.1.into()))
}

struct Loader<'a> {
    conn: &'a Connection,
    table: Table,
    /// In SQLite's order.
    declared: Vec<Declared>,
    /// Each computed slot, and its expression.
    expressions: Vec<(usize, String)>,
}

impl<'a> Loader<'a> {
    fn new(conn: &'a Connection, root: u32) -> Result<Self> {
        let table = Table {
            tree: Tree::new(root, &[]),
            columns: Vec::new(),
            generated: Vec::new(),
            stored: Vec::new(),
            key: Vec::new(),
            indexes: Vec::new(),
            key_index: None,
            slots: 0,
            groups: Vec::new(),
            computer: None,
            most_bytes: conn.limit(Limit::SQLITE_LIMIT_LENGTH)? as usize,
        };
        Ok(Self { conn, table, declared: Vec::new(), expressions: Vec::new() })
    }

    fn add_computed(&mut self, expression: String) -> usize {
        self.expressions.push((self.table.slots, expression));
        self.table.slots += 1;
        self.table.slots - 1
    }

    fn add_columns(&mut self, table: &str, text: &TableText) -> Result<()> {
        const ORDINARY: u8 = 0;
        const VIRTUAL: u8 = 2;
        let (texts, is_strict) = (&text.columns, text.is_strict);
        let select = "SELECT hidden, name, type, \"notnull\", dflt_value, pk
                      FROM pragma_table_xinfo(?, 'main') ORDER BY cid";
        let columns: Vec<(u8, String, String, bool, Option<String>, u32)> =
            all(self.conn, select, table)?;
        if !columns
            .iter()
            .map(|it| it.0 == ORDINARY)
            .eq(texts.iter().map(|it| it.generation.is_none()))
        {
            return Err("its columns cannot be parsed".into());
        }
        self.table.slots = columns.iter().filter(|it| it.0 == ORDINARY).count() + 1;
        let has_defaults = columns.iter().any(|it| it.4.is_some());
        let scratch = has_defaults.then(Connection::open_in_memory).transpose()?;
        let mut key = Vec::new();
        for (column, text) in columns.into_iter().zip(texts) {
            let (kind, name, declared, not_null, default, place_in_key) = column;
            let mut column = Column::new(&declared, is_strict, not_null);
            if let Some((scratch, sql)) = scratch.as_ref().zip(default) {
                column.set_default(scratch, &sql)?;
            }
            let traits = format!(
                "{} COLLATE {} {}",
                if is_strict { &declared } else { column.plain_type() },
                quote(text.collation.as_deref().unwrap_or("BINARY")),
                if not_null { "NOT NULL" } else { "" }
            );
            let slot = if kind == ORDINARY {
                self.table.columns.push(column);
                self.table.columns.len() - 1
            } else {
                self.table.generated.push(column);
                self.add_computed(quote(&name))
            };
            let (generation, is_stored) = (text.generation.clone(), kind != VIRTUAL);
            self.declared.push(Declared { slot, name, traits, generation, is_stored });
            self.table.stored.extend(is_stored.then_some(slot));
            key.extend((place_in_key > 0).then_some((place_in_key, slot)));
        }
        key.sort_unstable();
        self.table.key = key.into_iter().map(|(_, slot)| slot).collect();
        Ok(())
    }

    fn add_indexes(&mut self, table: &str, objects: &[Object], has_rowid: bool) -> Result<()> {
        let select = "SELECT name, \"unique\", origin FROM pragma_index_list(?, 'main')";
        let list: Vec<(String, bool, String)> = all(self.conn, select, table)?;
        for (name, is_unique, origin) in list {
            // A table without a rowid is the index of its own key.
            let object = objects.iter().find(|it| it.0 == "index" && it.1 == name);
            let (root, sql) = object.map_or((0, None), |it| (it.2, it.3.as_deref()));
            let (index, keys) = self.index(name, root, sql)?;
            let table = &mut self.table;
            if is_unique {
                // A table with no primary key is keyed by its one UNIQUE constraint.
                let is_key = origin == "pk" || origin == "u" && table.key.is_empty();
                table.key = index.slots[..keys].to_vec();
                let is_plain = |(at, slot): (usize, &usize)| {
                    *slot < table.columns.len() && !table.key[..at].contains(slot)
                };
                if !is_key || !table.key.iter().enumerate().all(is_plain) {
                    return Err(Unsupported(format!("{} is unique, and no plain key", index.name)));
                }
                if !has_rowid {
                    (table.tree.parts, table.stored) = (&index.tree.parts[..keys], index.slots);
                    continue;
                }
                table.key_index = Some(Tree::new(root, &index.tree.parts[..keys]));
            }
            table.indexes.push(index);
        }
        if self.table.key.is_empty() {
            self.table.key.push(self.table.rowid_slot());
        }
        Ok(())
    }

    /// Also gives the number of its declared terms.
    fn index(&mut self, name: String, root: u32, sql: Option<&str>) -> Result<(Index, usize)> {
        const ROWID: i32 = -1;
        let IndexText { terms, condition } = sql.and_then(IndexText::of).unwrap_or_default();
        // A term may raise an error on the rows that the condition leaves out.
        let guarded = |term: &str| match &condition {
            Some(condition) => format!("CASE WHEN ({condition}) THEN ({term}) END"),
            None => term.to_owned(),
        };
        let select =
            "SELECT cid, desc, coll, key FROM pragma_index_xinfo(?, 'main') ORDER BY seqno";
        let values: Vec<(i32, bool, String, bool)> = all(self.conn, select, &name)?;
        let (mut parts, mut slots) = (Vec::new(), Vec::new());
        for (at, (column, descends, collation, _)) in values.iter().enumerate() {
            let unknown = || Unsupported(format!("{name} has the collation {collation}"));
            let collation = Collation::named(collation).ok_or_else(unknown)?;
            parts.push(Part { collation, descends: *descends });
            slots.push(match *column {
                0.. => self.declared[*column as usize].slot,
                ROWID => self.table.rowid_slot(),
                _ => self.add_computed(guarded(terms.get(at).ok_or("an index cannot be parsed")?)),
            });
        }
        let condition = condition.is_some().then(|| self.add_computed(guarded("1")));
        let index =
            Index { name, tree: Tree::new(root, &parts), slots, condition, groups: Vec::new() };
        Ok((index, values.iter().filter(|it| it.3).count()))
    }
}
