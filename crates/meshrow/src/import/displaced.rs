//! Reads the file in which `meshrow choose` has kept rows. For each key it has a `DELETE`, and then an
//! `INSERT` unless that key had no row.
//!
//! The rows are imported like any others, so they need not fit in one transaction. Only the deletes of keys that
//! had no row are sent, and those go first.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::Path;

use anyhow::{Context, Result, bail};
use meshrow_client::{Client, Statement};
use meshrow_node::decode_text;
use meshrow_schema::lexer::{self, Token, starts_with, tokenize};
use meshrow_schema::{Catalog, Table, quote};
use meshrow_values::as_sqlite;
use rusqlite::{Connection, params_from_iter};

use super::script;
use super::sender::Sender;
use super::source::{Source, list};
use super::trial;
use super::unique::Present;

/// The deletes that no insert follows, by table.
pub struct Displaced {
    deletes: BTreeMap<String, Vec<String>>,
}

pub fn is_named_so(path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    name.starts_with("displaced-") && name.ends_with(".sql")
}

impl Displaced {
    /// Puts the rows into a private SQLite file. Gives `None` for any other script, which must create a table
    /// before it deletes from it.
    pub fn stage(path: &Path, live: &Catalog, database: &Path) -> Result<Option<Self>> {
        let Ok(text) = decode_text(std::fs::read(path)?) else { return Ok(None) };
        let tokens = tokenize(&text);
        let mut statements = lexer::statements(&tokens).peekable();
        if !statements.peek().is_some_and(|it| starts_with(it, &["DELETE", "FROM"])) {
            return Ok(None);
        }
        let conn = script::open(database)?;
        let (mut deletes, mut created) = (BTreeMap::<_, Vec<_>>::new(), BTreeSet::new());
        let text_of = |tokens: &[Token]| &text[tokens[0].offset..tokens[tokens.len() - 1].end()];
        conn.execute_batch("BEGIN")?;
        while let Some(delete) = statements.next() {
            let line = || format!("line {}", 1 + text[..delete[0].offset].matches('\n').count());
            let insert = statements.next_if(|it| starts_with(it, &["INSERT", "INTO"]));
            let table = table_of(delete, live).with_context(line)?;
            let alone = insert.is_none().then(|| text_of(delete).to_owned());
            deletes.entry(table.name.clone()).or_default().extend(alone);
            if let Some(insert) = insert.filter(|_| created.insert(&table.name)) {
                create(&conn, table, &columns_of(insert)).with_context(line)?;
            }
            for statement in [delete].into_iter().chain(insert) {
                if created.contains(&table.name) {
                    conn.execute_batch(text_of(statement)).map_err(briefly).with_context(line)?;
                }
            }
        }
        let empty = deletes.keys().filter(|it| !created.contains(it));
        for table in empty.filter_map(|it| live.table(it)) {
            create(&conn, table, &trial::stored_columns(table))?;
        }
        conn.execute_batch("COMMIT")?;
        Ok(Some(Self { deletes }))
    }

    /// Leaves only the fleet's rows that will stay, whose unique values the file's must not have.
    pub fn take_out_of(
        &self,
        present: &mut HashMap<String, Present>,
        live: &Catalog,
    ) -> Result<()> {
        for (name, rows) in present {
            let Some((table, deletes)) = live.table(name).zip(self.deletes.get(name)) else {
                continue;
            };
            let (conn, columns) = (script::open("".as_ref())?, trial::stored_columns(table));
            create(&conn, table, &columns)?;
            let marks = vec!["?"; columns.len()].join(", ");
            let mut insert =
                conn.prepare(&format!("INSERT INTO {} VALUES ({marks})", quote(name)))?;
            let mut rowids = Vec::new();
            for (row, _) in rows.iter() {
                rowids.push(
                    insert.insert(params_from_iter(row.iter().map(|it| as_sqlite(it.as_ref()))))?,
                );
            }
            deletes.iter().try_for_each(|it| conn.execute_batch(it).map_err(briefly))?;
            let mut select = conn.prepare(&format!("SELECT _rowid_ FROM {}", quote(name)))?;
            let kept: BTreeSet<i64> =
                select.query_map([], |row| row.get(0))?.collect::<Result<_, _>>()?;
            let mut rowids = rowids.into_iter();
            rows.retain(|_| rowids.next().is_some_and(|it| kept.contains(&it)));
        }
        Ok(())
    }

    /// Deletes the rows that should not be there.
    pub async fn make_room(&self, client: &Client, source: &Source, live: &Catalog) -> Result<()> {
        for table in &source.tables {
            let Some(target) = live.table(&table.name) else { continue };
            let mut sender = Sender::new(client, target.is_linearizable());
            for delete in self.deletes.get(&table.name).into_iter().flatten() {
                sender.send(Statement::new(delete, Vec::new()), 1).await?;
            }
            sender.finish().await?;
        }
        Ok(())
    }
}

/// The table of a statement that deletes by its key.
fn table_of<'c>(delete: &[Token], live: &'c Catalog) -> Result<&'c Table> {
    match delete {
        [_, _, name, filter, ..]
            if starts_with(delete, &["DELETE", "FROM"]) && filter.is("WHERE") =>
        {
            let name = name.unquoted();
            live.table(&name).with_context(|| format!("the fleet has no table {name}"))
        }
        _ => bail!("it is not as `meshrow choose` writes it"),
    }
}

fn columns_of(insert: &[Token]) -> Vec<String> {
    let names = insert.iter().skip(3).take_while(|it| !it.is(")"));
    names.filter(|it| it.is_name()).map(Token::unquoted).collect()
}

/// It has no types, so that it keeps each value as it is.
fn create(conn: &Connection, table: &Table, columns: &[String]) -> Result<()> {
    let key = list(&Vec::from_iter(table.key_columns().map(|it| it.name.clone())));
    let define = |name: &String| {
        let part =
            table.column(name).and_then(|own| table.key.iter().find(|it| it.column == own.id));
        format!("{} COLLATE {}", quote(name), part.map_or("BINARY", |it| &it.collation))
    };
    let (name, columns) =
        (quote(&table.name), Vec::from_iter(columns.iter().map(define)).join(", "));
    let sql = format!("CREATE TABLE {name} ({columns}, PRIMARY KEY ({key}))");
    conn.execute_batch(&sql).map_err(briefly)
}

/// Without the statement, which may be megabytes long.
fn briefly(error: rusqlite::Error) -> anyhow::Error {
    match error {
        rusqlite::Error::SqlInputError { msg, .. } => anyhow::anyhow!("{msg:.300}"),
        other => other.into(),
    }
}
