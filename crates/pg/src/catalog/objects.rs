//! A schema's tables, views, indexes and constraints, named and numbered as PostgreSQL's would be.

use std::collections::HashSet;
use std::hash::{DefaultHasher, Hash, Hasher};

use meshrow_schema::lexer::{Kind, Token, closing, items, render, tokenize};
use meshrow_schema::{Check, Column, Generated, RANDOM_UUID, Table, View, with_plain_clock};

use super::types;
use crate::names::{self, quote_if_needed};
use crate::schema::Schema;
use crate::translate::{Described, STORED_NOW, query_of};
use crate::types::{Type, parse_bool};

/// PostgreSQL gives users' objects numbers from here. A table's follows from its id.
const FIRST_OID: i64 = 16_384;
/// That of anything else follows from its name, so that it too outlasts other schema changes.
const HASHED_OIDS: std::ops::Range<i64> = 1 << 29..1 << 30;

#[derive(Default)]
pub(crate) struct Objects {
    pub(super) relations: Vec<Relation>,
    pub(super) constraints: Vec<Constraint>,
    oids: HashSet<i64>,
}

pub(super) struct Relation {
    pub oid: i64,
    pub name: String,
    pub columns: Vec<Attribute>,
    pub kind: RelationKind,
}

pub(super) enum RelationKind {
    Table,
    /// With its query.
    View(String),
    Index(Index),
}

pub(super) struct Index {
    pub table: i64,
    pub is_key: bool,
    pub is_unique: bool,
    pub terms: Vec<IndexTerm>,
    pub condition: Option<String>,
}

pub(super) struct IndexTerm {
    pub sql: String,
    /// 0 for an expression.
    pub column: i64,
    pub descends: bool,
}

pub(super) struct Attribute {
    /// From 1. As in PostgreSQL, a dropped column leaves a gap.
    pub number: i64,
    pub described: Described,
    pub not_null: bool,
    pub default: Option<String>,
    pub generated: Option<Generated>,
}

pub(super) struct Constraint {
    pub oid: i64,
    pub name: String,
    pub table: i64,
    /// That of a primary key.
    pub index: Option<i64>,
    pub columns: Vec<i64>,
    pub definition: String,
}

fn number(column: &Column) -> i64 {
    i64::from(column.id) + 1
}

impl Attribute {
    fn plain((number, described): (i64, Described)) -> Self {
        Self { number, described, not_null: false, default: None, generated: None }
    }
}

impl Objects {
    pub fn of(schema: &Schema) -> Self {
        let mut objects = Self::default();
        schema.catalog.tables.iter().for_each(|table| objects.add_table(table, schema));
        schema.catalog.views.iter().for_each(|view| objects.add_view(view, schema));
        objects
    }

    pub(super) fn relation(&self, oid: i64) -> Option<&Relation> {
        self.relations.iter().find(|it| it.oid == oid)
    }

    fn new_oid(&mut self, name: impl Hash) -> i64 {
        let mut hasher = DefaultHasher::new();
        name.hash(&mut hasher);
        let first = HASHED_OIDS.start
            + (hasher.finish() as i64).rem_euclid(HASHED_OIDS.end - HASHED_OIDS.start);
        (first..).find(|&oid| self.oids.insert(oid)).expect("there is no end to them")
    }

    fn add_view(&mut self, view: &View, schema: &Schema) {
        let query = render(query_of(&tokenize(&with_plain_clock(&view.sql))));
        let columns = (1..).zip(Described::of_view(view, schema)).map(Attribute::plain).collect();
        let (oid, kind) = (self.new_oid(&view.name), RelationKind::View(format!(" {query};")));
        self.relations.push(Relation { oid, name: view.name.clone(), columns, kind });
    }

    fn add_table(&mut self, table: &Table, schema: &Schema) {
        let (oid, described) =
            (FIRST_OID + i64::from(table.id), Described::of_table(table, schema));
        let attribute = |(column, described): (&Column, &Described)| Attribute {
            not_null: column.not_null || table.is_key(column.id),
            default: table
                .generation(&column.name)
                .or_else(|| default(column.default.as_ref()?, described)),
            generated: column.generated,
            ..Attribute::plain((number(column), described.clone()))
        };
        let columns = table.columns.iter().zip(&described).map(attribute).collect();
        self.relations.push(Relation {
            oid,
            name: table.name.clone(),
            columns,
            kind: RelationKind::Table,
        });

        let term = |it: &Column| IndexTerm {
            sql: quote_if_needed(&it.name),
            column: number(it),
            descends: false,
        };
        let (name, terms) = (names::of_key(table), Vec::from_iter(table.key_columns().map(term)));
        let definition =
            format!("PRIMARY KEY ({})", Vec::from_iter(terms.iter().map(|it| &*it.sql)).join(", "));
        let columns = terms.iter().map(|it| it.column).collect();
        let key = Index { table: oid, is_key: true, is_unique: true, terms, condition: None };
        let (index, own) =
            (Some(self.add_index(&name, key, table, &described)), self.new_oid((oid, &name)));
        self.constraints.push(Constraint {
            oid: own,
            name,
            table: oid,
            index,
            columns,
            definition,
        });
        for it in schema.catalog.indexes.iter().filter(|it| it.table == table.name) {
            self.add_index(&it.name, Index::parse(&it.sql, oid, table), table, &described);
        }
        self.add_checks(oid, table);
    }

    fn add_index(
        &mut self,
        name: &str,
        index: Index,
        table: &Table,
        described: &[Described],
    ) -> i64 {
        let column = |term: &IndexTerm| match table
            .columns
            .iter()
            .position(|it| number(it) == term.column)
        {
            Some(at) => described[at].clone(),
            None => Described { name: "expr".to_owned(), oid: Type::Text.oid(), modifier: -1 },
        };
        let columns = (1..).zip(index.terms.iter().map(column)).map(Attribute::plain).collect();
        let oid = self.new_oid(name);
        self.relations.push(Relation {
            oid,
            name: name.to_owned(),
            columns,
            kind: RelationKind::Index(index),
        });
        oid
    }

    fn add_checks(&mut self, oid: i64, table: &Table) {
        for Check { name, expression, columns, .. } in table.named_checks() {
            let columns = columns.into_iter().map(number).collect();
            let definition = format!("CHECK ({expression})");
            let own = self.new_oid((oid, &name));
            self.constraints.push(Constraint {
                oid: own,
                name,
                table: oid,
                index: None,
                columns,
                definition,
            });
        }
    }
}

impl Index {
    fn parse(sql: &str, oid: i64, table: &Table) -> Self {
        let tokens = tokenize(sql);
        let open = tokens.iter().position(|token| token.is("(")).unwrap_or_default();
        let close = closing(&tokens, open).unwrap_or(open + 1);
        let term = |term: &[Token]| {
            let order = term.last().filter(|it| it.is_any(&["ASC", "DESC"]) && term.len() > 1);
            let value = &term[..term.len() - usize::from(order.is_some())];
            let is_column = value.len() == 1 || value.len() == 3 && value[1].is("COLLATE");
            let column = is_column.then(|| table.column(&value[0].unquoted())).flatten();
            IndexTerm {
                sql: column.map_or_else(|| render(value), |it| quote_if_needed(&it.name)),
                column: column.map_or(0, number),
                descends: order.is_some_and(|it| it.is("DESC")),
            }
        };
        let terms = items(&tokens[open + 1..close]).into_iter().map(term).collect();
        let is_unique = tokens.get(1).is_some_and(|it| it.is("UNIQUE"));
        let condition = tokens.get(close + 2..).map(render);
        Self { table: oid, is_key: false, is_unique, terms, condition }
    }
}

/// A stored default, in PostgreSQL's words if it is a constant or a random UUID.
fn default(sql: &str, column: &Described) -> Option<String> {
    let (kind, name) = (Type::of_oid(column.oid)?, types::format(column.oid, Some(-1))?);
    Some(match tokenize(sql)[..] {
        _ if RANDOM_UUID[1..RANDOM_UUID.len() - 1] == *sql => "gen_random_uuid()".to_owned(),
        _ if sql == STORED_NOW => "now()".to_owned(),
        [word] if word.is("NULL") => {
            return (column.modifier >= 0).then(|| format!("NULL::{name}"));
        }
        [value]
            if kind == Type::Bool
                && let Some(truth) = parse_bool(&value.unquoted()) =>
        {
            truth.to_string()
        }
        [value] if kind == Type::Int4 && value.unquoted().parse::<u32>().is_ok() => {
            value.unquoted()
        }
        [blob] if blob.kind == Kind::Blob => {
            format!("'\\x{}::{name}", blob.text[2..].to_ascii_lowercase())
        }
        [text] if text.kind == Kind::String => {
            let is_in_utc =
                kind == Type::Timestamptz && meshrow_values::is_regular(&text.unquoted(), kind);
            format!("{}{}'::{name}", &sql[..sql.len() - 1], if is_in_utc { "+00" } else { "" })
        }
        [sign, _] if sign.is("-") && sql.parse::<i32>().is_ok() => format!("'{sql}'::integer"),
        _ => sql.to_owned(),
    })
}
