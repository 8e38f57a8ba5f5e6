//! A transaction on its way to the leader of the linearizable tables, and its outcome on the way back.
//!
//! Both are in postcard. Statements, results and errors are JSON inside that, since it is their only form.

use std::ops::Range;
use std::sync::Arc;

use aws_lc_rs::digest::{SHA256, digest};
use bytes::Bytes;
use meshrow_core::ids::{HlcTimestamp, Micros, TxnId};
use meshrow_core::lane::if_present;
use meshrow_core::term::MAX_BODY_BYTES;
use meshrow_core::token::Position;
use meshrow_model::{ApiError, Code, Statement, StatementResult, Value};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use crate::error::conflict;
use crate::sql::caller::RateTerms;
use crate::{
    Caller, Grants, Input, Line, Pin, Record, Request, Role, Schema, Script, Seen, Statements, Step,
};

/// The most that such a transaction may send, change or return.
pub const MAX_FORWARDED_BYTES: usize = 1 << 20;
/// The leader's refusal of one that has missed its [deadline](Forwarded::set_deadline).
pub const TOO_LATE: &str = "nothing was written: the write reached the leader too late";

#[derive(Serialize, Deserialize)]
pub struct Forwarded {
    pub(crate) sender: Sender,
    pub(crate) key: Option<Key>,
    /// It may read or write an ordinary table.
    pub(crate) is_mixed: bool,
    work: Work,
    /// It comes with a key, except from 0.6.0.
    #[serde(deserialize_with = "if_present")]
    pub(crate) secret: Option<Secret>,
    #[serde(deserialize_with = "if_present")]
    pub(crate) deadline: Option<Micros>,
    #[serde(deserialize_with = "if_present")]
    pub(crate) rate: Option<RateTerms>,
}

/// A token's name, and its limits other than the rate.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Sender(String, Role, Grants);

/// Hashes of an idempotency key and of its statements, and the time that the key carries.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Key {
    pub name: [u8; 16],
    pub statements: [u8; 8],
    pub made: Option<Micros>,
}

/// A hash of an idempotency key, its statements and its sender's name. No node saves it.
pub(crate) type Secret = [u8; 32];

impl Key {
    pub fn name_of(key: &str) -> [u8; 16] {
        xxh3_128(key.as_bytes()).to_le_bytes()
    }
}

#[derive(Serialize, Deserialize)]
enum Work {
    Statements(Json<Vec<Statement>>),
    /// Its statements fit the schema of this version.
    Script {
        version: u64,
        steps: Vec<SentStep>,
        new: Vec<SentLine>,
        undone: Vec<Range<usize>>,
    },
}

#[derive(Serialize, Deserialize)]
enum SentStep {
    Line(SentLine, Seen),
    Mark,
    Undo,
}

#[derive(Serialize, Deserialize)]
struct SentLine {
    statement: Json<Statement>,
    pin: Pin,
    records: Option<Json<Vec<Record>>>,
    copies: bool,
}

#[derive(Clone, Debug)]
pub(crate) struct Json<T>(pub T);

impl<T: Serialize> Serialize for Json<T> {
    fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(&serde_json::to_vec(&self.0).map_err(serde::ser::Error::custom)?)
    }
}

impl<'de, T: DeserializeOwned> Deserialize<'de> for Json<T> {
    fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        serde_json::from_slice(Deserialize::deserialize(from)?)
            .map(Self)
            .map_err(serde::de::Error::custom)
    }
}

#[derive(Debug)]
struct Records(Vec<Record>);

impl Input for Records {
    fn records(&self) -> Box<dyn Iterator<Item = Result<Record, ApiError>> + '_> {
        Box::new(self.0.iter().cloned().map(Ok))
    }
}

fn too_large() -> ApiError {
    let most = MAX_FORWARDED_BYTES >> 20;
    let message = format!("a write to a linearizable table is limited to {most} MiB: split it up");
    ApiError::new(Code::TooLarge, message)
}

fn unreadable(error: postcard::Error) -> ApiError {
    ApiError::new(Code::Internal, format!("a linearizable write is unreadable: {error}"))
}

impl Sender {
    fn of(caller: &Caller) -> Self {
        let grants = caller.grants().clone();
        let max_rows = grants.max_rows.or(grants.rows_per_second);
        Self(
            caller.name().into(),
            caller.role(),
            Grants { max_rows, rows_per_second: None, ..grants },
        )
    }

    pub fn caller(&self) -> Caller {
        Caller::new(&self.0, self.1, self.2.clone())
    }
}

impl Forwarded {
    /// `key` is an idempotency key, with the time that it carries.
    pub fn new(
        request: &Request,
        key: Option<(&str, Option<Micros>)>,
        schema: &Schema,
    ) -> Result<Self, ApiError> {
        if request.statements().map(Statement::size).sum::<usize>() > MAX_FORWARDED_BYTES {
            return Err(too_large());
        }
        let (sender, routing) = (Sender::of(request.caller()), schema.routing());
        let mixes = |any, it: &Statement| Ok::<_, ApiError>(any || routing.mixes(&it.sql)?);
        let is_mixed = request.statements().try_fold(false, mixes)?;
        let work = match request {
            Request::Statements(statements) => Work::Statements(Json(statements.given().to_vec())),
            Request::Script(script) => Self::work_of(script, schema)?,
        };
        let hashed = |(text, made): (&str, _)| {
            let mut bytes = postcard::to_stdvec(&work).map_err(unreadable)?;
            let statements = xxh3_64(&bytes).to_le_bytes();
            bytes = postcard::to_extend(&(text, &sender.0), bytes).map_err(unreadable)?;
            let secret = digest(&SHA256, &bytes).as_ref().try_into().expect("it has 32 bytes");
            Ok::<_, ApiError>((Key { name: Key::name_of(text), statements, made }, secret))
        };
        let (key, secret) = key.map(hashed).transpose()?.unzip();
        Ok(Self {
            sender,
            key,
            is_mixed,
            work,
            secret,
            deadline: None,
            rate: request.caller().rate_terms(),
        })
    }

    /// It then runs in no bundle whose stamp is later. A leader of 0.6.0 ignores that.
    pub fn set_deadline(&mut self, deadline: Option<Micros>) {
        self.deadline = deadline;
    }

    /// Whether it may read or write an ordinary table.
    pub fn is_mixed(&self) -> bool {
        self.is_mixed
    }

    /// It is a conflict if the script relies on having been alone, since only its own node can tell that.
    fn work_of(script: &Script, schema: &Schema) -> Result<Work, ApiError> {
        // Its own node sees to its cancel, its token and its rate. The leader checks every step, which is all that a
        // lock asks for, and takes no script that changes the schema.
        let Script {
            steps: taken,
            new,
            undone,
            alone_since,
            cancel: _,
            is_taken: _,
            has_looked: _,
            paid: _,
            locks: _,
            previewed: _,
        } = script;
        if alone_since.is_some() {
            return Err(conflict());
        }
        let mut room = MAX_FORWARDED_BYTES;
        let mut take =
            |bytes| room.checked_sub(bytes).map(|left| room = left).ok_or_else(too_large);
        let mut sent = |line: &Line| {
            let statement = schema.fit(&line.statement, line.made_for.as_deref(), &line.caller)?;
            take(statement.size())?;
            let mut kept = |record: Result<Record, _>| {
                take(record.as_ref().map_or(0, |it| it.1.iter().map(size_of_value).sum()))
                    .and(record)
            };
            let records = line.input.as_ref().map(|it| it.records().map(&mut kept).collect());
            let (statement, records) =
                (Json(statement.into_owned()), records.transpose()?.map(Json));
            Ok::<_, ApiError>(SentLine { statement, pin: line.pin, records, copies: line.copies })
        };
        let mut steps = Vec::new();
        for step in Step::last_stage(taken) {
            steps.push(match step {
                Step::Line(line, seen) => SentStep::Line(sent(line)?, *seen),
                Step::Mark => SentStep::Mark,
                Step::Undo => SentStep::Undo,
                Step::Stage(_) => continue,
            });
        }
        let new = new.iter().map(|line| sent(line)).collect::<Result<_, _>>()?;
        let (version, undone) = (schema.catalog().version, undone.clone());
        Ok(Work::Script { version, steps, new, undone })
    }

    pub fn encode(&self) -> Result<Bytes, ApiError> {
        let bytes = postcard::to_stdvec(self).map_err(unreadable)?;
        if bytes.len() <= MAX_BODY_BYTES { Ok(bytes.into()) } else { Err(too_large()) }
    }

    pub(crate) fn decode(bytes: &[u8]) -> Result<Self, ApiError> {
        postcard::from_bytes(bytes).map_err(unreadable)
    }

    pub(crate) fn into_request(
        self,
        caller: Caller,
        schema: &Arc<Schema>,
    ) -> Result<Request, ApiError> {
        let (version, steps, new, undone) = match self.work {
            Work::Statements(Json(given)) => {
                return Statements::new(given, schema.clone(), caller).map(Request::Statements);
            }
            Work::Script { version, steps, new, undone } => (version, steps, new, undone),
        };
        let is_same = version == schema.catalog().version;
        let made_for = if is_same { schema.clone() } else { Schema::exactly(version) };
        let line = |SentLine { statement: Json(statement), pin, records, copies }| {
            let input = records.map(|it| Box::new(Records(it.0)) as _);
            let (made_for, caller, memo) =
                (Some(made_for.clone()), caller.clone(), Default::default());
            Arc::new(Line { statement, made_for, caller, pin, input, copies, memo })
        };
        let steps = steps.into_iter().map(|step| match step {
            SentStep::Line(sent, seen) => Step::Line(line(sent), seen),
            SentStep::Mark => Step::Mark,
            SentStep::Undo => Step::Undo,
        });
        let (steps, new) = (Arc::new(steps.collect()), new.into_iter().map(line).collect());
        Ok(Request::Script(Script { steps, new, undone, ..Script::default() }))
    }
}

fn size_of_value(value: &Value) -> usize {
    match value {
        Value::Text(text) => 8 + text.len(),
        Value::Blob(bytes) => 8 + bytes.len(),
        _ => 8,
    }
}

/// What became of a forwarded transaction when it first ran.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Outcome {
    /// Its bundle, if it changed any row.
    pub txn: Option<TxnId>,
    pub results: Result<Json<Vec<StatementResult>>, Json<ApiError>>,
}

impl Outcome {
    pub fn refused(error: ApiError) -> Self {
        Self { txn: None, results: Err(Json(error)) }
    }
}

/// The leader's reply.
#[derive(Debug, Serialize, Deserialize)]
pub struct Decision {
    /// Of the bundle that it came in.
    pub stamp: HlcTimestamp,
    /// What the leader's copy held, if the transaction may have read ordinary tables. Its node may lack that.
    pub found: Option<Position>,
    /// The rows that it has changed just now.
    pub row_count: u64,
    pub(crate) outcome: Outcome,
}

impl Decision {
    pub fn decode(bytes: &[u8]) -> Result<Self, ApiError> {
        let lost = |error| ApiError { code: Code::UnknownOutcome, ..unreadable(error) };
        postcard::from_bytes(bytes).map_err(lost)
    }

    /// The bundle with its row changes, if it made any, and its results.
    pub fn into_results(self) -> Result<(Option<TxnId>, Vec<StatementResult>), ApiError> {
        self.outcome.results.map(|it| (self.outcome.txn, it.0)).map_err(|it| it.0)
    }
}
