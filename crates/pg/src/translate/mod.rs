//! Turns a read or a write in PostgreSQL's dialect into one in SQLite's that gives the same answer.
//!
//! Every name is resolved and every expression is given a type, as PostgreSQL would do it. Only the
//! constructs listed in `docs/reference/postgres-sql.md` are translated, and any other is refused.

mod aggregates;
mod arrays;
mod captures;
mod casts;
mod clauses;
mod comparisons;
mod definitions;
mod described;
mod documents;
mod expressions;
mod folding;
mod functions;
mod grouping;
mod lateral;
mod locks;
mod mends;
mod operators;
mod padding;
mod parser;
mod planning;
mod queries;
mod rarer;
mod scope;
mod sets;
pub(crate) mod sources;
mod spellings;
mod stored;
mod system;
mod targets;
mod term;
mod untyped;
mod upserts;
mod views;
mod writes;

use meshrow_schema::lexer::Token;
use meshrow_store::budget::{self, Reservation};
use sqlparser::ast::{Ident, ObjectName, Statement};

use self::arrays::ArrayUses;
pub(crate) use self::definitions::{Definitions, NewDefault, STORED_NOW};
pub(crate) use self::described::{Described, MODIFIER_OFFSET};
use self::folding::Folding;
use self::planning::Planning;
use self::scope::{Scope, WithQuery};
use self::stored::{Audit, ViewKinds};
pub(crate) use self::stored::{difference_in_query, view_reading};
pub(crate) use self::targets::{Assigned, index_trial};
use self::term::{Kind, Term};
pub(crate) use self::views::{needs_translation, query_of};
pub(crate) use self::{
    parser::{check_syntax, string_value},
    sources::{column_type, is_opaque, needs_mark},
};
use crate::error::{Error, state};
use crate::names;
use crate::parameter::Parameter;
use crate::schema::Schema;
use crate::settings::Reading;
use crate::sql::{not_on_path, parameter_number};
use crate::types::{Field, Type};

/// As in SQLite.
const MAX_COLUMNS: usize = 2000;
/// Some constructs repeat their operands, so a short statement could stand for a huge one.
const MAX_WORK_BYTES: usize = 96 << 20;
/// Past this much, a translation must fit the node's memory budget too.
const FREE_WORK_BYTES: usize = 256 << 10;
/// How often one step may repeat an operand before it is charged for that.
const COPIES: usize = 6;

pub(crate) struct Translation {
    pub sql: String,
    /// One for each number up to the highest that the statement uses.
    pub parameters: Vec<Parameter>,
    pub fields: Vec<Field>,
    pub writes: Option<String>,
    /// The tables and views whose rows its locking clauses take.
    pub locked: Vec<String>,
    /// It takes the transaction's time as one more parameter.
    pub takes_time: bool,
    /// A `*` has become a list of columns.
    pub has_wildcard: bool,
    /// Its constants such as `'t'::regclass`, which must name something even if no row needs them.
    pub references: Vec<String>,
    pub assigned: Vec<Assigned>,
    /// It has a failing constant, and must pass [`check_plan`] before it runs.
    pub is_in_doubt: bool,
}

/// Why there is no translation.
pub(crate) enum Stop {
    /// The statement is outside the list, or has a bad value.
    Refused(Error),
    /// PostgreSQL would reject it with this error.
    NotPostgres(Error),
}

type Result<T> = std::result::Result<T, Stop>;

impl From<meshrow_values::Error> for Stop {
    fn from(error: meshrow_values::Error) -> Self {
        Self::Refused(error.into())
    }
}

impl From<Stop> for Error {
    fn from(stop: Stop) -> Self {
        let (Stop::Refused(error) | Stop::NotPostgres(error)) = stop;
        error
    }
}

fn unsupported<T>(what: impl std::fmt::Display) -> Result<T> {
    Err(Stop::Refused(Error::unsupported(what)))
}

fn rejected<T>(state: &'static str, message: impl ToString) -> Result<T> {
    Err(Stop::NotPostgres(Error::new(state, message)))
}

fn too_large<T>(message: impl ToString) -> Result<T> {
    Err(Stop::Refused(Error::new(state::TOO_LARGE, message)))
}

/// Refuses the first clause that is present.
fn refuse_any(clauses: &[(bool, &str)]) -> Result<()> {
    clauses.iter().find(|(present, _)| *present).map_or(Ok(()), |(_, name)| unsupported(name))
}

struct Translator<'a> {
    schema: &'a Schema,
    /// The settings under which names and constants are read. A view has its own.
    reading: &'a Reading,
    /// Those under which values are computed, in a view too.
    session: &'a Reading,
    /// It has converted a value in the session's time zone.
    heeds_zone: bool,
    parameters: Vec<Parameter>,
    /// The OIDs that the client gave them.
    declared: &'a [u32],
    /// The names in view, the innermost last.
    scopes: Vec<Scope>,
    with_queries: Vec<WithQuery>,
    /// The rows of a long `INSERT` after its first, which are parsed one at a time.
    more_rows: Vec<&'a [Token<'a>]>,
    source: &'a str,
    writes: Option<String>,
    /// The tables and views that it has read so far.
    sources: Vec<&'a str>,
    /// The name of each item of a `FROM` so far, and which of those are within it.
    items: Vec<(String, std::ops::Range<usize>)>,
    locked: Vec<String>,
    takes_time: bool,
    has_wildcard: bool,
    references: Vec<String>,
    assigned: Vec<Assigned>,
    /// The name of the column of the last subquery that was used as a value.
    subquery_label: String,
    array_uses: ArrayUses,
    /// It is reading a condition that picks stored rows, which an index may serve.
    is_filter: bool,
    /// The statement will run on the [catalog](crate::catalog), and not on the node's tables.
    in_catalog: bool,
    /// It is reading SQL of the schema.
    is_stored: bool,
    /// Present if SQLite will run that as it is written.
    audit: Option<Audit>,
    view_kinds: ViewKinds,
    counts: Counts,
    folding: Folding,
    /// Present in the second translation of a statement that is in doubt.
    planning: Option<Planning>,
    /// For the copies that the next step makes of the latest long text.
    room: Reservation,
}

/// How many of each there have been so far.
#[derive(Clone, Copy, Default)]
struct Counts {
    aliases: usize,
    aggregates: usize,
    random_values: usize,
    queries: usize,
    /// Columns, parameters, aggregates, windows and the time.
    variables: usize,
    /// Casts that fail for some values, divisions by what may be zero, and negative lengths.
    risks: usize,
    /// Lengths for `substr` that may be negative.
    lengths: usize,
    bytes: usize,
}

/// `tokens` are one statement of `source`.
pub(crate) fn translate(
    source: &str,
    tokens: &[Token],
    declared: &[u32],
    schema: &Schema,
    reading: &Reading,
    in_catalog: bool,
) -> Result<Translation> {
    let count = tokens.iter().filter_map(parameter_number).max().unwrap_or(0);
    let parameter = |at| Parameter::in_postgres(declared.get(at).copied().unwrap_or(0));
    let mut translator = Translator::new(source, schema, reading);
    (translator.in_catalog, translator.declared) = (in_catalog, declared);
    translator.parameters = (0..count).map(parameter).collect();
    translator.folding.may_decide = count > 0 || !schema.catalog.named_in(tokens).1.is_empty();
    let (sql, fields) = parser::with_statement(source, tokens, |statement, more_rows| {
        translator.more_rows = more_rows;
        translator.statement(statement)
    })?;
    translator.array_uses.settle(&mut translator.parameters)?;
    let Translator {
        parameters,
        writes,
        locked,
        takes_time,
        has_wildcard,
        references,
        assigned,
        folding,
        ..
    } = translator;
    // A simple query's constants become parameters too.
    let adds_parameter = count > 0 && sql.contains(targets::ARITHMETIC);
    let may_fail_in_plan = || {
        let planned = plan((source, tokens), (&parameters, &[]), schema, reading);
        planned.is_ok_and(|it| {
            adds_parameter && it.settled > 0 || !matches!(it.check(schema), Ok(None))
        })
    };
    let is_in_doubt = !in_catalog
        && (folding.check(schema)?.is_some()
            || folding.has_constant_column && sql.contains("pg_") && may_fail_in_plan());
    Ok(Translation {
        sql,
        parameters,
        fields,
        writes,
        locked,
        takes_time,
        has_wildcard,
        references,
        assigned,
        is_in_doubt,
    })
}

/// Fails if PostgreSQL may, as it plans a statement for these values of its parameters.
pub(crate) fn check_plan(
    statement: (&str, &[Token]),
    parameters: (&[Parameter], &[meshrow_api::Value]),
    schema: &Schema,
    reading: &Reading,
) -> Result<()> {
    let refusal = plan(statement, parameters, schema, reading)?.check(schema)?;
    refusal.map_or(Ok(()), |refusal| Err(Stop::Refused(refusal)))
}

/// The constants that planning computes. A parameter that has no value counts as a variable.
fn plan(
    (source, tokens): (&str, &[Token]),
    (parameters, values): (&[Parameter], &[meshrow_api::Value]),
    schema: &Schema,
    reading: &Reading,
) -> Result<Folding> {
    let run = |moves_conditions| -> Result<(Folding, bool)> {
        let mut translator = Translator::new(source, schema, reading);
        (translator.parameters, translator.planning) =
            (parameters.into(), Some(Planning::with(values, moves_conditions)));
        parser::with_statement(source, tokens, |statement, more_rows| {
            translator.more_rows = more_rows;
            translator.statement(statement)
        })?;
        Ok((translator.folding, translator.planning.is_some_and(|it| it.has_one_apart)))
    };
    let (mut folding, has_one_apart) = run(false)?;
    if has_one_apart {
        folding.add_doubts(run(true)?.0);
    }
    Ok(folding)
}

impl<'a> Translator<'a> {
    fn new(source: &'a str, schema: &'a Schema, reading: &'a Reading) -> Self {
        Self {
            schema,
            reading,
            session: reading,
            heeds_zone: false,
            parameters: Vec::new(),
            declared: &[],
            scopes: Vec::new(),
            with_queries: Vec::new(),
            more_rows: Vec::new(),
            source,
            writes: None,
            sources: Vec::new(),
            items: Vec::new(),
            locked: Vec::new(),
            takes_time: false,
            has_wildcard: false,
            references: Vec::new(),
            assigned: Vec::new(),
            subquery_label: String::new(),
            array_uses: ArrayUses::default(),
            is_filter: false,
            in_catalog: false,
            is_stored: false,
            audit: None,
            view_kinds: ViewKinds::default(),
            counts: Counts::default(),
            folding: Folding::default(),
            planning: None,
            room: Reservation::default(),
        }
    }

    /// Refuses a table's name that has no schema, if the session does not look in the only one.
    /// Also refuses one that SQLite could take for an [alias](Self::alias).
    fn check_found(&self, name: &ObjectName) -> Result<()> {
        let own = unqualified(name, "public")?.to_ascii_lowercase();
        let is_alias = |it: &str| it.parse::<usize>().is_ok() || ["k", "w", "rows"].contains(&it);
        if own.strip_prefix('#').is_some_and(is_alias) {
            return unsupported(format_args!("a table named {name}"));
        }
        match name.0.len() == 1 && !self.reading.sees_public {
            true => Err(Stop::Refused(not_on_path(&name.to_string()))),
            false => Ok(()),
        }
    }

    fn statement(&mut self, statement: &Statement) -> Result<(String, Vec<Field>)> {
        match statement {
            Statement::Query(query) => match writes::write_after_with(query) {
                Some(write) => {
                    clauses::check_query(query)?;
                    let with = self.with(query.with.as_ref())?;
                    self.statement(write).map(|(sql, fields)| (with + &sql, fields))
                }
                None => {
                    let mut select = self.query(query)?;
                    let (list, fields) = self.results(std::mem::take(&mut select.columns))?;
                    Ok((select.around(&list), fields))
                }
            },
            Statement::Insert(insert) => self.insert(insert),
            Statement::Update(update) => self.update(update),
            Statement::Delete(delete) => self.delete(delete),
            _ => unsupported("this kind of statement"),
        }
    }

    /// The list of what goes to the client, and its description.
    fn results(&mut self, columns: Vec<scope::Column>) -> Result<(String, Vec<Field>)> {
        let (mut list, mut fields) = (Vec::new(), Vec::new());
        for scope::Column { name, term, .. } in columns {
            let term = self.settle(term)?.into_result();
            let kind = if let Kind::Known(kind) = term.kind { Some(kind) } else { None };
            let Reading { prints_times, prints_intervals, prints_floats, .. } = *self.reading;
            refuse_any(&[
                (term.kind == Kind::Bits, "a bit string"),
                (matches!(term.kind, Kind::Numbered(_)), "a whole row of _pg_expandarray"),
                (kind.is_some_and(Type::is_time) && !prints_times, "a DateStyle other than ISO"),
                (kind == Some(Type::Interval) && !prints_intervals, "this IntervalStyle"),
                (kind.is_some_and(Type::is_float) && !prints_floats, "extra_float_digits below 1"),
            ])?;
            // Its binary format is its OID, and its text is its name. With the zeros, it sorts by its OID.
            let term = match kind.filter(|it| it.is_reference()) {
                Some(kind) => {
                    let name = self.look_up(&term, kind, Type::Text)?.sql;
                    Term::new(format!("(printf('%010d', {}) || ' ' || {name})", term.sql), kind)
                }
                None => term,
            };
            list.push(format!("{} AS {}", term.collated(), meshrow_schema::quote(&name)));
            fields.push(Field { name, kind });
        }
        Ok((list.join(", "), fields))
    }

    /// A name for a table or a subquery, which nothing of the user's can clash with.
    fn alias(&mut self) -> String {
        self.counts.aliases += 1;
        format!("\"#{}\"", self.counts.aliases)
    }

    fn charge(&mut self, bytes: usize) -> Result<()> {
        self.counts.bytes += bytes;
        match self.counts.bytes > MAX_WORK_BYTES {
            true => {
                too_large("the statement is too long to translate: pass its data as parameters")
            }
            false if self.counts.bytes <= FREE_WORK_BYTES => Ok(()),
            false => {
                self.room = Reservation::default();
                let room = budget::check_rest(self.counts.bytes, self.counts.bytes)
                    .and_then(|()| budget::reserve(COPIES * bytes));
                self.room = room.map_err(|error| Stop::Refused(error.into()))?;
                Ok(())
            }
        }
    }
}

/// PostgreSQL folds a name to lower case unless it is quoted.
fn folded(name: &Ident) -> Result<String> {
    match name.quote_style {
        Some('"') if name.value.is_empty() => rejected(state::SYNTAX, "a name cannot be empty"),
        None | Some('"') => Ok(names::fold(&name.value, name.quote_style.is_some())),
        Some(_) => unsupported(format_args!("the string {name} in this place")),
    }
}

/// A name without the one schema that it may be in.
fn unqualified(name: &ObjectName, schema: &str) -> Result<String> {
    let parts: Option<Vec<_>> = name.0.iter().map(|part| part.as_ident()).collect();
    match parts.as_deref() {
        Some([name]) => folded(name),
        Some([qualifier, name]) if folded(qualifier)? == schema => folded(name),
        Some([qualifier, _]) if ["main", "temp"].contains(&&*folded(qualifier)?) => {
            rejected("3F000", format!("schema {qualifier} does not exist"))
        }
        _ => unsupported(format_args!("the qualified name {name}")),
    }
}
