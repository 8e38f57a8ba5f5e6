//! Ensures that another program reading the file either computes the same values as the node, or
//! gets an error.

use super::Draft;
use crate::Catalog;
use crate::error::refuse;
use crate::lexer::{render_with, tokenize};
use crate::normalise::portable::{doubt_in, doubt_in_view};
use crate::rules::Rewrites;
use crate::scratch::Scratch;
use crate::syntax::{IndexSyntax, TableSyntax, clauses, has_words};
use crate::{Affinity, Column, Error, Generated, Table, guards};

/// What in a generated column another version of SQLite may compute otherwise.
pub(crate) fn doubt_in_column(table: &Table, column: &Column) -> Option<String> {
    doubt_in(table, &tokenize(&table.generation(&column.name)?), table.affinity(column))
}

impl Draft {
    /// A `CREATE TABLE` statement that stores each such column, unless it says `VIRTUAL`. No reader
    /// then computes it.
    pub(super) fn with_doubtful_columns_stored(
        &self,
        sql: String,
        name: &str,
    ) -> Result<String, Error> {
        let tokens = tokenize(&sql);
        let mut open = Vec::new();
        for (at, definition) in TableSyntax::of(&tokens)?.columns.into_iter().enumerate() {
            let last = clauses(definition, "AS").pop().and_then(<[_]>::last);
            let rest = last.map(|last| {
                &definition[definition.partition_point(|it| it.offset <= last.offset)..]
            });
            if let Some([close, rest @ ..]) = rest
                && !has_words(rest, &["STORED"])
                && !has_words(rest, &["VIRTUAL"])
            {
                open.push((at, close.offset));
            }
        }
        if open.is_empty() {
            return Ok(sql);
        }
        let stored = Self::trial(&Scratch::new(&Catalog::default())?, &sql, name, true, |judge| {
            open.retain(|(at, _)| {
                doubt_in_column(judge.table, &judge.table.columns[*at]).is_some()
            });
            Ok(open.iter().map(|(_, close)| (*close, ") STORED ".into())).collect::<Rewrites>())
        })?;
        Ok(render_with(&tokens, |token| stored.get(&token.offset).cloned()))
    }

    /// A `CREATE TABLE` statement in which each virtual column is to be [guarded](guards), or a statement
    /// that adds the column whose definition has this `start`.
    pub(super) fn with_columns_marked(&self, sql: String, start: Option<usize>) -> String {
        let tokens = tokenize(&sql);
        let columns = match start {
            Some(start) => vec![&tokens[start..]],
            None => TableSyntax::parse(&tokens).map(|it| it.columns).unwrap_or_default(),
        };
        let open = columns
            .into_iter()
            .filter(|it| self.binds && (start.is_some() || has_words(it, &["VIRTUAL"])));
        guards::marked(&sql, open.filter_map(guards::expression_start))
    }

    pub(super) fn with_view_marked(&self, sql: String) -> String {
        let is_doubtful = self.binds && doubt_in_view(&self.catalog, &sql).is_some();
        guards::marked(&sql, guards::query_start(&tokenize(&sql)).filter(|_| is_doubtful))
    }

    /// Adds a note on each new expression that readers must still compute.
    pub(super) fn note_doubts(&mut self) -> Result<(), Error> {
        const SOME: &str = "An older one gets an error for a value that it could compute otherwise";
        let (old, new, mut doubts) = (&self.old, &self.catalog, Vec::new());
        for table in &new.tables {
            let first_new = old.table_by_id(table.id).map_or(0, |it| it.next_column_id);
            let is_new =
                |it: &&Column| it.id >= first_new && it.generated == Some(Generated::Virtual);
            for column in table.columns.iter().filter(is_new) {
                let subject = format!("the column {}.{}", table.name, column.name);
                doubts.push((subject, doubt_in_column(table, column), SOME));
            }
        }
        for index in new.indexes.iter().filter(|it| !old.indexes.contains(it)) {
            let tokens = tokenize(&index.sql);
            let (Some(table), Ok(syntax)) = (new.table(&index.table), IndexSyntax::of(&tokens))
            else {
                continue;
            };
            let mut all =
                syntax.terms.into_iter().chain([syntax.condition]).filter(|it| it.len() > 1);
            let doubt = all.find_map(|it| doubt_in(table, it, Affinity::None));
            doubts.push((
                format!("the index {}", index.name),
                doubt,
                "The index holds the node's values",
            ));
        }
        for view in new.views.iter().filter(|it| self.new_views.contains_key(&it.name)) {
            let Some(doubt) = doubt_in_view(new, &view.sql).filter(|_| self.binds) else {
                continue;
            };
            let outcome = match guards::guarded_view(
                &self.conn,
                new,
                &view.sql,
                crate::Guarding::Format6,
            )? {
                Some(guarded) if guarded.is_closed => "An older one cannot read that view",
                Some(_) => SOME,
                None => refuse!(
                    "view {}: versions of SQLite differ in {doubt}, and such deep nesting leaves no \
                     room to guard older ones. Move that part into a view of its own",
                    view.name
                ),
            };
            doubts.push((format!("the view {}", view.name), Some(doubt), outcome));
        }
        let (version, _) = rusqlite::version().rsplit_once('.').unwrap_or_default();
        self.change.notes.extend(doubts.into_iter().filter_map(|(subject, doubt, outcome)| {
            Some(format!(
                "a program that reads data.db needs SQLite {version} to compute {subject} just as the \
                 node does, since versions differ in {}. {outcome}",
                doubt?
            ))
        }));
        Ok(())
    }
}
