//! Which columns one statement may read and write, and how it finds its rows.

use std::ops::{BitOr, BitOrAssign};

use meshrow_core::rows::{ColumnId, Effect, Op, TableId};
use meshrow_schema::lexer::{Kind, Token, tokens};
use meshrow_schema::{Catalog, Table};

use crate::MEMBERS_TABLE;
use crate::sql::sandbox::Facts;

/// Some of a table's columns, and whether rows come or go. Columns may share a bit, which only
/// makes more writes wait.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Columns(u128);

impl Columns {
    pub const NONE: Self = Self(0);
    pub const ALL: Self = Self(!0);
    const INSERTS: Self = Self(1);
    const DELETES: Self = Self(2);
    /// Which rows there are. Every read depends on that.
    pub const ROWS: Self = Self(3);

    fn one(id: ColumnId) -> Self {
        Self(4 << (id % (u128::BITS - 2)))
    }

    /// What reading or assigning the column of this name involves. No name stands for counting rows.
    fn named(table: &Table, name: &str) -> Self {
        match table.column(name) {
            Some(column) if column.generated.is_none() => Self::one(column.id),
            None if name.is_empty() => Self::NONE,
            _ => Self::ALL,
        }
    }

    pub fn changed_by(effect: &Effect) -> Self {
        match effect.op {
            Op::Insert => Self::INSERTS,
            Op::Delete => Self::DELETES,
            Op::Update => effect.cells.iter().fold(Self::NONE, |all, cell| all | Self::one(cell.0)),
        }
    }

    /// A peer's insert may take the place of a row with the same key.
    pub fn changed_by_merging(effect: &Effect) -> Self {
        if effect.op == Op::Insert { Self(!Self::DELETES.0) } else { Self::changed_by(effect) }
    }

    /// The values that are lost to whoever writes these.
    pub fn replaced(self) -> Self {
        Self(if self.meets(Self::DELETES) { Self::ALL.0 } else { self.0 } & !Self::ROWS.0)
    }

    pub fn meets(self, other: Self) -> bool {
        self.0 & other.0 != 0
    }
}

impl BitOr for Columns {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitOrAssign for Columns {
    fn bitor_assign(&mut self, other: Self) {
        self.0 |= other.0;
    }
}

#[derive(Debug, Default)]
pub struct Access {
    /// What it may read of any row at all.
    pub scans: Vec<(TableId, Columns)>,
    pub target: Option<Target>,
    /// It depends on how many rows the statement before changed.
    pub reads_changes: bool,
    /// It may read what no effect tells of: the members, or the schema.
    pub reads_unreplicated: bool,
}

/// The table that a statement writes.
#[derive(Clone, Copy, Debug)]
pub struct Target {
    pub table: TableId,
    pub reads: Columns,
    pub writes: Columns,
    pub manner: Manner,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Manner {
    /// An insert. Apart from its scans, it reads only rows that it writes.
    Keyed,
    /// An update or delete, which treats each row without regard to the table's others.
    RowWise,
    /// Anything else. Its reads are among its scans.
    Scanning,
}

impl Access {
    /// Whether it is an update or delete that treats each row without regard to its table's others.
    pub fn is_row_wise(&self) -> bool {
        self.target.is_some_and(|it| it.manner == Manner::RowWise)
    }

    /// Those that it may read or write.
    pub fn tables(&self) -> impl Iterator<Item = TableId> {
        self.scans.iter().map(|it| it.0).chain(self.target.map(|it| it.table))
    }

    pub fn of(catalog: &Catalog, sql: &str, facts: &Facts) -> Self {
        let written = facts.written.as_deref().and_then(|name| catalog.table(name));
        let text = Text::read(catalog, sql, written);
        let read = |(table, column): &(String, String)| {
            catalog.table(table).map(|it| (it.id, Columns::ROWS | Columns::named(it, column)))
        };
        let mut scans: Vec<_> = facts.reads.iter().filter_map(read).collect();
        // SQLite does not tell of the columns that such a join matches, nor then of their tables.
        if text.joins_by_name {
            scans.extend(text.tables.iter().map(|table| (*table, Columns::ALL)));
        }
        let target = written.map(|table| {
            let own = scans.extract_if(.., |(id, _)| *id == table.id);
            let reads = own.fold(Columns::ROWS, |all, (_, columns)| all | columns);
            let target = Target::of(table, reads, facts, &text);
            scans.extend(match target.manner {
                Manner::Scanning => Some((table.id, target.reads)),
                // It has read the rows that it left alone. One that was missing it would have written.
                Manner::Keyed if text.may_skip => {
                    Some((table.id, Columns(target.reads.0 & !Columns::INSERTS.0)))
                }
                Manner::Keyed | Manner::RowWise => None,
            });
            target
        });
        let (reads_changes, reads_unreplicated) =
            (facts.may_read_connection, text.names_unreplicated);
        Self { scans, target, reads_changes, reads_unreplicated }
    }
}

impl Target {
    fn of(table: &Table, reads: Columns, facts: &Facts, text: &Text) -> Self {
        let is_key = |name: &String| table.column(name).is_none_or(|it| table.is_key(it.id));
        // A row that moves is deleted, and inserted with all of its values.
        let moves = facts.assigns.iter().any(is_key);
        let assigned = facts.assigns.iter().map(|name| Columns::named(table, name));
        let writes = match (facts.inserts, assigned.fold(Columns::NONE, BitOr::bitor)) {
            _ if moves => Columns::ALL,
            (true, _) if text.replaces => Columns::ALL,
            (true, assigned) => assigned | Columns::INSERTS,
            (false, Columns::NONE) => Columns::DELETES,
            (false, assigned) => assigned,
        };
        // A subquery would draw other numbers for the rows that are done again.
        let is_whole = moves || text.has_other_clause || text.is_random && text.has_subquery;
        let manner = match facts.inserts {
            _ if text.names_target_again => Manner::Scanning,
            true => Manner::Keyed,
            false if is_whole => Manner::Scanning,
            false => Manner::RowWise,
        };
        let reads = if moves { Columns::ALL } else { reads };
        Self { table: table.id, reads, writes, manner }
    }
}

/// What only a statement's text shows. Each finding errs towards being true.
#[derive(Default)]
struct Text {
    /// Those that it names, through views too.
    tables: Vec<TableId>,
    /// It may read the table that it writes as it would any other.
    names_target_again: bool,
    names_unreplicated: bool,
    joins_by_name: bool,
    /// An insert may leave a row that it finds as it is.
    may_skip: bool,
    replaces: bool,
    is_random: bool,
    has_subquery: bool,
    /// An update or delete has more than `SET` and `WHERE`.
    has_other_clause: bool,
}

impl Text {
    fn read(catalog: &Catalog, sql: &str, target: Option<&Table>) -> Self {
        let (mut text, mut names) = (Self::default(), Vec::<Token>::new());
        let (mut depth, mut mentions, mut is_in_upsert, mut last) =
            (0_i32, 0, false, None::<Token>);
        let mut rest = tokens(sql).peekable();
        while let Some(token) = rest.next() {
            depth += i32::from(token.is("(")) - i32::from(token.is(")"));
            let follows = |words: &[&str]| last.is_some_and(|it| it.is_any(words));
            if token.is_name() || token.kind == Kind::String {
                text.note(&token);
                is_in_upsert |= token.is("DO");
                text.may_skip |= token.is_any(&["IGNORE", "NOTHING"])
                    || is_in_upsert && depth == 0 && token.is("WHERE");
                text.has_other_clause |= depth == 0
                    && (token.is_any(&["RETURNING", "INDEXED", "ORDER", "LIMIT"])
                        || token.is("FROM") && !follows(&["DELETE", "DISTINCT"]));
                text.has_subquery |= follows(&["IN"]);
                let name = token.unquoted();
                let is_target = target.is_some_and(|it| it.name.eq_ignore_ascii_case(&name));
                mentions += u32::from(is_target && rest.peek().is_none_or(|next| !next.is(".")));
                if catalog.has_name(&name) && names.iter().all(|it| it.text != token.text) {
                    names.push(token);
                }
            }
            last = Some(token);
        }
        let (tables, views) = catalog.named_in(&names);
        for token in views.iter().flat_map(|view| tokens(&view.sql)) {
            text.note(&token);
            mentions +=
                u32::from(target.is_some_and(|it| it.name.eq_ignore_ascii_case(&token.unquoted())));
        }
        text.names_target_again = mentions > 1 && (text.has_subquery || text.has_other_clause);
        Self { tables: tables.iter().map(|table| table.id).collect(), ..text }
    }

    /// Takes in a word that counts in a view too.
    fn note(&mut self, token: &Token) {
        self.joins_by_name |= token.is_any(&["USING", "NATURAL"]);
        self.replaces |= token.is("REPLACE");
        self.has_subquery |= token.is_any(&["SELECT", "VALUES"]);
        let name = Token { text: token.text.trim_matches(['"', '`', '[', ']', '\'']), ..*token };
        self.is_random |= name.is_any(&["random", "randomblob"]);
        let starts_with = |it: &&str| {
            name.text.get(..it.len()).is_some_and(|start| start.eq_ignore_ascii_case(it))
        };
        self.names_unreplicated |= [MEMBERS_TABLE, "sqlite_", "pragma"].iter().any(starts_with);
    }
}
