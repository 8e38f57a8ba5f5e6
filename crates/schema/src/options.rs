//! A table's options: `WITH (…)`, and a column that `REFERENCES meshrow_leases`.
//!
//! SQLite has no place for them. So each is stored as a named `CHECK` that always holds. Every SQLite
//! and every dump keeps that, and a renamed column is followed.

use std::ops::Range;

use crate::error::refuse;
use crate::leases::LEASES;
use crate::lexer::{Kind, closing, items, outermost, render, starts_with, tokenize};
use crate::syntax::{TableSyntax, Tokens};
use crate::{Catalog, Change, Check, Column, Error, Table, quote};

const LEASE: &str = "meshrow_lease";
const EXPIRES: &str = "meshrow_expires";
const LINEARIZABLE: &str = "meshrow_linearizable";
const ALL: [&str; 3] = [LEASE, EXPIRES, LINEARIZABLE];

impl Table {
    /// The column that names the lease with which each row ends.
    pub fn lease_column(&self) -> Option<&Column> {
        self.option(LEASE)?
    }

    /// The column with the time at which each row expires.
    pub fn deadline_column(&self) -> Option<&Column> {
        self.option(EXPIRES)?
    }

    pub fn is_linearizable(&self) -> bool {
        self.option(LINEARIZABLE).is_some()
    }

    /// Whether it has this option, and which column that names.
    fn option(&self, name: &str) -> Option<Option<&Column>> {
        let has_name = |it: &[u8]| it.eq_ignore_ascii_case(name.as_bytes());
        self.sql.as_bytes().windows(name.len()).find(|it| has_name(it))?;
        let mut checks = self.named_checks().into_iter();
        let check = checks.find(|it| it.name == name && is_mark(it))?;
        Some(check.columns.first().copied())
    }
}

impl Change {
    /// Whether it makes a table with options, which nodes obey from the fleet's format 6 on.
    pub fn uses_options(&self) -> bool {
        self.statements().any(|sql| {
            let tokens = tokenize(sql);
            has_mark(&tokens) || tokens.get(2).is_some_and(|it| it.is(LEASES))
        })
    }

    /// Whether it makes a linearizable table, or alters or drops one of those in the `catalog` before it.
    pub fn concerns_claims(&self, catalog: &Catalog) -> bool {
        self.altered_tables().filter_map(|it| catalog.table(it)).any(Table::is_linearizable)
            || self.statements().any(|sql| says_linearizable(&tokenize(sql)))
    }
}

/// Whether a check that has an option's name has its form too.
fn is_mark(check: &Check) -> bool {
    let has_form = match tokenize(&check.expression)[..] {
        [one] => check.name == LINEARIZABLE && one.kind == Kind::Number,
        [a, equals, b] => equals.is("=") && a.text == b.text && check.columns.len() == 1,
        _ => false,
    };
    has_form && check.owner.is_none() && (check.name == LINEARIZABLE) == check.columns.is_empty()
}

fn has_mark(tokens: Tokens) -> bool {
    let is_option = |name: String| ALL.iter().any(|it| it.eq_ignore_ascii_case(&name));
    tokens.windows(2).any(|pair| pair[0].is("CONSTRAINT") && is_option(pair[1].unquoted()))
}

/// Whether a `CREATE TABLE` statement in its stored form makes a linearizable table.
pub(crate) fn says_linearizable(tokens: Tokens) -> bool {
    let is_named = |name: String| name.eq_ignore_ascii_case(LINEARIZABLE);
    tokens.windows(2).any(|pair| pair[0].is("CONSTRAINT") && is_named(pair[1].unquoted()))
}

/// Refuses a column that is added with an option's name on a constraint.
pub(crate) fn check_added(definition: Tokens) -> Result<(), Error> {
    if has_mark(definition) {
        refuse!("a table gets its options when it is created");
    }
    Ok(())
}

/// A `CREATE TABLE` statement with its options in their stored form, if it has any that are not.
pub(crate) fn stored(statement: Tokens) -> Result<Option<String>, Error> {
    let Some(table) = TableSyntax::parse(statement) else { return Ok(None) };
    let (mut definitions, mut marks) = (Vec::new(), Vec::new());
    let column = |name: String| match table.column(&name) {
        Some(definition) => Ok(format!("{0} = {0}", quote(&definition[0].unquoted()))),
        None => Err(Error::refused(format!("no such column: {name}"))),
    };
    if table.definitions().any(<[_]>::is_empty) {
        return Ok(None);
    }
    for definition in table.definitions() {
        let Some((name, clause)) = lease_clause(definition)? else {
            definitions.push(render(definition));
            continue;
        };
        marks.push((LEASE, column(name)?));
        let rest = [&definition[..clause.start], &definition[clause.end..]].map(render).join(" ");
        definitions.extend(Some(rest.trim().to_owned()).filter(|it| !it.is_empty()));
    }
    let (list, others) = split_list(table.options);
    for option in list.map(items).unwrap_or_default() {
        let (name, value) = match option {
            [name, equals, value] if equals.is("=") => (name.unquoted(), value),
            _ => refuse!("write each option as name = 'value', not as {:.80}", render(option)),
        };
        match name.to_ascii_lowercase().as_str() {
            "ttl_expiration_expression" => match tokenize(&value.unquoted())[..] {
                [only] if only.is_name() => marks.push((EXPIRES, column(only.unquoted())?)),
                _ => refuse!("ttl_expiration_expression must be the name of a column"),
            },
            "consistency" => match value.unquoted().to_ascii_lowercase().as_str() {
                "linearizable" => marks.push((LINEARIZABLE, "1".into())),
                _ => refuse!("consistency must be 'linearizable'. Leave it out for a plain table"),
            },
            _ => refuse!(
                "there is no table option {name:.80}. There are consistency and ttl_expiration_expression"
            ),
        }
    }
    if marks.is_empty() {
        return Ok(None);
    }
    let marks = marks.iter().map(|(name, check)| format!("CONSTRAINT {name} CHECK ({check})"));
    definitions.extend(marks);
    let sql = format!("{} ({}) {others}", render(table.head), definitions.join(", "));
    Ok(Some(sql.trim_end().to_owned()))
}

/// Refuses a table that has an option twice, or a check that only has an option's name.
pub(crate) fn check_stored(table: &Table) -> Result<(), Error> {
    let checks = table.named_checks();
    for name in ALL {
        let mut named = checks.iter().filter(|it| it.name == name);
        let Some(check) = named.next() else { continue };
        if !is_mark(check) {
            refuse!("the constraint name {name} is reserved. Choose another");
        } else if named.next().is_some() {
            refuse!("a table can have each option, and a lease, only once");
        }
    }
    if table.is_linearizable() && table.lease_column().is_some() {
        refuse!("a linearizable table cannot have a lease, which one node ends by itself");
    }
    Ok(())
}

/// Splits what follows a table's definitions into the inside of `WITH (…)`, and SQLite's own options.
fn split_list<'t>(options: Tokens<'t>) -> (Option<Tokens<'t>>, String) {
    let start = (0..options.len()).find(|at| starts_with(&options[*at..], &["WITH", "("]));
    let Some((start, close)) = start.and_then(|at| Some((at, closing(options, at + 1)?))) else {
        return (None, render(options));
    };
    let others = items(&options[..start]).into_iter().chain(items(&options[close + 1..]));
    let others = Vec::from_iter(others.filter(|it| !it.is_empty()).map(render));
    (Some(&options[start + 2..close]), others.join(", "))
}

/// The column that this definition makes a lease, and the tokens that say so.
fn lease_clause(definition: Tokens) -> Result<Option<(String, Range<usize>)>, Error> {
    let names_leases = |at: &usize| {
        definition.get(at + 1).is_some_and(|it| it.unquoted().eq_ignore_ascii_case(LEASES))
    };
    let word = outermost(definition).find(|(at, it)| it.is("REFERENCES") && names_leases(at));
    let Some((at, _)) = word else { return Ok(None) };
    let mut end = at + 2;
    if let [open, id, close, ..] = &definition[end..]
        && open.is("(")
        && id.unquoted().eq_ignore_ascii_case("id")
        && close.is(")")
    {
        end += 3;
    }
    let cascades = starts_with(&definition[end..], &["ON", "DELETE", "CASCADE"]);
    if !cascades || definition.get(end + 3).is_some_and(|it| it.is_any(&["ON", "MATCH"])) {
        refuse!("rows end with their lease, so write REFERENCES {LEASES} ON DELETE CASCADE");
    }
    let (column, start) = match &definition[..at] {
        [.., foreign, key, open, column, close]
            if foreign.is("FOREIGN") && key.is("KEY") && open.is("(") && close.is(")") =>
        {
            (column, at - 5)
        }
        [column, ..] if !column.is_any(&["CONSTRAINT", "FOREIGN"]) => (column, at),
        _ => refuse!("a lease is one column"),
    };
    let named = start.checked_sub(2).filter(|at| definition[*at].is("CONSTRAINT"));
    Ok(Some((column.unquoted(), named.unwrap_or(start)..end + 3)))
}
