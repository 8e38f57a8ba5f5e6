//! Timestamps, dates, UUIDs and booleans, each of which has one stored form.
//!
//! SQLite has no such types. So a new column of one gets a `CHECK` that any SQLite can run, under a
//! name by which the column is known to be regular. Older columns have none, and may hold anything.

use meshrow_model::Value;
use meshrow_values::Type;
use rusqlite::Connection;

use crate::error::refuse;
use crate::lexer::{Kind, Token, outermost, render, render_with, tokenize};
use crate::syntax::{TableSyntax, Tokens, canonical, has_words};
use crate::{Column, Error, Table, quote};

/// A default that gives a UUID of version 4.
pub const RANDOM_UUID: &str = "(lower(hex(randomblob(4)) || '-' || hex(randomblob(2)) || '-4' || \
    substr(hex(randomblob(2)), 2) || '-a' || substr(hex(randomblob(2)), 2) || '-' || \
    hex(randomblob(6))))";

/// Each type, the name of its constraint, the constraint with `#` for the column, and a default.
const FORMS: [(Type, &str, &str, &str); 5] = [
    (Type::Bool, "valid_boolean", "# IN (0, 1)", "TRUE or FALSE"),
    (
        Type::Uuid,
        "valid_uuid",
        "typeof(#) <> 'blob' AND length(CAST(# AS BLOB)) = 36 AND length(replace(#, '-', '')) = 32 \
         AND # GLOB '????????-????-????-????-????????????' AND # NOT GLOB '*[^0-9a-f-]*'",
        RANDOM_UUID,
    ),
    (
        Type::Date,
        "valid_date",
        "# GLOB '[0-9]*' AND # NOT GLOB '0000*' AND # IS date(#, '+0 days')",
        "CURRENT_DATE",
    ),
    (Type::Timestamp, "valid_timestamp", TIMESTAMP, "CURRENT_TIMESTAMP"),
    (Type::Timestamptz, "valid_timestamp", TIMESTAMP, "CURRENT_TIMESTAMP"),
];
const TIMESTAMP: &str = "# GLOB '[0-9]*' AND # NOT GLOB '0000*' \
    AND substr(#, 1, 19) IS datetime(substr(#, 1, 19), '+0 days') \
    AND (length(CAST(# AS BLOB)) = 19 OR length(CAST(# AS BLOB)) = length(#) AND length(#) <= 26 \
    AND # GLOB '*[1-9]' AND rtrim(substr(#, 20), '0123456789') = '.')";

/// The words that end a column's type, or its default.
pub const COLUMN_CLAUSES: &[&str] = &[
    "AS",
    "CHECK",
    "COLLATE",
    "CONSTRAINT",
    "DEFAULT",
    "GENERATED",
    "NOT",
    "NULL",
    "PRIMARY",
    "REFERENCES",
    "UNIQUE",
];

/// A declared type such as `TIMESTAMP(3) WITH TIME ZONE`, in parts.
pub struct TypeName {
    /// In lower case, with one space between its words.
    pub name: String,
    pub sizes: Vec<i64>,
}

impl TypeName {
    pub fn parse(declared: &str) -> Self {
        let tokens = tokenize(declared);
        let word = |(_, token): (_, &Token)| match token.text.starts_with('[') {
            true => "[]".to_owned(),
            false => token.unquoted().to_ascii_lowercase(),
        };
        let size = |pair: &[Token]| match pair[1].text.parse::<i64>().ok()? {
            size if pair[0].is("-") => Some(-size),
            size => Some(size),
        };
        Self {
            name: outermost(&tokens).map(word).collect::<Vec<_>>().join(" "),
            sizes: tokens.windows(2).filter_map(size).collect(),
        }
    }
}

/// The type that a column declared so is held to, if any.
pub(crate) fn form_of(declared: &str) -> Option<Type> {
    Type::called(&TypeName::parse(declared).name).filter(|&kind| entry(kind).is_some())
}

fn entry(kind: Type) -> Option<&'static (Type, &'static str, &'static str, &'static str)> {
    FORMS.iter().find(|entry| entry.0 == kind)
}

/// The type in a column's definition.
pub(crate) fn declared_type(definition: Tokens) -> String {
    let rest = definition.get(1..).unwrap_or_default();
    render(&rest[..rest.iter().take_while(|it| !it.is_any(COLUMN_CLAUSES)).count()])
}

/// A column's definition without what planning and the PostgreSQL port add at its end.
pub(crate) fn as_written<'t>(definition: Tokens<'t>) -> Tokens<'t> {
    crate::postgres::without_mark(without_form(definition))
}

/// A column's definition without the constraint that planning adds at its end. A user's own may have
/// the same name, so the whole text must match. Renames and formatters change its quotes and case.
fn without_form<'t>(definition: Tokens<'t>) -> Tokens<'t> {
    let last = outermost(definition).filter(|(_, token)| token.is("CONSTRAINT")).last();
    let is_added = |&(at, _): &(usize, _)| {
        form_of(&declared_type(definition)).and_then(entry).is_some_and(|(_, name, check, _)| {
            let check = check.replace('#', &quote(&definition[0].unquoted()));
            let added = format!("CONSTRAINT {name} CHECK ({check})");
            canonical(&definition[at..]) == canonical(&tokenize(&added))
        })
    };
    &definition[..last.filter(is_added).map_or(definition.len(), |(at, _)| at)]
}

/// The type that a column's definition holds it to, if any.
pub(crate) fn held_form(definition: Tokens) -> Option<Type> {
    let is_held = without_form(definition).len() < definition.len();
    is_held.then(|| form_of(&declared_type(definition)))?
}

/// A constant as SQL, in the one form of its type.
pub(crate) fn regular_literal(literal: &Token, kind: Type) -> Option<String> {
    let text = (literal.kind == Kind::String).then(|| literal.unquoted())?;
    Some(match meshrow_values::normalise(&text.into(), kind).ok()? {
        Value::Text(text) => format!("'{text}'"),
        other => other.to_string(),
    })
}

/// A statement in which the definitions of these new columns hold them to their types.
pub(crate) fn constrain(statement: Tokens, columns: &[Tokens]) -> Result<String, Error> {
    let mut edits = std::collections::HashMap::new();
    for &whole in columns.iter().filter(|it| !it.is_empty()) {
        let definition = without_form(whole);
        let ([name, ..], declared) = (definition, declared_type(definition)) else { continue };
        check_exact(name, &declared)?;
        let Some(&(kind, constraint, check, default)) = form_of(&declared).and_then(entry) else {
            continue;
        };
        if has_words(definition, &["AS"]) {
            continue;
        }
        let literal = definition.windows(2).find(|pair| pair[0].is("DEFAULT")).map(|pair| pair[1]);
        edits.extend(literal.and_then(|it| Some((it.offset, regular_literal(&it, kind)?))));
        edits.extend(whole[definition.len()..].iter().map(|it| (it.offset, String::new())));
        let check = check.replace('#', &quote(&name.unquoted()));
        let last = definition[definition.len() - 1];
        let edit = edits.entry(last.offset).or_insert_with(|| last.text.to_owned());
        *edit += &format!(" CONSTRAINT {constraint} CHECK ({check})");
        let constrained = render_with(definition, |token| edits.get(&token.offset).cloned());
        if !default_fits(definition, &constrained, &check) {
            refuse!(
                "the default of column {} does not always give a {} in its stored form. Use \
                 DEFAULT {default}",
                name.text,
                kind.name()
            );
        }
    }
    Ok(render_with(statement, |token| edits.get(&token.offset).cloned()))
}

fn check_exact(column: &Token, declared: &str) -> Result<(), Error> {
    let instead = match TypeName::parse(declared).name.split(' ').next() {
        Some("numeric" | "decimal" | "dec" | "money") => {
            "BIGINT for a count of the smallest unit, such as cents, or DOUBLE PRECISION where \
             rounding does no harm"
        }
        Some("interval") => "BIGINT for a count of seconds",
        _ => return Ok(()),
    };
    refuse!(
        "column {} cannot be {declared}, which SQLite does not store exactly. Use {instead}",
        column.text
    )
}

/// Tries the default once. One with milliseconds would pass nine times in ten.
fn default_fits(definition: Tokens, constrained: &str, check: &str) -> bool {
    let probe = || {
        let conn = Connection::open_in_memory()?;
        conn.execute_batch(&format!("CREATE TABLE probe ({constrained})"))?;
        let read = "SELECT dflt_value FROM pragma_table_info('probe')";
        let default: String = conn.query_row(read, [], |row| row.get(0))?;
        let (name, lower) = (quote(&definition[0].unquoted()), default.to_ascii_lowercase());
        if (lower.contains("%f") || lower.contains("'subsec")) && !lower.contains("rtrim") {
            return Ok(false);
        }
        let test = format!("SELECT ({check}) IS NOT 0 FROM (SELECT ({default}) AS {name})");
        conn.query_row(&test, [], |row| row.get(0))
    };
    // Any other mistake in the definition is reported when the statement runs.
    !has_words(definition, &["DEFAULT"]) || probe().unwrap_or(true)
}

impl Table {
    /// The columns that a constraint holds to the one form of their type.
    pub fn regular_columns(&self) -> Vec<(&Column, Type)> {
        if !self.sql.contains("CONSTRAINT valid_") {
            return Vec::new();
        }
        let tokens = tokenize(&self.sql);
        let definitions = TableSyntax::parse(&tokens).map(|it| it.columns).unwrap_or_default();
        let columns = self.columns.iter().zip(definitions);
        columns.filter_map(|(column, definition)| Some((column, held_form(definition)?))).collect()
    }

    /// For each of the [`regular_columns`](Self::regular_columns), its constraint on a trigger's
    /// `NEW` row.
    pub fn regular_checks(&self) -> Vec<(&Column, String)> {
        let check = |(column, kind): (&Column, _)| {
            Some(entry(kind)?.2.replace('#', &format!("NEW.{}", quote(&column.name))))
        };
        self.regular_columns().into_iter().filter_map(|it| Some((it.0, check(it)?))).collect()
    }

    /// For each column that may hold values that are not of its type, the condition that finds them.
    pub fn irregular_conditions(&self) -> Vec<(&Column, String)> {
        let regular = self.regular_columns();
        let open = self.columns.iter().filter(|it| !regular.iter().any(|held| held.0.id == it.id));
        let condition = |column: &Column| {
            let kind = Type::called(&TypeName::parse(&column.declared_type).name)?;
            let check = match entry(kind) {
                Some(entry) => entry.2,
                None if kind.is_integer() => "typeof(#) IN ('integer', 'null')",
                None if kind.is_number() => "typeof(#) IN ('integer', 'real', 'null')",
                None if kind.is_json() => "json_valid(#, 9)",
                None => return None,
            };
            Some(format!("NOT ({})", check.replace('#', &quote(&column.name))))
        };
        open.filter_map(|column| Some((column, condition(column)?))).collect()
    }
}
