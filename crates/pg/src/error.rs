//! Failures as PostgreSQL reports them.

use meshrow_api::{ApiError, Code};
use meshrow_core::consensus::Refusal;
use meshrow_schema::{Catalog, Table, UniqueKey, quote_text};

use crate::names;
use crate::settings::Dialect;

pub(crate) type Result<T, E = Error> = std::result::Result<T, E>;

/// The SQLSTATE codes that are raised outside this file.
pub(crate) mod state {
    pub const CONNECTION_FAILURE: &str = "08006";
    pub const PROTOCOL_VIOLATION: &str = "08P01";
    pub const NOT_SUPPORTED: &str = "0A000";
    pub const BAD_ENCODING: &str = "22021";
    pub const BAD_SETTING: &str = "22023";
    pub const BAD_TEXT: &str = "22P02";
    pub const BAD_BINARY: &str = "22P03";
    pub const BAD_COPY: &str = "22P04";
    pub const ACTIVE_TRANSACTION: &str = "25001";
    pub const READ_ONLY: &str = "25006";
    pub const NO_TRANSACTION: &str = "25P01";
    pub const FAILED_TRANSACTION: &str = "25P02";
    pub const IDLE_TOO_LONG: &str = "25P03";
    pub const NO_STATEMENT: &str = "26000";
    pub const NOT_AUTHORIZED: &str = "28000";
    pub const NO_PORTAL: &str = "34000";
    pub const NO_SAVEPOINT: &str = "3B001";
    pub const SERIALIZATION: &str = "40001";
    pub const OUTCOME_UNKNOWN: &str = "40003";
    pub const NOT_ALLOWED: &str = "42501";
    pub const SYNTAX: &str = "42601";
    pub const UNDEFINED_OBJECT: &str = "42704";
    pub const TYPE_MISMATCH: &str = "42804";
    pub const DUPLICATE_STATEMENT: &str = "42P05";
    pub const TOO_MANY_CONNECTIONS: &str = "53300";
    pub const TOO_LARGE: &str = "54000";
    pub const CANCELLED: &str = "57014";
    pub const SHUTDOWN: &str = "57P01";
    pub const NOT_READY: &str = "57P03";
}

/// SQLite has one code for most mistakes, so its words tell them apart.
const BY_WORDS: &[(&str, &str)] = &[
    ("UNIQUE constraint failed", "23505"),
    ("NOT NULL constraint failed", "23502"),
    ("FOREIGN KEY constraint failed", "23503"),
    ("CHECK constraint failed", "23514"),
    ("cannot store", state::TYPE_MISMATCH),
    ("datatype mismatch", state::TYPE_MISMATCH),
    ("the column cannot be added", state::NOT_SUPPORTED),
    ("after drop column", state::NOT_SUPPORTED),
    ("no such table", "42P01"),
    ("no such view", "42P01"),
    ("no such column", "42703"),
    ("has no column named", "42703"),
    ("no such constraint", state::UNDEFINED_OBJECT),
    ("no such index", state::UNDEFINED_OBJECT),
    ("no such collation", state::UNDEFINED_OBJECT),
    ("no such function", "42883"),
    ("wrong number of arguments", "42883"),
    ("ambiguous column name", "42702"),
    ("duplicate column name", "42701"),
    ("already exists", "42P07"),
    ("misuse of aggregate", "42803"),
    ("pattern too complex", state::TOO_LARGE),
    ("Recursion limit", "54001"),
    ("Expression tree is too large", "54001"),
    ("too many terms in compound", "54001"),
    ("integer overflow", "22003"),
    ("malformed JSON", state::BAD_TEXT),
    ("syntax error", state::SYNTAX),
    ("incomplete input", state::SYNTAX),
    ("unrecognized token", state::SYNTAX),
];

pub(crate) const RESULT_CHANGED: &str = "cached plan must not change result type";

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Error {
    pub state: &'static str,
    pub message: String,
    /// The token of a write that is committed here, though not confirmed.
    pub token: Option<String>,
    /// The connection ends after it.
    pub fatal: bool,
}

impl Error {
    pub fn new(state: &'static str, message: impl ToString) -> Self {
        Self { state, message: message.to_string(), token: None, fatal: false }
    }

    pub fn fatal(state: &'static str, message: impl ToString) -> Self {
        Self { fatal: true, ..Self::new(state, message) }
    }

    pub fn unsupported(what: impl std::fmt::Display) -> Self {
        Self::new(state::NOT_SUPPORTED, format!("{what} is not supported"))
    }

    /// What SQLite cannot read may well be PostgreSQL's DDL.
    pub fn of_ddl_in(self, dialect: Dialect) -> Self {
        if self.state != state::SYNTAX || dialect == Dialect::Sqlite {
            return self;
        }
        Self::new(
            state::NOT_SUPPORTED,
            format!("{} (this form of DDL is not supported)", self.message),
        )
    }

    /// The same, of a statement that SQLite's dialect would take.
    pub fn naming_other_dialect(self) -> Self {
        let advice = "For SQLite's reading of this statement, first SET meshrow.dialect = sqlite";
        Self { message: format!("{}. {advice}", self.message), ..self }
    }

    /// Whether it blames the words of a statement.
    pub fn is_mistake(&self) -> bool {
        self.state.starts_with("42") && self.state != state::NOT_ALLOWED
    }

    pub fn cancelled() -> Self {
        Self::new(state::CANCELLED, "canceling statement due to user request")
    }

    /// The same, of a statement that has committed. Most codes would say that nothing was written.
    pub fn after_commit(self, token: &str) -> Self {
        if self.token.is_some()
            || [state::OUTCOME_UNKNOWN, state::CONNECTION_FAILURE].contains(&self.state)
        {
            return self;
        }
        let message = format!("the write is committed, but {}", self.message);
        Self { state: state::OUTCOME_UNKNOWN, message, token: Some(token.to_owned()), ..self }
    }

    /// DDL that is refused for no mistake of SQL is DDL that cannot replicate.
    pub fn of_ddl(error: ApiError) -> Self {
        match error.code {
            Code::BadSql => Self::new(by_words(&error.error, state::NOT_SUPPORTED), error.error),
            _ => error.into(),
        }
    }

    /// For a duplicate, the fields by which drivers tell the table and the constraint. SQLite names the
    /// columns, or an index that has an expression.
    pub fn key_fields(&self, catalog: &Catalog) -> Option<Vec<(u8, String)>> {
        let blamed = self.message.strip_prefix("UNIQUE constraint failed: ")?;
        let is_blamed = |table: &Table, key: &UniqueKey| {
            let columns = key.columns.iter().map(|it| format!("{}.{}", table.name, it.0.name));
            let words = match key.index.filter(|_| key.has_expression) {
                Some(index) => format!("index {}", quote_text(&index.name)),
                None => Vec::from_iter(columns).join(", "),
            };
            blamed.strip_prefix(&words).is_some_and(|it| it.is_empty() || it.starts_with(", in "))
        };
        let may_be_blamed =
            |it: &&Table| blamed.starts_with(&it.name) || blamed.starts_with("index '");
        catalog.tables.iter().filter(may_be_blamed).find_map(|table| {
            let keys = Vec::from_iter(catalog.unique_keys(table).filter(|it| is_blamed(table, it)));
            let (first, others) = keys.split_first()?;
            // They are checked in this order, and a row that passes the first may only break a later one
            // that has other rows or other collations.
            let is_sure = others.iter().all(|it| !first.is_partial && it.columns == first.columns);
            let name = first.index.map_or_else(|| names::of_key(table), |it| it.name.clone());
            let place = [(b's', "public".to_owned()), (b't', table.name.clone())];
            Some(place.into_iter().chain(is_sure.then_some((b'n', name))).collect())
        })
    }

    /// The fields of an `ErrorResponse` or a `NoticeResponse`.
    pub fn fields(&self, severity: &str) -> Vec<(u8, String)> {
        // A NUL would end the field early, and the client would read the rest as protocol.
        let message: String = self.message.chars().filter(|&it| it != '\0').take(4000).collect();
        let mut fields = vec![
            (b'S', severity.to_owned()),
            (b'V', severity.to_owned()),
            (b'C', self.state.to_owned()),
            (b'M', message),
        ];
        fields.extend(self.token.as_ref().map(|token| (b'D', format!("token {token}"))));
        if self.message == RESULT_CHANGED {
            // Drivers know by PostgreSQL's name for the routine that they must prepare again.
            fields.push((b'R', "RevalidateCachedQuery".to_owned()));
        }
        fields
    }
}

fn by_words(message: &str, otherwise: &'static str) -> &'static str {
    let found = BY_WORDS.iter().filter_map(|(words, state)| Some((message.find(words)?, *state)));
    // Later words may be the user's own, in a name or a constraint's text.
    found.min().map_or(otherwise, |(_, state)| state)
}

/// Whether a conflict that blames no statement may be gone when the transaction runs again.
fn is_lost_race(message: &str) -> bool {
    message.contains("could not serialize access")
        || message.contains("so run it again")
        || message.contains(&Refusal::Stale.to_string())
}

impl From<ApiError> for Error {
    fn from(error: ApiError) -> Self {
        if let Some(own) =
            meshrow_values::Error::from_text(&error.error).filter(|_| error.code == Code::BadSql)
        {
            return own.into();
        }
        let state = match error.code {
            Code::BadRequest => "42P02",
            Code::BadSql => by_words(&error.error, "42000"),
            Code::Constraint => by_words(&error.error, "23000"),
            Code::Forbidden if error.error.starts_with(meshrow_node::READ_ONLY) => state::READ_ONLY,
            Code::Forbidden => state::NOT_ALLOWED,
            Code::Unauthorized => state::NOT_AUTHORIZED,
            Code::NotFound | Code::LeaseGone => state::UNDEFINED_OBJECT,
            Code::Conflict if error.statement.is_some() || is_lost_race(&error.error) => {
                state::SERIALIZATION
            }
            Code::Conflict | Code::StartOver => "55000",
            Code::TooLarge => state::TOO_LARGE,
            Code::Timeout => state::CANCELLED,
            Code::TokenTimeout => "55P03",
            Code::TokenExpired => "72000",
            Code::Overloaded => "53000",
            Code::NotReady => state::NOT_READY,
            Code::NoMajority => "57000",
            Code::Unconfirmed => "08007",
            Code::UnknownOutcome => state::OUTCOME_UNKNOWN,
            Code::Internal => "XX000",
        };
        Self { token: error.token, ..Self::new(state, error.error) }
    }
}

impl From<meshrow_schema::Error> for Error {
    fn from(error: meshrow_schema::Error) -> Self {
        let message = error.to_string();
        let state = match error {
            meshrow_schema::Error::Refused { .. } => by_words(&message, state::NOT_SUPPORTED),
            meshrow_schema::Error::TooLarge(_) => state::TOO_LARGE,
            _ => "XX000",
        };
        Self::new(state, message)
    }
}

impl From<meshrow_values::Error> for Error {
    fn from(error: meshrow_values::Error) -> Self {
        Self::new(error.state, error.message)
    }
}

impl From<meshrow_store::Error> for Error {
    fn from(error: meshrow_store::Error) -> Self {
        ApiError::from(error).into()
    }
}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Self {
        Self::fatal(state::CONNECTION_FAILURE, error)
    }
}

/// Returns early with an [`Error`].
macro_rules! fail {
    ($state:ident, $($message:tt)*) => {
        return Err($crate::error::Error::new($crate::error::state::$state, format!($($message)*)))
    };
}
pub(crate) use fail;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lost_race_asks_for_another_try_and_a_lasting_refusal_does_not() {
        let state = |message: &str| Error::of_ddl(ApiError::new(Code::Conflict, message)).state;
        assert_eq!(state(&Refusal::Stale.to_string()), "40001");
        assert_eq!(state(meshrow_store::SCHEMA_CHANGED), "40001");
        assert_eq!(state(&Refusal::TooFewLeft.to_string()), "55000");
    }
}
