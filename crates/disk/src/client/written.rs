//! The result of a client's transaction.

use std::sync::{Arc, OnceLock};

use meshrow_core::ids::{HlcTimestamp, TxnId};
use meshrow_core::token::{Position, Token};
use meshrow_model::StatementResult;

/// A client's transaction that is synced and committed.
#[derive(Clone, Debug, PartialEq)]
pub struct Written {
    pub results: Vec<StatementResult>,
    /// `None` if it changed nothing and had no idempotency key.
    pub txn: Option<TxnId>,
    /// Its stamp, or else that of this node's last transaction.
    pub token: HlcTimestamp,
    /// Whether it changed any row.
    pub changed: bool,
    /// The size of the transaction that this run of it made.
    pub bytes: usize,
    /// What else this node had applied, unless the statements cannot have found any of it.
    pub found: Option<Arc<Found>>,
    /// Whether this is the saved reply to an earlier request with the same key.
    pub repeated: bool,
}

impl Written {
    /// The token that its client gets.
    pub fn client_token(&self) -> Token {
        let found = self.found.as_ref().map(|it| it.position.clone());
        Token { write: self.changed.then_some(self.token), found }
    }

    /// The same as text.
    pub fn print_token(&self) -> String {
        let write = Token { write: self.changed.then_some(self.token), found: None };
        let found = self.found.as_ref().map(|it| it.text.get_or_init(|| it.position.print()));
        write.to_string() + found.map_or("", String::as_str)
    }
}

/// A position grows with the fleet, so the writes of a batch share one, and it is printed once.
#[derive(Debug)]
pub struct Found {
    pub position: Position,
    text: OnceLock<String>,
}

impl Found {
    pub fn new(position: Position) -> Arc<Self> {
        Arc::new(Self { position, text: OnceLock::new() })
    }
}

impl PartialEq for Found {
    fn eq(&self, other: &Self) -> bool {
        self.position == other.position
    }
}
