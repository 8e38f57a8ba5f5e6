//! Decides which rows a consumer gets.
//!
//! Filters and grants go by name, and rows by their table's id. A name can pass from one table to
//! another, so a row is judged by the name that its table had at the consumer's place in the feed.

use std::collections::HashMap;

use meshrow_core::rows::TableId;
use meshrow_schema::{Names, Table};
use meshrow_store::Caller;

/// The tables that a consumer follows.
pub struct Audience {
    caller: Caller,
    /// Those that it has asked for, in lower case. None stand for all.
    tables: Vec<String>,
    /// Whether it followed each table at its place, and whether it ever has.
    followed: HashMap<TableId, (bool, bool)>,
    /// Whether it has followed a dropped table whose id is not known.
    has_followed_unknown: bool,
}

/// What a consumer gets of a row change.
pub enum Share {
    Row,
    /// Only that there was one: its table is gone, or has a name that the caller may not read.
    Count,
    Nothing,
}

impl Audience {
    pub fn new(caller: Caller, tables: &[&str]) -> Self {
        let tables = tables.iter().map(|name| name.to_ascii_lowercase()).collect();
        Self { caller, tables, followed: HashMap::new(), has_followed_unknown: false }
    }

    pub fn follows_all(&self) -> bool {
        self.tables.is_empty() && self.caller.reads_all()
    }

    pub fn follows(&self, name: &str) -> bool {
        (self.tables.is_empty() || self.tables.iter().any(|it| it.eq_ignore_ascii_case(name)))
            && self.caller.may_read(name)
    }

    /// Tells it the version of the schema at its place.
    pub fn move_to(&mut self, names: &Names, version: u64) {
        (self.followed, self.has_followed_unknown) = Default::default();
        for table in &names.tables {
            let then = table.at(version).is_some_and(|name| self.follows(name));
            let ever = table.names().any(|name| self.follows(name));
            match table.id {
                Some(id) => _ = self.followed.insert(id, (then, ever)),
                None => self.has_followed_unknown |= ever,
            }
        }
    }

    /// Whether the change that made `version` renamed a table into its view, or out of it.
    pub fn is_changed_by(&self, names: &Names, version: u64) -> bool {
        let mut both = names.tables.iter().filter_map(|it| it.at(version - 1).zip(it.at(version)));
        both.any(|(old, new)| self.follows(old) != self.follows(new))
    }

    /// `table` is the one that has this id today, unless it has been dropped.
    pub fn share(&self, id: TableId, table: Option<&Table>) -> Share {
        let followed = || self.followed.get(&id).copied();
        let Some(Table { name, .. }) = table else {
            let ever = followed().map_or(self.has_followed_unknown, |it| it.1);
            return if ever || self.follows_all() { Share::Count } else { Share::Nothing };
        };
        match () {
            () if self.follows(name) => Share::Row,
            () if !followed().is_some_and(|it| it.0) => Share::Nothing,
            () if self.caller.may_read(name) => Share::Row,
            () => Share::Count,
        }
    }
}
