//! The tables and the view that the first leased table brings with it.

use crate::lexer::tokenize;
use crate::syntax::canonical;
use crate::{Catalog, Table};

pub const LEASES: &str = "meshrow_leases";
pub const PRESENCE: &str = "meshrow_presence";
pub const LIVE_LEASES: &str = "meshrow_live_leases";

/// Each one's name and statement, in the order of their creation.
pub(crate) const OBJECTS: [(&str, &str); 4] = [
    (
        LEASES,
        "CREATE TABLE meshrow_leases (id TEXT PRIMARY KEY, holder TEXT NOT NULL, \
         ttl INTEGER NOT NULL) WITHOUT ROWID",
    ),
    ("meshrow_leases_holder", "CREATE INDEX meshrow_leases_holder ON meshrow_leases (holder)"),
    (
        PRESENCE,
        "CREATE TABLE meshrow_presence (member TEXT, nonce TEXT, PRIMARY KEY (member, nonce)) \
         WITHOUT ROWID",
    ),
    (
        LIVE_LEASES,
        "CREATE VIEW meshrow_live_leases AS SELECT l.id, l.holder, l.ttl FROM meshrow_leases l \
         WHERE EXISTS (SELECT 1 FROM meshrow_presence p WHERE p.member = l.holder)",
    ),
];

/// Whether a table with this name is one that only nodes write, for their leases.
pub fn is_lease_table(name: &str) -> bool {
    [LEASES, PRESENCE].iter().any(|it| it.eq_ignore_ascii_case(name))
}

impl Table {
    /// Whether it is one of the two that nodes write for their leases. An older table may have only
    /// the name.
    pub fn is_for_leases(&self) -> bool {
        is_lease_table(&self.name)
            && OBJECTS
                .iter()
                .any(|it| canonical(&tokenize(it.1)) == canonical(&tokenize(&self.sql)))
    }
}

impl Catalog {
    /// Whether it has the tables that leases need.
    pub fn has_leases(&self) -> bool {
        [LEASES, PRESENCE].iter().all(|it| self.table(it).is_some_and(Table::is_for_leases))
    }
}
