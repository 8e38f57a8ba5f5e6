//! Rewrites an `UPDATE` or `DELETE` so that it looks only at the rows with some keys, and turns
//! effects back into statements.

use meshrow_core::rows::{Effect, Op, Value};
use meshrow_model::{self as model, Params, Statement};
use meshrow_schema::lexer::{all_of, outermost, tokenize};
use meshrow_schema::{RESERVED_PREFIX, quote};

use crate::rows::layout::Layout;

/// SQLite's limit.
const MAX_PARAMETERS: usize = 32_766;
/// With no more than this many of its own, a statement has room for the longest key.
const MAX_OWN_PARAMETERS: usize = 30_000;
/// A longer statement would take too long to compile again for each round.
const MAX_SQL_BYTES: usize = 1 << 20;

pub(super) fn can_be_restricted(statement: &Statement) -> bool {
    parameter_count(statement) <= MAX_OWN_PARAMETERS && statement.sql.len() <= MAX_SQL_BYTES
}

fn parameter_count(statement: &Statement) -> usize {
    match &statement.params {
        Params::Positional(values) => values.len(),
        Params::Named(values) => values.len(),
    }
}

/// Statements that together do to these rows what `statement` would. It must end with its `WHERE`
/// clause, if it has one.
pub(super) fn restrict(
    statement: &Statement,
    layout: &Layout,
    keys: &[&[Value]],
) -> Vec<Statement> {
    let (sql, tokens) = (&statement.sql, tokenize(&statement.sql));
    let end = tokens.iter().rfind(|token| !token.is(";")).map_or(0, |token| token.end());
    // The planner must not see the condition, or it might choose that index and not the key.
    let head = match outermost(&tokens).find(|(_, token)| token.is("WHERE")) {
        Some((_, word)) => {
            let (start, condition) = sql[..end].split_at(word.end());
            format!("{start} CASE WHEN ({condition}) THEN 1 END AND")
        }
        None => format!("{} WHERE", &sql[..end]),
    };
    let columns = Vec::from_iter(layout.key_columns().map(|it| quote(&it.name))).join(", ");
    let collated = layout.key.iter().zip(1..);
    let collated =
        collated.map(|(part, at)| format!("column{at} COLLATE {}", part.collation.name()));
    let collated = Vec::from_iter(collated).join(", ");
    let for_keys = |keys: &[&[Value]]| {
        let mut params = statement.params.clone();
        let mut row = |key: &[Value]| Vec::from_iter(key.iter().map(|it| bind(&mut params, it)));
        let rows = Vec::from_iter(keys.iter().map(|key| row(key).join(","))).join("),(");
        let sql = format!("{head} ({columns}) IN (SELECT {collated} FROM (VALUES ({rows})))");
        Statement::with_params(sql, params)
    };
    let most = (MAX_PARAMETERS - MAX_OWN_PARAMETERS) / layout.key.len();
    keys.chunks(most).map(for_keys).collect()
}

/// The statement that has this effect, on a table in which that can be had.
pub(crate) fn replay(effect: &Effect, layout: &Layout) -> Statement {
    let (table, mut params) = (quote(&layout.name), Params::Positional(Vec::new()));
    let column = |id| &layout.columns[layout.position(id).expect("it was captured")];
    let cells = effect.cells.iter().map(|(id, value)| (column(*id), value));
    let (names, values): (Vec<_>, Vec<_>) = (cells.chain(layout.key_columns().zip(&effect.key)))
        .map(|(column, value)| (quote(&column.name), bind(&mut params, value)))
        .unzip();
    let mut pairs = names.iter().zip(&values).map(|(name, value)| format!("{name} = ({value})"));
    let set = Vec::from_iter(pairs.by_ref().take(effect.cells.len())).join(", ");
    let key = pairs.zip(&layout.key).map(|(it, part)| it + " COLLATE " + part.collation.name());
    let key = all_of(&Vec::from_iter(key));
    let sql = match effect.op {
        Op::Insert => {
            format!("INSERT INTO {table} ({}) VALUES ({})", names.join(","), values.join(","))
        }
        Op::Update => format!("UPDATE {table} SET {set} WHERE {key}"),
        Op::Delete => format!("DELETE FROM {table} WHERE {key}"),
    };
    Statement::with_params(sql, params)
}

/// Adds a parameter after all others, and gives the SQL for its value.
fn bind(params: &mut Params, value: &Value) -> String {
    let (value, after) = match value {
        Value::Null => (model::Value::Null, ""),
        Value::Integer(number) => (model::Value::Integer(*number), ""),
        Value::Real(number) => (model::Value::Real(*number), ""),
        // It need not be UTF-8, and a cast would give the whole column an affinity.
        Value::Text(bytes) => (model::Value::Blob(bytes.clone()), "||''"),
        Value::Blob(bytes) => (model::Value::Blob(bytes.clone()), ""),
    };
    // The plus changes no value. A bare blob in a subquery would be refused as one that may be read as JSON.
    match params {
        Params::Positional(values) => {
            values.push(value);
            format!("+?{after}")
        }
        Params::Named(values) => {
            let name = format!(":{RESERVED_PREFIX}{}", values.len());
            values.insert(name.clone(), value);
            format!("+{name}{after}")
        }
    }
}
