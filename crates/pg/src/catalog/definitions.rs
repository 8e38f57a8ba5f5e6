//! The tables and views that `tables.sql` defines.

use std::sync::LazyLock;

use meshrow_schema::lexer::{Token, closing, items, render, statements};

use crate::settings::Dialect;
use crate::sql::tokenize;
use crate::types::{Type, declared_as};

const SOURCE: &str = include_str!("tables.sql");

static TOKENS: LazyLock<Vec<Token>> = LazyLock::new(|| tokenize(SOURCE, Dialect::Postgres));
pub(super) static TABLES: LazyLock<Vec<Table>> =
    LazyLock::new(|| statements(&TOKENS).filter(|it| it[1].is("TABLE")).map(Table::new).collect());

pub(crate) struct Table {
    pub name: &'static str,
    pub oid: i64,
    pub columns: Vec<(&'static str, Type)>,
    /// For SQLite, without the types, by which it would convert values.
    pub(super) create: String,
}

pub(crate) enum Definition {
    Table(&'static Table),
    /// A text, and the view's query in it.
    View(&'static str, &'static [Token<'static>]),
}

impl Table {
    fn new(statement: &'static [Token<'static>]) -> Self {
        let (name, close) = (statement[2].text, closing(statement, 3).expect("it has columns"));
        let column = |item: &'static [Token<'static>]| {
            let end = item.iter().position(|it| it.is("DEFAULT")).unwrap_or(item.len());
            let (kind, _) = declared_as(&render(&item[1..end])).expect("its type is known");
            ((item[0].text, kind), format!("{} {}", item[0].text, render(&item[end..])))
        };
        let (columns, list): (_, Vec<_>) =
            items(&statement[4..close]).into_iter().map(column).unzip();
        let oid = statement[statement.len() - 2].text.parse().expect("it ends with its OID");
        Self { name, oid, columns, create: format!("CREATE TABLE {name} ({})", list.join(", ")) }
    }
}

pub(crate) fn definition(schema: &str, name: &str) -> Option<Definition> {
    let table = TABLES.iter().find(|it| schema == "pg_catalog" && it.name == name);
    table.map(Definition::Table).or_else(|| {
        let view = statements(&TOKENS).find(|it| it[2].text == schema && it[4].text == name)?;
        Some(Definition::View(SOURCE, &view[6..]))
    })
}
