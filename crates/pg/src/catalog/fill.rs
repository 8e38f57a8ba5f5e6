//! Puts the schema's tables, views, columns, indexes and constraints in the catalog's tables.

use meshrow_schema::lexer::{closing, items, outermost, render, tokenize};
use meshrow_schema::{Catalog, Generated, Index, Table, quote};
use meshrow_store::Describer;
use rusqlite::{Connection, Result, params};

use crate::sql::Typer;
use crate::translate::column_type;
use crate::types::Type;

/// PostgreSQL gives users' objects numbers from here.
const FIRST_OID: i64 = 16_384;
const BTREE: i64 = 403;

/// A row of `pg_class` or `pg_constraint`. Its OID is [`FIRST_OID`] plus its position.
pub(super) struct Object {
    pub name: String,
    /// What `pg_get_indexdef` and its like give.
    pub definition: String,
    /// What `pg_get_constraintdef` gives.
    pub constraint: Option<String>,
    kind: char,
    /// The position of the table that an index or a check belongs to.
    table: usize,
    columns: Vec<Attribute>,
    /// Column numbers, from 1, or 0 for an expression.
    key: Vec<usize>,
    condition: Option<String>,
}

struct Attribute {
    name: String,
    kind: Option<Type>,
    not_null: bool,
    default: Option<String>,
    generated: &'static str,
}

impl Object {
    /// Counted from 1.
    pub fn column_name(&self, number: usize) -> Option<&str> {
        Some(&self.columns.get(number.checked_sub(1)?)?.name)
    }

    fn new(kind: char, name: String, table: usize) -> Self {
        let (definition, columns, key) = Default::default();
        Self { name, definition, constraint: None, kind, table, columns, key, condition: None }
    }
}

pub(super) fn find(objects: &[Object], oid: i64) -> Option<&Object> {
    objects.get(usize::try_from(oid.checked_sub(FIRST_OID)?).ok()?)
}

pub(super) fn oid_of(objects: &[Object], name: &str) -> Option<i64> {
    objects.iter().position(|object| object.name.eq_ignore_ascii_case(name)).map(oid)
}

fn oid(position: usize) -> i64 {
    FIRST_OID + position as i64
}

/// Everything in the schema. A table keeps its OID while no table before it is dropped.
pub(super) fn objects(schema: &Catalog) -> Vec<Object> {
    let mut objects: Vec<_> = schema.tables.iter().enumerate().map(table).collect();
    for (at, table) in schema.tables.iter().enumerate() {
        objects.push(primary_key(at, table));
        let indexes = schema.indexes.iter().filter(|index| index.table == table.name);
        objects.extend(indexes.map(|it| index(at, table, it)));
        for (number, check) in table.checks().iter().enumerate() {
            let name = format!("{}_check{}", table.name, number + 1);
            objects.push(Object {
                constraint: Some(format!("CHECK ({check})")),
                ..Object::new('c', name, at)
            });
        }
    }
    let mut describer = (!schema.views.is_empty()).then(|| Describer::new(schema).ok()).flatten();
    for view in &schema.views {
        let tokens = tokenize(&view.sql);
        let body = outermost(&tokens).find(|(_, token)| token.is("AS")).map_or(0, |(at, _)| at + 1);
        let mut object = Object::new('v', view.name.clone(), 0);
        object.definition = format!("{};", render(&tokens[body..]));
        let query = format!("SELECT * FROM {}", quote(&view.name));
        if let Some(Ok(description)) = describer.as_mut().map(|it| it.describe(&query)) {
            let fields = Typer::new(&tokens[body..], &description, schema, &[]).fields();
            object.columns =
                fields.into_iter().map(|it| Attribute::plain(it.name, it.kind)).collect();
        }
        objects.push(object);
    }
    objects
}

impl Attribute {
    fn plain(name: String, kind: Option<Type>) -> Self {
        Self { name, kind, not_null: false, default: None, generated: "" }
    }
}

fn table((at, table): (usize, &Table)) -> Object {
    let attribute = |column: &meshrow_schema::Column| Attribute {
        not_null: column.not_null,
        default: column.default.clone().or_else(|| table.generation(&column.name)),
        generated: match column.generated {
            None => "",
            Some(Generated::Stored) => "s",
            Some(Generated::Virtual) => "v",
        },
        ..Attribute::plain(column.name.clone(), column_type(&column.declared_type))
    };
    let columns = table.columns.iter().map(attribute).collect();
    Object { columns, ..Object::new('r', table.name.clone(), at) }
}

fn primary_key(at: usize, table: &Table) -> Object {
    let terms: Vec<_> = table.key_columns().map(|column| column.name.clone()).collect();
    let list: Vec<_> = terms.iter().map(|name| super::functions::quote_if_needed(name)).collect();
    let mut object =
        btree(at, table, format!("{}_pkey", table.name), &terms, &format!("({})", list.join(", ")));
    object.definition = object.definition.replacen("INDEX", "UNIQUE INDEX", 1);
    Object { constraint: Some(format!("PRIMARY KEY ({})", list.join(", "))), ..object }
}

fn index(at: usize, table: &Table, index: &Index) -> Object {
    let tokens = tokenize(&index.sql);
    let open = tokens.iter().position(|token| token.is("(")).unwrap_or_default();
    let close = closing(&tokens, open).unwrap_or(open + 1);
    let term = |term: &&[meshrow_schema::lexer::Token]| match term {
        [name] => name.unquoted(),
        [name, next, ..] if next.is_any(&["ASC", "DESC", "COLLATE"]) => name.unquoted(),
        expression => render(expression),
    };
    let terms: Vec<_> = items(&tokens[open + 1..close]).iter().map(term).collect();
    let object = btree(at, table, index.name.clone(), &terms, &render(&tokens[open..]));
    Object { condition: tokens.get(close + 2..).map(render), ..object }
}

fn btree(at: usize, table: &Table, name: String, terms: &[String], list: &str) -> Object {
    let position =
        |term: &String| table.columns.iter().position(|it| it.name.eq_ignore_ascii_case(term));
    let kind = |term| column_type(&table.columns[position(term)?].declared_type);
    let [index_name, table_name] =
        [&name, &table.name].map(|it| super::functions::quote_if_needed(it));
    Object {
        definition: format!("CREATE INDEX {index_name} ON public.{table_name} USING btree {list}"),
        key: terms.iter().map(|term| position(term).map_or(0, |at| at + 1)).collect(),
        columns: terms.iter().map(|term| Attribute::plain(term.clone(), kind(term))).collect(),
        ..Object::new('i', name, at)
    }
}

pub(super) fn fill(conn: &Connection, objects: &[Object]) -> Result<()> {
    conn.execute_batch("BEGIN")?;
    for (at, object) in objects.iter().enumerate() {
        let (own, table) = (oid(at), oid(object.table));
        let key: Vec<_> = object.key.iter().map(ToString::to_string).collect();
        if object.constraint.is_some() {
            let (kind, index) = if object.kind == 'i' { ("p", own) } else { ("c", 0) };
            conn.prepare_cached(
                "INSERT INTO pg_constraint (oid, conname, contype, conrelid, conindid, conkey)
                 VALUES (?, ?, ?, ?, ?, ?)",
            )?
            .execute(params![
                own,
                object.name,
                kind,
                table,
                index,
                format!("{{{}}}", key.join(","))
            ])?;
        }
        if object.kind == 'i' {
            let primary = object.constraint.is_some();
            conn.prepare_cached(
                "INSERT INTO pg_index (indexrelid, indrelid, indnatts, indnkeyatts, indkey, indpred,
                 indisprimary, indisunique) VALUES (?1, ?2, ?3, ?3, ?4, ?5, ?6, ?6)",
            )?
            .execute(params![own, table, key.len() as i64, key.join(" "), object.condition, primary])?;
        }
        if object.kind != 'c' {
            let checks = objects.iter().filter(|it| it.kind == 'c' && it.table == at).count();
            fill_relation(conn, own, object, checks)?;
        }
    }
    conn.execute_batch("COMMIT")
}

fn fill_relation(conn: &Connection, oid: i64, object: &Object, checks: usize) -> Result<()> {
    let (kind, width) = (object.kind.to_string(), object.columns.len() as i64);
    let method = if object.kind == 'i' { BTREE } else { 0 };
    conn.prepare_cached(
        "INSERT INTO pg_class (oid, relname, relkind, relnatts, relchecks, relhasindex, relam)
         VALUES (?, ?, ?, ?, ?, ?, ?)",
    )?
    .execute(params![
        oid,
        object.name,
        kind,
        width,
        checks as i64,
        object.kind == 'r',
        method
    ])?;
    for (number, column) in (1..).zip(&object.columns) {
        let Attribute { name, not_null, default, generated, .. } = column;
        let kind = column.kind.unwrap_or(Type::Text);
        conn.prepare_cached(
            "INSERT INTO pg_attribute (attrelid, attnum, attname, atttypid, attlen, attnotnull,
             atthasdef, attgenerated) VALUES (?, ?, ?, ?, ?, ?, ?, ?)",
        )?
        .execute(params![
            oid,
            number,
            name,
            kind.oid(),
            kind.size(),
            not_null,
            default.is_some(),
            generated
        ])?;
        if default.is_some() {
            let insert = "INSERT INTO pg_attrdef VALUES (?, ?, ?)";
            conn.prepare_cached(insert)?.execute(params![oid, number, default])?;
        }
    }
    Ok(())
}
