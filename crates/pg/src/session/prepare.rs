//! Prepares statements, and remembers the recent ones.

use std::collections::HashMap;
use std::sync::Arc;

use meshrow_api::Value;
use meshrow_schema::lexer::{self, Token};

use super::{Session, tokens_of, unhurried};
use crate::error::{Error, Result, fail};
use crate::parameter::Parameter;
use crate::prepared::{Prepared, Request};
use crate::rows::Layout;
use crate::schema::{QUICK_SQL_BYTES, Schema};
use crate::sql::{Command, Lifted, lift_constants};

/// Drivers that use no named statements send the same texts again and again.
const RECENT_TEXTS: usize = 64;

/// A statement's text, and the types that the client gave its parameters.
#[derive(PartialEq, Eq, Hash)]
pub(super) struct Source {
    pub text: String,
    /// `None` if it gave none, since [empty lists are slow to compare](super::names::Names).
    types: Option<Vec<u32>>,
}

impl Source {
    pub fn new(text: String, types: Vec<u32>) -> Arc<Self> {
        Arc::new(Self { text, types: Some(types).filter(|types| !types.is_empty()) })
    }
}

pub(super) type Recent = HashMap<Arc<Source>, Arc<Prepared>>;

impl Session {
    pub(super) fn prepare(
        &mut self,
        source: &Arc<Source>,
        schema: &Schema,
    ) -> Result<Arc<Prepared>> {
        let reading = &self.settings.reading;
        if let Some(known) = self.recent.get(source).filter(|it| it.holds_for(schema.id, reading)) {
            return Ok(known.clone());
        }
        let (text, types) = (&source.text, source.types.as_deref().unwrap_or_default());
        let prepared = Arc::new(unhurried(text, || {
            let tokens = tokens_of(text, reading.dialect)?;
            let mut statements = lexer::statements(&tokens);
            let tokens = statements.next().unwrap_or_default();
            if statements.next().is_some() {
                fail!(SYNTAX, "cannot insert multiple commands into a prepared statement");
            }
            let command = Command::parse(tokens, &schema.catalog)?;
            self.check_not_failed(&command)?;
            self.prepare_anew(
                command,
                Request { source: text, tokens, declared: types, schema, reading },
            )
        })?);
        if self.recent.len() >= RECENT_TEXTS {
            self.recent.clear();
        }
        if text.len().max(prepared.sql.len() / 8) <= QUICK_SQL_BYTES {
            self.recent.insert(source.clone(), prepared.clone());
        }
        Ok(prepared)
    }

    /// One statement of a simple query, with the values for any constants that became parameters.
    pub(super) fn prepare_simple(
        &mut self,
        command: Command,
        (source, tokens): (&str, &[Token]),
        schema: &Schema,
    ) -> Result<(Arc<Prepared>, Vec<Value>)> {
        let is_short = tokens[tokens.len() - 1].end() - tokens[0].offset <= QUICK_SQL_BYTES;
        // After a failure, the statement as it was written gives the right complaint.
        if is_short
            && matches!(command, Command::Read { .. } | Command::Write(_))
            && let Some(lifted) = lift_constants(source, tokens)
            && let Ok(shared) = self.prepare_lifted(lifted, schema)
        {
            return Ok(shared);
        }
        let request =
            Request { source, tokens, declared: &[], schema, reading: &self.settings.reading };
        Ok((Arc::new(unhurried(source, || self.prepare_anew(command, request))?), Vec::new()))
    }

    /// The connection that runs a statement enforces the grants. But a client may also just ask for
    /// its columns.
    fn prepare_anew(&self, command: Command, request: Request) -> Result<Prepared> {
        let mut prepared = self.within_grants(command, request)?;
        let runs = prepared.query.as_deref().unwrap_or(&prepared);
        if matches!(runs.command, Command::Read { .. } | Command::Write(_)) {
            self.caller.check_statement(&request.schema.stored, &runs.sql)?;
        }
        if let Some(fields) = prepared.command.fetches_from().and_then(|it| self.cursor_fields(it))
        {
            prepared.fields = fields.into();
        }
        Ok(prepared)
    }

    /// The translator's errors tell of the tables that it reads. So a limited token's statement must
    /// first pass on the part of the schema that the token may see.
    fn within_grants(&self, command: Command, request: Request) -> Result<Prepared> {
        let Request { schema, tokens, .. } = request;
        let Some(visible) = self.visible_part(schema)? else {
            return Prepared::new(command, request);
        };
        let denial = || {
            let named = schema.catalog.named_in(tokens).0;
            named.iter().find_map(|table| self.caller.check_read(&table.name).err())
        };
        match Prepared::new(command.clone(), Request { schema: &visible, ..request }) {
            Err(error) if error.state != "42P01" => Err(error),
            // A hidden table may also have the name of a built-in one.
            outcome => outcome
                .and_then(|_| Prepared::new(command, request))
                .map_err(|error| denial().map_or(error, Error::from)),
        }
    }

    fn prepare_lifted(
        &mut self,
        lifted: Lifted,
        schema: &Schema,
    ) -> Result<(Arc<Prepared>, Vec<Value>)> {
        let source = Source::new(lifted.text, lifted.types);
        let prepared = self.prepare(&source, schema)?;
        let value = |(text, &parameter): (&std::borrow::Cow<str>, &Parameter)| {
            // SQLite takes a string as it is, wherever it stands.
            let is_guess = matches!(parameter, Parameter::Inferred(_));
            let parameter = if is_guess { Parameter::Unknown } else { parameter };
            parameter.decode(text.as_bytes(), false, false, &prepared.reading.zone)
        };
        let values = lifted.values.iter().zip(&prepared.parameters).map(value);
        let values = values.collect::<Result<Vec<_>>>()?;
        if let Some(text) = &prepared.doubtful {
            prepared.check_values(text, &values, schema)?;
        }
        // As a constant, such a value fails the statement even if that finds no row.
        if !prepared.assigned.iter().all(|it| it.fits(&prepared.parameters, &values)) {
            fail!(BAD_TEXT, "a value does not fit its column");
        }
        Ok((prepared, values))
    }
}

impl Layout {
    /// For a result in text, whose types the client learns with its rows.
    pub(super) fn of(prepared: &Prepared) -> Self {
        Self {
            expected: Some(prepared.fields.clone()),
            is_exact: prepared.is_translated,
            zone: prepared.reading.zone.clone(),
            ..Self::default()
        }
    }
}
