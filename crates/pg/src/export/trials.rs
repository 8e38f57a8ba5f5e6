//! Has PostgreSQL try an expression on the rows as it loads them, and go on without one that fails.
//!
//! It raises an error where SQLite gives NULL or a real, as for a division by zero or an overflow. Only
//! PostgreSQL itself can show that it computes the node's value for every row.

use meshrow_schema::lexer::{Kind, Token, calls, tokenize};
use meshrow_schema::{View, quote, quote_text};

use super::tables::{Exported, create};

/// Holds a table's rows with the node's values of its generated columns. No user's table has this name.
pub(super) const ROWS: &str = "public._meshrow_rows";

/// Whether the expression does more than compare.
pub(super) fn may_fail(expression: &str) -> bool {
    let tokens = tokenize(expression);
    let is_operator = |it: &[Token]| {
        it[1].is_any(&["+", "-", "*", "/", "%", "||"])
            && (it[0].is(")") || it[0].kind != Kind::Symbol)
    };
    tokens.windows(2).any(is_operator)
        || calls(&tokens).any(|it| !["and", "in", "not", "or", "where"].contains(&&*it))
}

/// The note for a loss that only loading can settle.
pub(super) fn foretold(loss: &str) -> String {
    format!("if PostgreSQL cannot do better with these rows, psql will warn that {loss}")
}

/// Runs statements. If the rows make them fail, it runs those of the `fallback`, and warns of the `loss`.
pub(super) fn attempt(statements: &str, fallback: &str, loss: &str) -> String {
    block(&format!(
        "{statements}\nEXCEPTION WHEN data_exception OR integrity_constraint_violation OR program_limit_exceeded THEN\n    \
         {fallback}RAISE WARNING '%: %', {}, SQLERRM;",
        quote_text(loss)
    ))
}

/// Creates a view, or warns that this PostgreSQL does not take it.
pub(super) fn view(view: &View) -> String {
    block(&format!(
        "EXECUTE {};\nEXCEPTION WHEN syntax_error_or_access_rule_violation OR data_exception \
         OR feature_not_supported OR program_limit_exceeded THEN\n    RAISE WARNING '%: %', {}, SQLERRM;",
        quote_text(&view.sql),
        quote_text(&format!("view {} is left out", view.name))
    ))
}

/// Creates a table, and moves its [`ROWS`] into it. A column stays generated only if that gives it the node's values.
pub(super) fn generated_columns(
    table: &Exported,
    mut definitions: Vec<String>,
    notes: &mut Vec<String>,
) -> String {
    let (target, mut script) = (table.full_name(), String::new());
    for (field, definition) in table.columns.iter().zip(&mut definitions) {
        let Some(sql) = &field.generation else { continue };
        let (name, kind) = (quote(&field.name), field.survey.kind().name());
        let test = format!(
            "IF EXISTS (SELECT FROM {ROWS} AS {} WHERE {sql}::{kind}::text IS DISTINCT FROM {name}::text) \
             THEN\n        RAISE data_exception USING MESSAGE = 'a value would differ';\n    END IF;",
            quote(&table.name)
        );
        let loss = format!(
            "column {}.{} has its values, but is no longer generated",
            table.table.name, field.column.name
        );
        notes.push(foretold(&loss));
        *definition += &format!(" GENERATED ALWAYS AS {sql} STORED");
        script += &attempt(
            &test,
            &format!("ALTER TABLE {target} ALTER {name} DROP EXPRESSION IF EXISTS; "),
            &loss,
        );
        script += "\n";
    }
    let insert = block(&format!(
        "EXECUTE (SELECT format('INSERT INTO %s (%s) SELECT %2$s FROM {ROWS}', {0}, \
         string_agg(quote_ident(attname), ', '))\n        FROM pg_catalog.pg_attribute \
         WHERE attrelid = {0}::regclass AND attnum > 0 AND attgenerated = '');",
        quote_text(&target)
    ));
    // It works out an expression's constants as it creates the table.
    let create = attempt(
        &create("TABLE", &target, &definitions),
        &format!("CREATE TABLE {target} (LIKE {ROWS} INCLUDING DEFAULTS); "),
        &format!("table {} has its values, but no generated columns", table.table.name),
    );
    format!("{create}\n{script}{insert}\nDROP TABLE {ROWS};")
}

fn block(body: &str) -> String {
    let mut tags = (0..).map(|count| format!("${}$", "_".repeat(count)));
    let tag = tags.find(|it| !body.contains(it)).expect("there is no end to them");
    format!("DO {tag} #variable_conflict use_column\nBEGIN\n    {body}\nEND {tag};")
}
