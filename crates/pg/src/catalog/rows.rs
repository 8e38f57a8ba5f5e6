//! The rows of the catalog's tables.

use std::time::{Duration, UNIX_EPOCH};

use meshrow_api::{Activity, ActivityKind};
use meshrow_schema::Generated;
use meshrow_values::{into_sqlite, timestamp_of};
use rusqlite::{Connection, Result, ToSql};

use super::objects::{Attribute, Index, Relation, RelationKind};
use super::types::{self, C_COLLATION, DEFAULT_COLLATION};
use super::{Context, NAMESPACES};
use crate::types::Type;

const HEAP: i64 = 2;
const BTREE: i64 = 403;

/// Inserts a row. The other columns have their defaults.
macro_rules! insert {
    ($into:expr, $($column:ident: $value:expr),* $(,)?) => {
        $into.insert(stringify!($($column),*), &[$(&$value),*])?
    };
}

struct Target<'a>(&'a Connection, &'a str);

impl Target<'_> {
    fn insert(&self, columns: &str, values: &[&dyn ToSql]) -> Result<()> {
        let sql = format!(
            "INSERT INTO {} ({columns}) VALUES ({})",
            self.1,
            vec!["?"; values.len()].join(", ")
        );
        self.0.prepare_cached(&sql)?.execute(values).map(drop)
    }
}

fn joined<T: ToString>(numbers: impl Iterator<Item = T>, separator: &str) -> String {
    Vec::from_iter(numbers.map(|it| it.to_string())).join(separator)
}

fn type_of(column: &Attribute) -> Type {
    Type::of_oid(column.described.oid).unwrap_or(Type::Text)
}

pub(super) fn fill(conn: &Connection, table: &str, context: &Context) -> Result<()> {
    let (into, objects) = (Target(conn, table), || context.inspect().objects());
    let columns =
        || objects().relations.iter().flat_map(|of| of.columns.iter().map(move |it| (of, it)));
    match table {
        "pg_am" => {
            insert!(into, oid: HEAP, amname: "heap", amhandler: "heap_tableam_handler", amtype: "t");
            insert!(into, oid: BTREE, amname: "btree", amhandler: "bthandler", amtype: "i");
        }
        "pg_attrdef" => {
            for (of, it) in columns().filter(|(_, it)| it.default.is_some()) {
                insert!(into, adrelid: of.oid, adnum: it.number, adbin: it.default);
            }
        }
        "pg_attribute" => columns().try_for_each(|(of, it)| attribute(&into, of, it))?,
        "pg_class" => {
            for it in &objects().relations {
                let checks = objects()
                    .constraints
                    .iter()
                    .filter(|own| own.table == it.oid && own.index.is_none());
                class(&into, it, checks.count() as i64)?;
            }
        }
        "pg_collation" => {
            insert!(into, oid: DEFAULT_COLLATION, collname: "default");
            insert!(into, oid: C_COLLATION, collname: "C");
        }
        "pg_constraint" => {
            for it in &objects().constraints {
                insert!(
                    into, oid: it.oid, conname: it.name, conrelid: it.table,
                    contype: if it.index.is_some() { "p" } else { "c" },
                    conindid: it.index.unwrap_or(0), connoinherit: it.index.is_some(),
                    conkey: format!("{{{}}}", joined(it.columns.iter(), ",")),
                );
            }
        }
        "pg_database" => insert!(into, datname: context.settings.database),
        "pg_index" => {
            for it in &objects().relations {
                if let RelationKind::Index(own) = &it.kind {
                    index(&into, it, own)?;
                }
            }
        }
        "pg_namespace" => {
            for (oid, name) in NAMESPACES {
                insert!(into, oid: oid, nspname: name);
            }
        }
        "pg_opclass" => {
            let used = columns().map(|(_, it)| types::operator_class(it.described.oid));
            for (oid, name) in std::collections::BTreeSet::from_iter(used) {
                insert!(into, oid: oid, opcname: name, opcmethod: BTREE, opcdefault: true);
            }
        }
        "pg_roles" => insert!(into, rolname: context.settings.user),
        "pg_settings" => {
            for (name, setting) in context.settings.listed() {
                insert!(into, name: name, setting: setting);
            }
            for (name, setting) in &context.computed {
                insert!(into, name: name, setting: setting);
            }
        }
        "pg_stat_activity" => {
            for it in context.activities.list(&context.caller) {
                activity(&into, &it, &context.settings.database)?;
            }
        }
        "pg_tablespace" => insert!(into, oid: 1663, spcname: "pg_default"),
        "pg_type" => types::listed().try_for_each(|it| type_and_array(&into, &it))?,
        _ => {}
    }
    Ok(())
}

fn activity(into: &Target, it: &Activity, database: &str) -> Result<()> {
    let time = |micros| into_sqlite(timestamp_of(UNIX_EPOCH + Duration::from_micros(micros)));
    let kind = if it.kind == ActivityKind::Session { "client backend" } else { it.kind.name() };
    insert!(
        into, datname: database, pid: it.id, usename: it.client, application_name: it.application,
        client_addr: it.address.map(|it| it.ip().to_string()), client_port: it.address.map(|it| it.port()),
        backend_start: time(it.began), query_start: time(it.sql_began), state: it.state.name(),
        query: it.sql, backend_type: kind,
    );
    Ok(())
}

fn class(into: &Target, it: &Relation, checks: i64) -> Result<()> {
    let (kind, method) = match it.kind {
        RelationKind::Table => ("r", HEAP),
        RelationKind::View(_) => ("v", 0),
        RelationKind::Index(_) => ("i", BTREE),
    };
    insert!(
        into, oid: it.oid, relname: it.name, relkind: kind, relam: method, relchecks: checks,
        relnatts: it.columns.last().map_or(0, |last| last.number), relhasindex: kind == "r",
        relhasrules: kind == "v", relreplident: if kind == "r" { "d" } else { "n" },
    );
    Ok(())
}

fn attribute(into: &Target, of: &Relation, it: &Attribute) -> Result<()> {
    let kind = type_of(it);
    let storage = match kind {
        Type::Numeric | Type::Inet | Type::Cidr => "m",
        _ if kind.size() < 0 => "x",
        _ => "p",
    };
    let generated = it.generated.map_or("", |it| if it == Generated::Stored { "s" } else { "v" });
    insert!(
        into, attrelid: of.oid, attnum: it.number, attname: it.described.name,
        atttypid: it.described.oid, atttypmod: it.described.modifier, attlen: kind.size(),
        attndims: kind.element().is_some(), attstorage: storage, attnotnull: it.not_null,
        atthasdef: it.default.is_some(), attgenerated: generated, attcollation: types::collation(kind),
    );
    Ok(())
}

fn index(into: &Target, relation: &Relation, it: &Index) -> Result<()> {
    let (terms, count) = (|| it.terms.iter(), it.terms.len() as i64);
    let expressions = joined(terms().filter(|it| it.column == 0).map(|it| &it.sql), ", ");
    let collations = relation.columns.iter().map(type_of).map(types::collation);
    insert!(
        into, indexrelid: relation.oid, indrelid: it.table, indnatts: count, indnkeyatts: count,
        indisunique: it.is_unique, indisprimary: it.is_key, indpred: it.condition,
        indkey: joined(terms().map(|it| it.column), " "), indcollation: joined(collations, " "),
        indclass: joined(relation.columns.iter().map(|it| types::operator_class(it.described.oid).0), " "),
        indoption: joined(terms().map(|it| if it.descends { 3 } else { 0 }), " "),
        indexprs: Some(expressions).filter(|it| !it.is_empty()),
    );
    Ok(())
}

fn type_and_array(into: &Target, it: &types::Listed) -> Result<()> {
    const PREFERRED: [&str; 7] =
        ["bool", "float8", "inet", "interval", "oid", "text", "timestamptz"];
    let (size, collation) = (it.kind.size(), types::collation(it.kind));
    insert!(
        into, oid: it.oid, typname: it.short_name, typlen: size, typbyval: [1, 2, 4, 8].contains(&size),
        typcategory: types::category(it.kind), typispreferred: PREFERRED.contains(&it.short_name),
        typelem: it.kind.element().map_or(0, Type::oid), typarray: it.array_oid, typcollation: collation,
        typinput: it.input_function(),
    );
    insert!(
        into, oid: it.array_oid, typname: format!("_{}", it.short_name), typlen: -1, typbyval: false,
        typcategory: "A", typispreferred: false, typelem: it.oid, typarray: 0, typcollation: collation,
        typinput: types::ARRAY_INPUT,
    );
    Ok(())
}
