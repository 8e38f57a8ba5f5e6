//! What the schema holds, with the permanent ids by which row effects name tables and columns.

use std::collections::HashSet;
use std::fmt;

use rusqlite::Connection;
use serde::{Deserialize, Serialize};

use crate::lexer::{Kind, Token, outermost, render, tokenize};
use crate::syntax::{TableSyntax, clauses};
use crate::{Error, guards, plan, syntax};

const FORMAT: u32 = 1;

/// A node's schema. It is a pure function of the changes applied, so it is equal on all nodes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalog {
    /// How many changes made this schema.
    pub version: u64,
    /// In order of id.
    pub tables: Vec<Table>,
    /// In order of creation.
    pub indexes: Vec<Index>,
    /// In order of creation.
    pub views: Vec<View>,
    /// The highest table id ever given. An id up to it that no table has is a dropped table's.
    pub last_table_id: u32,
}

/// A replicated table. It is always `WITHOUT ROWID`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Table {
    /// From 1. It survives renames and is never reused.
    pub id: u32,
    pub name: String,
    /// In SQLite's order, which is also the order of id. Generated columns are included.
    pub columns: Vec<Column>,
    /// The primary key, in key order. It never changes.
    pub key: Vec<KeyPart>,
    pub strict: bool,
    /// The statement that SQLite keeps for it.
    pub sql: String,
    /// The next column's id. A lower id that no column has is a dropped column's.
    pub next_column_id: u32,
}

/// A column of a [`Table`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Column {
    /// From 0 in each table. It survives renames and is never reused.
    pub id: u32,
    pub name: String,
    /// Empty if none was declared.
    pub declared_type: String,
    pub not_null: bool,
    /// The default, as SQL. For a column added to an existing table it starts as a constant, and an
    /// `INSERT` that omits the column stores just what the older rows show.
    pub default: Option<String>,
    /// Its first default, if that has been changed. An insert from before the column gets this value.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_default: Option<String>,
    /// Each node computes generated columns itself, so effects never carry them.
    pub generated: Option<Generated>,
}

/// What SQLite converts a value to, if it can, before it stores it in a column.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Affinity {
    /// An integer if it is whole, and otherwise a real.
    Numeric,
    Real,
    Text,
    None,
}

impl Affinity {
    /// By SQLite's rules, which look for these letters in the declared type, in this order.
    pub fn of(declared: &str) -> Self {
        let declared = declared.to_ascii_uppercase();
        let has = |parts: &[&str]| parts.iter().any(|part| declared.contains(part));
        if has(&["INT"]) {
            Self::Numeric
        } else if has(&["CHAR", "CLOB", "TEXT"]) {
            Self::Text
        } else if has(&["BLOB"]) || declared.is_empty() {
            Self::None
        } else if has(&["REAL", "FLOA", "DOUB"]) {
            Self::Real
        } else {
            Self::Numeric
        }
    }
}

/// How SQLite keeps a generated column.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Generated {
    Virtual,
    Stored,
}

/// One column of a primary key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyPart {
    /// The column's id.
    pub column: u32,
    /// `BINARY`, `NOCASE` or `RTRIM`. It can differ from the column's own collation.
    pub collation: String,
    pub descending: bool,
}

/// A secondary index. Only a linearizable table's can be [unique](Self::is_unique).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Index {
    pub name: String,
    pub table: String,
    pub sql: String,
}

/// A view over users' tables.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    pub name: String,
    pub sql: String,
}

/// A comment that a stored statement keeps. It stands before a view's `AS`.
const MARK: &str = "/* postgres */";

impl View {
    /// Whether the PostgreSQL port computes it as PostgreSQL does. To SQLite the mark is nothing.
    pub fn is_marked(&self) -> bool {
        self.sql.contains(MARK) && Self::has_mark(&self.sql, &tokenize(&self.sql))
    }

    /// A `CREATE VIEW` statement with that mark.
    pub fn marked(sql: &str) -> String {
        let tokens = tokenize(sql);
        let Some((_, word)) = outermost(&tokens).find(|(_, it)| it.is("AS")) else {
            return sql.to_owned();
        };
        format!("{} {MARK} {}", sql[..word.offset].trim_end(), &sql[word.offset..])
    }

    /// The `CREATE VIEW` statement of `source` that has these tokens, on one line and with its marks.
    pub(crate) fn rendered(source: &str, tokens: &[Token]) -> String {
        let mut sql = render(tokens);
        if guards::query_start(tokens).is_some_and(|it| guards::is_marked(source, it)) {
            sql = guards::marked(&sql, guards::query_start(&tokenize(&sql)));
        }
        if Self::has_mark(source, tokens) { Self::marked(&sql) } else { sql }
    }

    fn has_mark(source: &str, tokens: &[Token]) -> bool {
        let word = outermost(tokens).find(|(_, it)| it.is("AS"));
        word.is_some_and(|(_, word)| source[..word.offset].trim_end().ends_with(MARK))
    }
}

impl Catalog {
    /// Reads the catalog of a node's database. One that never had a change has an empty catalog.
    pub fn load(conn: &Connection) -> Result<Self, Error> {
        Self::from_text(&Self::load_text(conn)?)
    }

    /// The first half of [`load`](Self::load), and the quicker by far.
    pub fn load_text(conn: &Connection) -> Result<String, Error> {
        let stored = "SELECT 1 FROM main.sqlite_schema WHERE name = '_meshrow_schema'";
        if !conn.prepare(stored)?.exists([])? {
            return Self::default().to_text();
        }
        let (format, json): (u32, String) =
            conn.query_row("SELECT format, catalog FROM main._meshrow_schema", [], |row| {
                Ok((row.get(0)?, row.get(1)?))
            })?;
        if format != FORMAT {
            return Err(Error::Format(format!(
                "the catalog has format {format}, and this Meshrow reads format {FORMAT}"
            )));
        }
        Ok(json)
    }

    pub fn from_text(json: &str) -> Result<Self, Error> {
        serde_json::from_str(json).map_err(|error| Error::Format(error.to_string()))
    }

    fn to_text(&self) -> Result<String, Error> {
        serde_json::to_string(self).map_err(|error| Error::Format(error.to_string()))
    }

    /// The schema that `ddl` builds from nothing. Its ids and version are not a live fleet's.
    pub fn from_ddl<S: AsRef<str>>(ddl: &[S]) -> Result<Self, Error> {
        plan::rehearse(&Self::default(), ddl, &|_| false).map(|(_, catalog)| catalog)
    }

    /// The same, from the [`statements`](Self::statements) of a fleet's schema. It may be older than
    /// the rules, so they do not apply.
    pub fn from_stored<S: AsRef<str>>(statements: &[S]) -> Result<Self, Error> {
        plan::rehearse(&Self::default(), statements, &|_| true).map(|(_, catalog)| catalog)
    }

    /// Whether a table, an index or a view has this name.
    pub fn has_name(&self, name: &str) -> bool {
        let others = self.indexes.iter().map(|it| &it.name);
        let mut others = others.chain(self.views.iter().map(|it| &it.name));
        self.table(name).is_some() || others.any(|it| it.eq_ignore_ascii_case(name))
    }

    pub(crate) fn store(&self, conn: &Connection) -> Result<(), Error> {
        let json = self.to_text()?;
        conn.execute_batch(
            "CREATE TABLE IF NOT EXISTS main._meshrow_schema (format INTEGER, catalog TEXT);
             DELETE FROM main._meshrow_schema",
        )?;
        conn.execute("INSERT INTO main._meshrow_schema VALUES (?1, ?2)", (FORMAT, json))?;
        Ok(())
    }

    /// The table called `name`, ignoring ASCII case as SQLite does.
    pub fn table(&self, name: &str) -> Option<&Table> {
        self.tables.iter().find(|table| table.name.eq_ignore_ascii_case(name))
    }

    /// The table with this id, unless it was dropped.
    pub fn table_by_id(&self, id: u32) -> Option<&Table> {
        self.tables.binary_search_by_key(&id, |table| table.id).ok().map(|at| &self.tables[at])
    }

    /// The tables and views whose names appear in a statement, or in those views. SQLite's
    /// authorizer would be more exact, but it misses a table that is read only through `USING`.
    pub fn named_in(&self, tokens: &[Token]) -> (Vec<&Table>, Vec<&View>) {
        fn names(tokens: &[Token]) -> impl Iterator<Item = String> {
            let words = tokens.iter().filter(|it| it.is_name() || it.kind == Kind::String);
            words.map(|token| token.unquoted().to_ascii_lowercase())
        }
        let mut named: HashSet<_> = names(tokens).collect();
        let (mut views, mut others) = (Vec::new(), self.views.iter().collect::<Vec<_>>());
        while let Some(at) =
            others.iter().position(|it| named.contains(&it.name.to_ascii_lowercase()))
        {
            named.extend(names(&tokenize(&others[at].sql)));
            views.push(others.swap_remove(at));
        }
        let tables = self.tables.iter().filter(|it| named.contains(&it.name.to_ascii_lowercase()));
        (tables.collect(), views)
    }

    /// The length of its [statements](Self::statements).
    pub fn text_bytes(&self) -> usize {
        self.statements().map(str::len).sum()
    }

    /// The statements that build this schema in an empty database.
    pub fn statements(&self) -> impl Iterator<Item = &str> {
        let tables = self.tables.iter().map(|table| table.sql.as_str());
        let indexes = self.indexes.iter().map(|index| index.sql.as_str());
        tables.chain(indexes).chain(self.views.iter().map(|view| view.sql.as_str()))
    }
}

/// The schema as a file that [`diff`](crate::diff) finds equal to it.
impl fmt::Display for Catalog {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut blocks = Vec::new();
        for table in &self.tables {
            let mut block = format!("{};\n", syntax::lay_out_table(&table.sql));
            for index in self.indexes.iter().filter(|index| index.table == table.name) {
                block += &format!("{};\n", index.sql);
            }
            blocks.push(block);
        }
        blocks.extend(self.views.iter().map(|view| format!("{};\n", view.sql)));
        out.write_str(&blocks.join("\n"))
    }
}

impl Column {
    /// Whether its declared type stands for numbers. SQLite also gives numeric affinity to every
    /// type that it does not know, such as `STRING`, and to `POINT` for its `INT`.
    pub fn is_declared_numeric(&self) -> bool {
        const STEMS: [&str; 11] = [
            "BOOL", "DATE", "DEC", "DOUB", "FLOA", "MONEY", "NUM", "REAL", "SERIAL", "TIME", "YEAR",
        ];
        let declared = self.declared_type.to_ascii_uppercase().replace("POINT", "");
        declared.contains("INT") || STEMS.iter().any(|stem| declared.contains(stem))
    }
}

impl Table {
    /// The column called `name`, ignoring ASCII case as SQLite does.
    pub fn column(&self, name: &str) -> Option<&Column> {
        self.columns.iter().find(|column| column.name.eq_ignore_ascii_case(name))
    }

    /// The column with this id, unless it was dropped.
    pub fn column_by_id(&self, id: u32) -> Option<&Column> {
        self.columns.binary_search_by_key(&id, |column| column.id).ok().map(|at| &self.columns[at])
    }

    /// Whether the column with this id is part of the primary key.
    pub fn is_key(&self, column: u32) -> bool {
        self.key.iter().any(|part| part.column == column)
    }

    pub fn affinity(&self, column: &Column) -> Affinity {
        let is_any = self.strict && column.declared_type.eq_ignore_ascii_case("ANY");
        if is_any { Affinity::None } else { Affinity::of(&column.declared_type) }
    }

    /// The key's columns, in key order.
    pub fn key_columns(&self) -> impl Iterator<Item = &Column> {
        self.key.iter().filter_map(|part| self.column_by_id(part.column))
    }

    /// The expressions of the `CHECK` constraints that its author wrote.
    pub fn checks(&self) -> Vec<String> {
        let tokens = tokenize(&self.sql);
        let definitions =
            TableSyntax::parse(&tokens).map(|it| it.definitions().collect::<Vec<_>>());
        let written = definitions.into_iter().flatten().map(crate::forms::as_written);
        written.flat_map(|it| clauses(it, "CHECK")).map(render).collect()
    }

    /// The expression of the column called `name`, if it is generated.
    pub fn generation(&self, name: &str) -> Option<String> {
        self.column(name)?.generated?;
        clauses(TableSyntax::parse(&tokenize(&self.sql))?.column(name)?, "AS").pop().map(render)
    }

    /// The columns that are not generated.
    pub fn stored_columns(&self) -> impl Iterator<Item = &Column> {
        self.columns.iter().filter(|column| column.generated.is_none())
    }
}
