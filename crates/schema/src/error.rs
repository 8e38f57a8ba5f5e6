/// Why DDL could not be planned or a change could not be applied.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The client's mistake: invalid DDL, or DDL that cannot replicate.
    #[error("{reason}")]
    Refused {
        /// Which of the given DDL texts is at fault, from 0, if one is.
        statement: Option<usize>,
        /// The cause, and what to do instead.
        reason: String,
    },
    /// The DDL is larger than a change may be.
    #[error("{0}")]
    TooLarge(String),
    /// Another change came first. Nothing was applied, and every node decides the same.
    #[error(
        "the change was planned for schema version {planned}, but the schema is at version \
         {current}: send it again"
    )]
    Stale { planned: u64, current: u64 },
    /// A stored catalog or an encoded change is damaged, or comes from a newer Meshrow.
    #[error("unreadable schema data: {0}")]
    Format(String),
    /// The node's own database failed.
    #[error(transparent)]
    Sqlite(#[from] rusqlite::Error),
}

impl Error {
    pub(crate) fn refused(reason: impl Into<String>) -> Self {
        Self::Refused { statement: None, reason: reason.into() }
    }

    /// Blames the client for an error from the scratch database, which holds only its DDL.
    pub(crate) fn blame(self, statement: Option<usize>, context: &str) -> Self {
        let reason = match self {
            Self::Refused { reason, .. } => reason,
            Self::Sqlite(error) => sqlite_message(&error),
            other => return other,
        };
        Self::Refused { statement, reason: format!("{context}: {reason}") }
    }
}

/// SQLite's own words, without the copy of the SQL that rusqlite appends.
pub(crate) fn sqlite_message(error: &rusqlite::Error) -> String {
    match error {
        rusqlite::Error::SqlInputError { msg, .. } => msg.clone(),
        other => other.to_string(),
    }
}

/// Returns early with [`Error::Refused`].
macro_rules! refuse {
    ($($reason:tt)*) => { return Err($crate::Error::refused(format!($($reason)*))) };
}
pub(crate) use refuse;
