//! The extended query protocol: `Parse`, `Bind`, `Describe`, `Execute` and `Close`.

use std::sync::Arc;

use meshrow_api::Value;
use pgwire::messages::PgWireFrontendMessage as Request;
use pgwire::messages::data::{NoData, ParameterDescription};
use pgwire::messages::extendedquery::{
    Bind, BindComplete, CloseComplete, Execute, Parse, ParseComplete, PortalSuspended,
};

use super::names::Names;
use super::prepare::Source;
use super::{Outcome, Session, unhurried};
use crate::error::{Error, Result, fail, state};
use crate::prepared::Prepared;
use crate::rows::{Layout, is_binary, result_changed};
use crate::sql::Command;
use crate::types::Field;

const MAX_STATEMENTS: usize = 10_000;
const MAX_PORTALS: usize = 100;

#[derive(Default)]
pub(super) struct Extended {
    statements: Names<Statement>,
    portals: Names<Portal>,
    /// The portal of a query that has just been bound, and has not run.
    waiting: Option<String>,
}

struct Statement {
    source: Arc<Source>,
    prepared: Arc<Prepared>,
    /// The client has asked for its types, and relies on them.
    announced: bool,
    /// How one of its portals was last described. A client that stops asking relies on that.
    told: Option<Told>,
}

struct Told {
    fields: Arc<[Field]>,
    /// What the statement's own fields were then. The values may have decided further types.
    planned: Arc<[Field]>,
}

struct Portal {
    /// The message that made it. It loses its parameters once the portal has run.
    bind: Bind,
    source: Arc<Source>,
    prepared: Arc<Prepared>,
    values: Vec<Value>,
    layout: Layout,
    /// Its description goes out with its rows.
    owes_description: bool,
    /// Its place among the cursors of the transaction that was open when it was bound, or 0.
    number: u64,
    /// What is left to send, once it has run.
    outcome: Option<Result<Outcome>>,
}

impl Portal {
    fn statement(&self) -> &str {
        self.bind.statement_name.as_deref().unwrap_or_default()
    }
}

impl Extended {
    /// The statement that a portal came from, unless that has been closed or replaced.
    fn statement_of(&mut self, portal: &Portal) -> Option<&mut Statement> {
        let statement = self.statements.get_mut(portal.statement());
        statement.filter(|statement| Arc::ptr_eq(&statement.source, &portal.source))
    }

    pub fn close_portals(&mut self) {
        self.portals.clear();
    }

    /// Closes the portals that came after a transaction's first `count` cursors.
    pub fn roll_back_to(&mut self, count: u64) {
        self.portals.retain(|portal| portal.number <= count);
    }

    /// Forgets one statement, or all.
    pub fn deallocate(&mut self, name: Option<&str>) -> Result<()> {
        match name {
            None => self.statements.clear(),
            Some(name) => drop(self.statements.remove(name).ok_or_else(|| no_statement(name))?),
        }
        Ok(())
    }

    fn statement(&mut self, name: &str) -> Result<&mut Statement> {
        self.statements.get_mut(name).ok_or_else(|| no_statement(name))
    }
}

fn no_statement(name: &str) -> Error {
    Error::new(state::NO_STATEMENT, format!("prepared statement \"{name}\" does not exist"))
}

fn no_portal(name: &str) -> Error {
    Error::new(state::NO_PORTAL, format!("portal \"{name}\" does not exist"))
}

fn check_formats(formats: &[i16], count: usize, what: &str) -> Result<()> {
    if formats.len() > 1 && formats.len() != count || formats.iter().any(|&it| it != 0 && it != 1) {
        fail!(PROTOCOL_VIOLATION, "the format codes {formats:?} do not fit {count} {what}");
    }
    Ok(())
}

impl Session {
    pub(super) async fn extended_request(&mut self, request: Request) -> Result<()> {
        match request {
            Request::Parse(parse) => self.parse(parse).await,
            Request::Bind(bind) => self.bind(bind).await,
            Request::Describe(it) if it.target_type == b'S' => {
                self.describe_statement(&it.name.unwrap_or_default()).await
            }
            Request::Describe(it) => self.describe_portal(&it.name.unwrap_or_default()).await,
            Request::Execute(execute) => self.execute_portal(execute).await,
            Request::Close(close) => {
                let name = close.name.unwrap_or_default();
                match close.target_type {
                    b'S' => drop(self.extended.statements.remove(&name)),
                    _ if self.extended.portals.remove(&name).is_some() => {}
                    _ => self.close_cursors(Some(&name)),
                }
                self.link.wire.send(CloseComplete::new())
            }
            // A client may send these before it hears that its COPY has failed.
            Request::CopyData(_) | Request::CopyDone(_) | Request::CopyFail(_) => Ok(()),
            _ => Err(Error::fatal(state::PROTOCOL_VIOLATION, "unexpected message")),
        }
    }

    async fn parse(&mut self, parse: Parse) -> Result<()> {
        let name = parse.name.unwrap_or_default();
        if !name.is_empty() && self.extended.statements.get_mut(&name).is_some() {
            fail!(DUPLICATE_STATEMENT, "prepared statement \"{name}\" already exists");
        }
        self.extended.statements.remove(&name);
        if self.extended.statements.len() >= MAX_STATEMENTS {
            fail!(TOO_LARGE, "a session is limited to {MAX_STATEMENTS} prepared statements");
        }
        if !name.is_empty() {
            meshrow_store::budget::check_to_keep()?;
        }
        let source = Source::new(parse.query, parse.type_oids);
        let schema = self.schema().await?;
        let prepared = self.prepare(&source, &schema)?;
        self.note_description(&source, &prepared);
        self.extended
            .statements
            .insert(name, Statement { source, prepared, announced: false, told: None });
        self.link.wire.send(ParseComplete::new())
    }

    async fn schema_id(&mut self) -> Result<u64> {
        match self.transaction.as_ref().and_then(|transaction| transaction.schema()) {
            Some(own) => Ok(own.id),
            None => Ok(self.live_schema().await?.id),
        }
    }

    /// A named statement, prepared again if the schema or the settings have changed under it.
    async fn current_statement(&mut self, name: &str) -> Result<&mut Statement> {
        let id = self.schema_id().await?;
        let statement = self.extended.statement(name)?;
        if !statement.prepared.holds_for(id, &self.settings.reading) {
            let (source, schema) = (statement.source.clone(), self.schema().await?);
            let new = self.prepare(&source, &schema)?;
            let statement = self.extended.statement(name)?;
            let old = &statement.prepared;
            if statement.announced && (old.fields != new.fields || old.parameters != new.parameters)
            {
                return Err(result_changed());
            }
            statement.prepared = new;
        }
        self.extended.statement(name)
    }

    async fn bind(&mut self, mut bind: Bind) -> Result<()> {
        let name = bind.portal_name.take().unwrap_or_default();
        let mut portal = self.portal(bind).await?;
        if self.extended.portals.len() >= MAX_PORTALS && !name.is_empty() {
            fail!(TOO_LARGE, "a session is limited to {MAX_PORTALS} open portals");
        }
        if !name.is_empty() {
            meshrow_store::budget::check_to_keep()?;
        }
        portal.number = self.transaction.as_mut().map_or(0, |it| it.cursors.next_number());
        let is_query = matches!(portal.prepared.command, Command::Read { .. } | Command::Catalog);
        self.extended.waiting = is_query.then(|| name.clone());
        self.extended.portals.insert(name, portal);
        self.link.wire.send(BindComplete::new())
    }

    /// A query sees what there was when it was bound. So it runs before the `next` request, unless
    /// that one describes it, runs it or ends it.
    pub(super) async fn run_waiting_portal(&mut self, next: &Request) -> Result<()> {
        let Some(waiting) = &self.extended.waiting else { return Ok(()) };
        let is_own =
            |name: &Option<String>| name.as_deref().unwrap_or_default().bytes().eq(waiting.bytes());
        let is_needed = match next {
            Request::Describe(it) if it.target_type != b'S' && is_own(&it.name) => return Ok(()),
            Request::Execute(it) => !is_own(&it.name),
            Request::Close(it) => it.target_type == b'S' || !is_own(&it.name),
            Request::Bind(it) => !is_own(&it.portal_name),
            Request::Sync(_) => self.block().is_ok(),
            Request::Terminate(_) => false,
            _ => true,
        };
        match self.extended.waiting.take().filter(|_| is_needed) {
            Some(name) => Box::pin(self.run_ahead(name)).await,
            None => Ok(()),
        }
    }

    /// The query's own failure waits for `Execute`, where clients expect it.
    async fn run_ahead(&mut self, name: String) -> Result<()> {
        let Some(mut portal) = self.extended.portals.remove(&name) else { return Ok(()) };
        portal.outcome = Some(match self.run_portal(&mut portal, false).await {
            Err(error) if error.fatal || error.state == state::CANCELLED => return Err(error),
            outcome => outcome,
        });
        self.extended.portals.insert(name, portal);
        Ok(())
    }

    async fn portal(&mut self, mut bind: Bind) -> Result<Portal> {
        let current =
            self.current_statement(bind.statement_name.as_deref().unwrap_or_default()).await?;
        let (prepared, announced) = (current.prepared.clone(), current.announced);
        let source = current.source.clone();
        let is_outdated = current.told.as_ref().is_some_and(|it| it.planned != prepared.fields);
        let (given, wanted) = (bind.parameters.len(), prepared.parameters.len());
        if given != wanted {
            fail!(PROTOCOL_VIOLATION, "the statement takes {wanted} parameters, and got {given}");
        }
        let (formats, results) =
            (&bind.parameter_format_codes, std::mem::take(&mut bind.result_column_format_codes));
        check_formats(formats, given, "parameters")?;
        // The client may have chosen them for the columns that it was last told of.
        check_formats(&results, prepared.fields.len(), "columns")
            .map_err(|error| if is_outdated { result_changed() } else { error })?;
        let decode = |at: usize| match &bind.parameters[at] {
            None => Ok(Value::Null),
            Some(bytes) if prepared.parameters[at].has_nul(bytes, is_binary(formats, at)) => {
                fail!(BAD_ENCODING, "${}: text holds a NUL character", at + 1)
            }
            Some(bytes) => prepared.parameters[at]
                .decode(bytes, is_binary(formats, at), announced, &prepared.reading.zone)
                .map_err(|it| Error { message: format!("${}: {}", at + 1, it.message), ..it }),
        };
        let values = (0..prepared.bound).map(decode).collect::<Result<Vec<_>>>()?;
        if let Some(text) = &prepared.doubtful {
            let schema = Box::pin(self.schema()).await?;
            unhurried(text, || prepared.check_values(text, &values, &schema))?;
        }
        let layout = Layout { announced, formats: results, ..Layout::of(&prepared) };
        Ok(Portal {
            bind,
            source,
            prepared,
            values,
            layout,
            owes_description: false,
            number: 0,
            outcome: None,
        })
    }

    /// Binds a portal that has not run to its statement as that is translated now.
    async fn bind_again(&mut self, old: &mut Portal) -> Result<Portal> {
        let Layout { announced, formats, .. } = old.layout.clone();
        let bind = std::mem::replace(&mut old.bind, Bind::new(None, None, vec![], vec![], vec![]));
        let mut new = self.portal(bind).await?;
        if (announced || formats.len() > 1) && new.prepared.fields != old.prepared.fields {
            return Err(result_changed());
        }
        new.layout = Layout { announced, formats, ..new.layout };
        Ok(Portal { owes_description: old.owes_description, number: old.number, ..new })
    }

    async fn describe_statement(&mut self, name: &str) -> Result<()> {
        let statement = self.current_statement(name).await?;
        statement.announced = true;
        let (source, prepared) = (statement.source.clone(), statement.prepared.clone());
        self.note_description(&source, &prepared);
        let types = prepared.parameters.iter().map(|parameter| parameter.oid()).collect();
        self.link.wire.send(ParameterDescription::new(types))?;
        self.send_description(&prepared.fields, &[])
    }

    /// If the portal runs next, its values can decide its types.
    async fn describe_portal(&mut self, name: &str) -> Result<()> {
        let Some(portal) = self.extended.portals.get_mut(name) else {
            let fields = self.cursor_fields(name).ok_or_else(|| no_portal(name))?.to_vec();
            return self.send_description(&fields, &[]);
        };
        // COPY sends messages as it runs, and those must come after its description.
        portal.owes_description = !matches!(portal.prepared.command, Command::Copy(_))
            && matches!(
                self.link.wire.peek().await?,
                Request::Execute(next) if next.name.as_deref().unwrap_or_default().bytes().eq(name.bytes())
            );
        if portal.owes_description {
            return Ok(());
        }
        portal.layout.announced = true;
        let fields = match &portal.outcome {
            Some(Ok(outcome)) => outcome.rows.fields.clone(),
            _ => portal.layout.expected.as_deref().unwrap_or_default().to_vec(),
        };
        let (formats, planned) = (portal.layout.formats.clone(), portal.prepared.fields.clone());
        let (statement, source) = (portal.statement().to_owned(), portal.source.clone());
        if let Some(prepared) = portal.outcome.is_none().then(|| portal.prepared.clone()) {
            self.note_description(&source, &prepared);
        }
        if let Some(statement) = self.extended.statements.get_mut(&statement)
            && Arc::ptr_eq(&statement.source, &source)
        {
            statement.told = Some(Told { fields: fields.as_slice().into(), planned });
        }
        self.send_description(&fields, &formats)
    }

    fn send_description(&mut self, fields: &[Field], formats: &[i16]) -> Result<()> {
        match fields {
            [] => self.link.wire.send(NoData::new()),
            _ => self.link.wire.send_fields(fields, formats),
        }
    }

    /// A client that does not ask for a portal's types goes by those that it was last told.
    fn layout_of(&mut self, portal: &Portal) -> Result<Layout> {
        let mut layout = portal.layout.clone();
        if !layout.announced && !portal.owes_description {
            if let Some(told) = self.extended.statement_of(portal).and_then(|it| it.told.as_ref()) {
                if told.planned != portal.prepared.fields {
                    return Err(result_changed());
                }
                layout.expected = Some(told.fields.clone());
            }
            layout.announced = true;
        }
        Ok(layout)
    }

    async fn run_portal(&mut self, portal: &mut Portal, last: bool) -> Result<Outcome> {
        self.link.seat.listed.run(&portal.source.text);
        self.check_not_failed(&portal.prepared.command)?;
        if let Some(transaction) = &mut self.transaction {
            transaction.lookups.on_run(&portal.source);
        }
        let mut tried = None;
        loop {
            let (layout, values) = (self.layout_of(portal)?, std::mem::take(&mut portal.values));
            match self.execute(&portal.prepared, values, layout, last).await {
                Ok(outcome) => {
                    if last {
                        self.end_implicit_transaction().await?;
                    }
                    portal.bind.parameters.clear();
                    return Ok(outcome);
                }
                Err(error) if self.extended.statement_of(portal).is_none() => return Err(error),
                Err(error) => {
                    Box::pin(self.try_again(&mut tried, &portal.prepared.command, error)).await?;
                    *portal = Box::pin(self.bind_again(portal)).await?;
                }
            }
        }
    }

    async fn execute_portal(&mut self, execute: Execute) -> Result<()> {
        let name = execute.name.unwrap_or_default();
        let mut portal = self.extended.portals.remove(&name).ok_or_else(|| no_portal(&name))?;
        let mut outcome = match portal.outcome.take() {
            Some(outcome) => self.check_not_failed(&portal.prepared.command).and(outcome)?,
            None => {
                let last = matches!(self.link.wire.peek().await?, Request::Sync(_));
                self.run_portal(&mut portal, last).await?
            }
        };
        if std::mem::take(&mut portal.owes_description) {
            let (fields, planned) = (&outcome.rows.fields, &portal.prepared.fields);
            self.send_description(fields, &portal.layout.formats)?;
            if let Some(statement) = self.extended.statement_of(&portal)
                && !portal.statement().is_empty()
                && statement
                    .told
                    .as_ref()
                    .is_none_or(|it| *it.fields != **fields || it.planned != *planned)
            {
                statement.told =
                    Some(Told { fields: fields.as_slice().into(), planned: planned.clone() });
            }
        }
        let limit = u64::try_from(execute.max_rows).ok().filter(|&limit| limit > 0);
        if !self.link.deliver(&mut outcome, limit.unwrap_or(u64::MAX)).await? {
            self.link.wire.send(PortalSuspended::new())?;
        }
        portal.outcome = Some(Ok(outcome));
        self.extended.portals.insert(name, portal);
        Ok(())
    }
}
