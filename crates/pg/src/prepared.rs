//! A statement that is parsed, translated and described, ready to run many times.

use std::sync::Arc;

use meshrow_api::{Statement, Value};
use meshrow_schema::lexer::{Token, outermost, quote, starts_with};
use meshrow_store::{Description, Touch};

use crate::error::{Error, Result, fail, state};
use crate::parameter::Parameter;
use crate::schema::Schema;
use crate::settings::{Dialect, Reading};
use crate::sql::{self, Command, CursorCommand, Typer};
use crate::translate::{Assigned, Stop, check_plan, translate};
use crate::types::{Field, Type, in_sqlite};

const EXPLAIN: [&str; 3] = ["EXPLAIN", "QUERY", "PLAN"];

pub(crate) struct Prepared {
    pub command: Command,
    /// In SQLite's words.
    pub sql: String,
    /// It was read as PostgreSQL's dialect.
    pub is_translated: bool,
    /// Why this DDL cannot run. That counts only once the node is known to have the agreed schema.
    pub refusal: Option<Error>,
    /// This DDL says `CONCURRENTLY`, and so may be in no transaction.
    pub stands_alone: bool,
    /// That of a cursor which it declares.
    pub query: Option<Box<Self>>,
    pub parameters: Vec<Parameter>,
    /// How many of them the statement uses. A client may declare more.
    pub bound: usize,
    /// It takes the transaction's time after those.
    pub takes_time: bool,
    pub fields: Arc<[Field]>,
    /// Expressions that a query of the catalog computes first.
    pub references: Vec<String>,
    pub assigned: Vec<Assigned>,
    /// Its text, if the values of its parameters decide whether a constant in it fails.
    pub doubtful: Option<String>,
    /// The tables that it may read.
    pub reads: Vec<String>,
    /// The views that it may read.
    pub views: Vec<String>,
    /// The table that it writes.
    pub writes: Option<String>,
    /// The tables whose rows its locking clauses take.
    pub locked: Vec<String>,
    pub touch: Touch,
    /// It may store values that depend on stored rows.
    pub computes: bool,
    /// It may store values from other rows than those that it writes.
    pub copies: bool,
    /// It says `FOR UPDATE` or the like, perhaps in a subquery.
    pub locking: bool,
    /// How many rows it may lock without changing them.
    pub locks_rows: u64,
    /// It says `OR ROLLBACK`, so its failure takes earlier statements with it.
    pub rolls_back: bool,
    /// The [`Schema::id`] and the settings that all this holds for.
    pub schema: u64,
    pub reading: Arc<Reading>,
    /// That schema, for whichever connection runs it to compare with its own.
    pub made_for: Arc<meshrow_store::Schema>,
}

impl Prepared {
    pub fn reads_more_than_it_writes(&self) -> bool {
        self.reads.iter().any(|table| Some(table) != self.writes.as_ref())
    }
}

/// One statement, and what its meaning depends on.
#[derive(Clone, Copy)]
pub(crate) struct Request<'a> {
    pub source: &'a str,
    /// One statement of `source`.
    pub tokens: &'a [Token<'a>],
    /// The parameters' types as the client gave them.
    pub declared: &'a [u32],
    pub schema: &'a Schema,
    pub reading: &'a Arc<Reading>,
}

impl Prepared {
    pub fn new(command: Command, request: Request) -> Result<Self> {
        let Request { source, tokens, declared, schema, reading } = request;
        sql::check_size(tokens)?;
        sql::check_waiting(tokens)?;
        let mut prepared = Self {
            command,
            sql: String::new(),
            is_translated: false,
            refusal: None,
            stands_alone: false,
            query: None,
            parameters: Vec::new(),
            bound: 0,
            takes_time: false,
            fields: Arc::default(),
            references: Vec::new(),
            assigned: Vec::new(),
            doubtful: None,
            reads: Vec::new(),
            views: Vec::new(),
            writes: None,
            locked: Vec::new(),
            touch: Touch::Nothing,
            computes: false,
            copies: false,
            locking: false,
            locks_rows: 0,
            rolls_back: false,
            schema: schema.id,
            reading: reading.clone(),
            made_for: schema.stored.clone(),
        };
        match &prepared.command {
            Command::Read { .. } | Command::Write(_) => {
                prepared.read_or_write(request)?;
                let has = |words: &[&str]| tokens.iter().any(|token| token.is_any(words));
                prepared.computes = prepared.command != Command::Write("DELETE")
                    && has(&["SELECT", "WITH", "IN", "UPDATE", "REPLACE"]);
                prepared.copies = copies(tokens);
                prepared.locking = sql::locking_clauses(tokens).next().is_some();
                prepared.locks_rows = rows_of_conditional_upsert(tokens).unwrap_or(0);
                prepared.rolls_back = has(&["ROLLBACK"]);
                prepared.find_tables(request)?;
            }
            // Only PostgreSQL has this catalog, so the session's dialect does not count.
            Command::Catalog => {
                let source = &source[tokens[0].offset..tokens[tokens.len() - 1].end()];
                let tokens = &sql::tokenize(source, Dialect::Postgres);
                prepared.translate(Request { source, tokens, ..request })?;
                prepared.locking = sql::locking_clauses(tokens).next().is_some();
            }
            Command::Cursor(it) if let CursorCommand::Declare { query, start, .. } = &**it => {
                let tokens = &tokens[*start..];
                let query = Self::new((**query).clone(), Request { tokens, ..request })?;
                (prepared.parameters, prepared.bound) = (query.parameters.clone(), query.bound);
                prepared.doubtful.clone_from(&query.doubtful);
                prepared.query = Some(Box::new(query));
            }
            Command::Ddl(_) if !declared.is_empty() => {
                fail!(NOT_SUPPORTED, "a schema change takes no parameters")
            }
            // A stored view is in SQLite's words, which have no locking clause.
            Command::Ddl(_) if sql::locking_clauses(tokens).next().is_some() => {
                fail!(
                    NOT_SUPPORTED,
                    "a view or other DDL cannot lock rows: put FOR UPDATE or FOR SHARE in the query that reads it"
                )
            }
            Command::Ddl(_) => {
                prepared.sql = sql::plain(source, tokens);
                if reading.dialect == Dialect::Postgres {
                    prepared.stands_alone = tokens.get(2).is_some_and(|it| it.is("CONCURRENTLY"));
                    match sql::checked_ddl(request) {
                        Ok(sql) => prepared.sql = sql,
                        Err(error) => prepared.refusal = Some(error),
                    }
                }
            }
            other => {
                let field = |name: &str| Field { name: name.to_owned(), kind: Some(Type::Text) };
                prepared.fields = other.column().map(field).into_iter().collect();
                prepared.set_parameters(declared, &vec![Some(Type::Text); other.parameter_count()]);
            }
        }
        if !reading.sees_public && !prepared.is_translated {
            sql::check_qualified(&prepared.command, tokens, &schema.catalog)?;
        }
        Ok(prepared)
    }

    /// A `FETCH` has the columns of whichever cursor has that name at the time.
    pub fn holds_for(&self, schema: u64, reading: &Reading) -> bool {
        self.schema == schema && *self.reading == *reading && self.command.fetches_from().is_none()
    }

    /// Call it for a [doubtful](Self::doubtful) one, before it runs with these values.
    pub fn check_values(&self, text: &str, values: &[Value], schema: &Schema) -> Result<()> {
        let tokens = sql::tokenize(text, Dialect::Postgres);
        Ok(check_plan((text, &tokens), (&self.parameters, values), schema, &self.reading)?)
    }

    /// The tables that it names may be too many. SQLite is asked where that would send it elsewhere, or lock them.
    fn find_tables(&mut self, Request { tokens, schema, .. }: Request) -> Result<()> {
        let (routing, (tables, views)) = (schema.stored.routing(), schema.catalog.named_in(tokens));
        // In SQLite's dialect nothing tells which of its tables a locking clause is about.
        let locks_all = self.locking && !self.is_translated;
        self.views = views.iter().map(|view| view.name.clone()).collect();
        self.reads = match locks_all || tables.iter().any(|it| it.is_linearizable()) {
            true => routing.footprint(&self.sql)?.tables.clone(),
            false => tables.iter().map(|table| table.name.clone()).collect(),
        };
        for name in if locks_all { self.reads.clone() } else { std::mem::take(&mut self.locked) } {
            match schema.catalog.table(&name) {
                Some(_) => self.locked.push(name),
                None => {
                    let view = routing.footprint(&format!("SELECT * FROM {}", quote(&name)))?;
                    self.locked.extend_from_slice(&view.tables);
                }
            }
        }
        self.touch = routing.touch_of(&self.reads, &self.locked, self.writes.as_ref());
        Ok(())
    }

    fn read_or_write(&mut self, request: Request) -> Result<()> {
        let Request { source, tokens, schema, reading, .. } = request;
        if reading.dialect == Dialect::Postgres {
            return self.translate(request).map_err(|stop| match stop {
                Stop::Refused(error) if error.state != state::NOT_SUPPORTED => error,
                _ if schema.describe(&sql::plain(source, tokens)).is_err() => stop.into(),
                _ => Error::from(stop).naming_other_dialect(),
            });
        }
        let statement = Statement::new(sql::plain(source, tokens), []);
        self.sql = schema.stored.convert(&statement)?.into_owned().sql;
        let description = schema.describe(&self.sql)?;
        self.infer_types(&description, request);
        self.writes = description.written;
        Ok(())
    }

    fn translate(&mut self, request: Request) -> Result<(), Stop> {
        let Request { source, tokens, declared, schema, reading } = request;
        let explains = starts_with(tokens, &EXPLAIN) && tokens.len() > EXPLAIN.len();
        let statement = if explains { &tokens[EXPLAIN.len()..] } else { tokens };
        sql::check_verb(&statement[0]).map_err(Stop::NotPostgres)?;
        sql::check_words(statement).map_err(Stop::NotPostgres)?;
        let in_catalog = self.command == Command::Catalog;
        let translation = translate(source, statement, declared, schema, reading, in_catalog)?;
        if translation.is_in_doubt && translation.parameters.is_empty() {
            check_plan((source, statement), (&[], &[]), schema, reading)?;
        } else if translation.is_in_doubt {
            let end = statement[statement.len() - 1].end();
            self.doubtful = Some(source[statement[0].offset..end].to_owned());
        }
        (self.is_translated, self.takes_time) = (true, translation.takes_time);
        if translation.has_wildcard {
            self.made_for = schema.spelt_out.clone();
        }
        self.bound = translation.parameters.len();
        (self.parameters, self.references) = (translation.parameters, translation.references);
        self.assigned = translation.assigned;
        let unused = declared.iter().skip(self.bound);
        self.parameters.extend(unused.map(|&oid| Parameter::in_postgres(oid)));
        if explains {
            self.sql = format!("{} {}", EXPLAIN.join(" "), translation.sql);
            let columns = schema.describe(&self.sql).map_err(Stop::Refused)?.columns;
            self.fields = columns.into_iter().map(|(name, _)| Field { name, kind: None }).collect();
        } else {
            (self.sql, self.writes) = (translation.sql, translation.writes);
            (self.fields, self.locked) = (translation.fields.into(), translation.locked);
        }
        Ok(())
    }

    fn infer_types(&mut self, description: &Description, request: Request) {
        let Request { tokens, declared, schema, .. } = request;
        let mut typer = Typer::new(tokens, description, &schema.catalog, declared);
        self.set_parameters(declared, typer.parameters());
        self.fields = typer.fields().into();
    }

    fn set_parameters(&mut self, declared: &[u32], inferred: &[Option<Type>]) {
        let parameter = |at: usize| match (declared.get(at), inferred.get(at)) {
            (Some(&oid), _) if in_sqlite(oid).is_some() => Parameter::Declared(oid),
            (_, Some(Some(kind))) => Parameter::Inferred(*kind),
            _ => Parameter::Unknown,
        };
        self.parameters = (0..declared.len().max(inferred.len())).map(parameter).collect();
        self.bound = inferred.len();
    }
}

/// Whether this is an `INSERT` with a query, or an `UPDATE` with a `FROM` or a subquery in its `SET`.
fn copies(tokens: &[Token]) -> bool {
    let Some((at, word)) = outermost(tokens).find(|(_, it)| it.is_any(&["INTO", "SET"])) else {
        return false;
    };
    let rest = &tokens[at..];
    let end = outermost(rest).find(|(_, it)| it.is("WHERE") && word.is("SET"));
    let values = &rest[..end.map_or(rest.len(), |(at, _)| at)];
    values.iter().any(|token| token.is("SELECT"))
        || outermost(values).any(|(at, it)| it.is("FROM") && !values[at - 1].is("DISTINCT"))
}

/// The most rows that an `INSERT … DO UPDATE … WHERE` offers. `None` for any other statement.
fn rows_of_conditional_upsert(tokens: &[Token]) -> Option<u64> {
    let (end, _) =
        outermost(tokens).find(|(at, _)| starts_with(&tokens[*at..], &["DO", "UPDATE"]))?;
    outermost(&tokens[end..]).find(|(_, token)| token.is("WHERE"))?;
    let count = |words: &[&str]| outermost(&tokens[..end]).filter(|it| it.1.is_any(words)).count();
    let is_list = count(&["VALUES", "SELECT"]) == 1 && count(&["SELECT", "WITH"]) == 0;
    Some(if is_list { 1 + count(&[","]) as u64 } else { u64::MAX })
}
