//! Cursors. A cursor's query runs when it is declared, and its rows wait as any large result's do.
//! So it holds no read open, and later writes do not show in it, as in PostgreSQL.

use meshrow_api::Value;
use meshrow_store::budget;

use super::{Outcome, Session, Tag};
use crate::error::{Error, Result, fail};
use crate::prepared::Prepared;
use crate::rows::{Layout, RowWriter, Rows, result_changed};
use crate::sql::CursorCommand;
use crate::types::{Field, Type};

const MAX_CURSORS: usize = 100;

/// A transaction has those that it has declared, and hands the held ones to its session as it commits.
#[derive(Default)]
pub(super) struct Cursors {
    open: Vec<Cursor>,
    /// How many there have been, with the portals, and without those that were rolled back.
    pub declared: u64,
}

struct Cursor {
    name: String,
    /// From 1, in its transaction.
    number: u64,
    is_held: bool,
    /// Those that are left, as text.
    rows: Rows,
    /// The time zone in which they are printed.
    zone: String,
}

impl Cursors {
    /// Closes all but the first `count` that were declared.
    pub fn roll_back_to(&mut self, count: u64) {
        self.open.retain(|it| it.number <= count);
        self.declared = count;
    }

    pub fn next_number(&mut self) -> u64 {
        self.declared += 1;
        self.declared
    }

    pub fn keep_held(&mut self, committed: Self) {
        self.open.extend(committed.open.into_iter().filter(|it| it.is_held));
    }
}

fn no_cursor(name: &str) -> Error {
    Error::new("34000", format!("cursor \"{name}\" does not exist"))
}

impl Session {
    fn all_cursors(&mut self) -> impl Iterator<Item = &mut Cursor> {
        let own = self.transaction.iter_mut().flat_map(|it| &mut it.cursors.open);
        self.cursors.open.iter_mut().chain(own)
    }

    pub(super) fn cursor_fields(&self, name: &str) -> Option<&[Field]> {
        let own = self.transaction.iter().flat_map(|it| &it.cursors.open);
        self.cursors.open.iter().chain(own).find(|it| it.name == name).map(|it| &*it.rows.fields)
    }

    /// Closes the cursor of this name, if there is one, or else all.
    pub(super) fn close_cursors(&mut self, name: Option<&str>) {
        let own = self.transaction.iter_mut().map(|it| &mut it.cursors);
        for cursors in own.chain([&mut self.cursors]) {
            cursors.open.retain(|it| name.is_some_and(|name| it.name != name));
        }
    }

    pub(super) async fn cursor(
        &mut self,
        command: &CursorCommand,
        prepared: &Prepared,
        values: Vec<Value>,
        layout: Layout,
        last: bool,
    ) -> Result<Outcome> {
        match command {
            CursorCommand::Declare { name, is_held, .. } => {
                if !is_held && last && self.transaction.is_none() {
                    fail!(NO_TRANSACTION, "DECLARE CURSOR can only be used in transaction blocks");
                }
                let query = prepared.query.as_deref().expect("a declaration has a query");
                self.declare(name, *is_held, query, values).await?;
                Ok(Outcome::done("DECLARE CURSOR"))
            }
            CursorCommand::Fetch { name, count, sends } => {
                let spool = self.server.node.spool();
                let cursor = self.all_cursors().find(|it| it.name == *name);
                let Cursor { rows: left, zone, .. } = cursor.ok_or_else(|| no_cursor(name))?;
                let is_outdated = *zone != prepared.reading.zone_name
                    && left.fields.iter().any(|it| it.kind == Some(Type::Timestamptz));
                if *sends && layout.announced && layout.expected.as_deref() != Some(&left.fields) {
                    return Err(result_changed());
                }
                let before = (left.messages.clone(), left.count);
                let (messages, count) = left.take(*count);
                if !sends {
                    return Ok(Outcome::done(format!("MOVE {count}")));
                }
                let mut rows = Rows { fields: left.fields.clone(), messages, count };
                if layout.formats.contains(&1) || is_outdated {
                    let expected = Some(rows.fields.as_slice().into());
                    let layout = Layout { expected, announced: true, is_exact: true, ..layout };
                    let writer = RowWriter::new(layout, spool);
                    // A refused `FETCH` may be sent again, and must then skip no row.
                    rows = meshrow_node::block_in_place(|| writer.write_again(rows))
                        .inspect_err(|_| (left.messages, left.count) = before)?;
                }
                Ok(Outcome { rows, tag: Tag::Text(format!("FETCH {count}")) })
            }
            CursorCommand::Close(Some(name)) => {
                self.cursor_fields(name).ok_or_else(|| no_cursor(name))?;
                self.close_cursors(Some(name));
                Ok(Outcome::done("CLOSE CURSOR"))
            }
            CursorCommand::Close(None) => {
                self.close_cursors(None);
                self.extended.close_portals();
                Ok(Outcome::done("CLOSE CURSOR ALL"))
            }
        }
    }

    async fn declare(
        &mut self,
        name: &str,
        is_held: bool,
        query: &Prepared,
        values: Vec<Value>,
    ) -> Result<()> {
        if self.cursor_fields(name).is_some() {
            return Err(Error::new("42P03", format!("cursor \"{name}\" already exists")));
        }
        if self.all_cursors().count() >= MAX_CURSORS {
            fail!(TOO_LARGE, "a session is limited to {MAX_CURSORS} open cursors");
        }
        budget::check_to_keep()?;
        let rows = Box::pin(self.execute(query, values, Layout::of(query), false)).await?.rows;
        let cursors = &mut self.begin().cursors;
        let (name, number) = (name.to_owned(), cursors.next_number());
        cursors.open.push(Cursor {
            name,
            number,
            is_held,
            rows,
            zone: query.reading.zone_name.to_string(),
        });
        Ok(())
    }
}
