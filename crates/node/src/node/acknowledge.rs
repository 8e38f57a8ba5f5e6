//! Makes every acknowledgement: its token, and a strict write's wait for copies.
//!
//! A request that writes nothing, such as a repeat, comes here too. Its success says that the
//! rows are as its client wants them, and the write that made them so may have no copies yet.

use std::time::Duration;

use meshrow_api::{ApiError, Code, WriteReply};
use meshrow_core::engine::STRICT_COPIES;
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::{HlcTimestamp, TxnId};
use meshrow_core::token::Token;
use meshrow_disk::Written;
use tokio::sync::{Semaphore, SemaphorePermit};

use super::cancel::Cancel;
use super::{Node, WriteOptions, allowed};

const CONFIRM_TIME: Duration = Duration::from_secs(10);
/// Strict writes that wait for their peers at one time.
const MAX_UNCONFIRMED: usize = 10_000;

pub(super) struct Writes {
    unconfirmed: Semaphore,
}

impl Default for Writes {
    fn default() -> Self {
        Self { unconfirmed: Semaphore::new(MAX_UNCONFIRMED) }
    }
}

/// What a request has saved on this node, or found saved.
#[derive(Clone, Copy)]
pub(super) enum Saved<'a> {
    /// The writer has given it a token that covers `after`, and gives a repeat the same.
    Transaction(&'a Written),
    /// The schema that the decree with this number made.
    Schema(u64),
    /// All that the node holds. The token names this write, if there is one.
    Everything(Option<HlcTimestamp>),
}

/// A request that has been let in, and has yet to be acknowledged.
pub(super) struct Pending<'a> {
    node: &'a Node,
    options: &'a WriteOptions,
    /// A strict request's place among those that wait.
    slot: Option<SemaphorePermit<'a>>,
}

impl Node {
    /// Call it before anything is written. It refuses a strict request that could never be
    /// confirmed, or that finds too many waiting.
    pub(super) fn pending<'a>(
        &'a self,
        options: &'a WriteOptions,
    ) -> Result<Pending<'a>, ApiError> {
        let (other_region, own) = (options.other_region, &self.0.config.region);
        if !other_region && !options.strict.unwrap_or(self.0.config.strict) {
            return Ok(Pending { node: self, options, slot: None });
        }
        let lacking = self.0.disk.with_fleet_state(|fleet_state| {
            let mut regions = fleet_state.members().map(|(_, member)| &member.member_info.region);
            if is_too_small_for_strict(fleet_state) {
                Some("a strict write needs a fleet of at least 3 members")
            } else if other_region && own.is_empty() {
                Some("`other_region` needs this node to have a `--region`")
            } else if other_region && regions.all(|region| region == own || region.is_empty()) {
                Some("`other_region` needs a member in another region")
            } else {
                None
            }
        });
        if let Some(lacking) = lacking {
            return Err(ApiError::new(
                Code::Conflict,
                format!("{lacking}, so this one was not run"),
            ));
        }
        let slot = self.0.writes.unconfirmed.try_acquire().map_err(|_| {
            let message = format!("{MAX_UNCONFIRMED} strict writes are waiting for peers already");
            ApiError::new(Code::Overloaded, message)
        })?;
        Ok(Pending { node: self, options, slot: Some(slot) })
    }
}

impl Pending<'_> {
    pub fn is_strict(&self) -> bool {
        self.slot.is_some()
    }

    /// Gives a reply with its token, once all that this covers has the copies that it needs.
    pub async fn acknowledge(
        &self,
        saved: Saved<'_>,
        cancel: &mut Cancel<'_>,
    ) -> Result<WriteReply, ApiError> {
        let txn = match saved {
            // A key's reply needs a transaction even if no row has changed.
            Saved::Transaction(written) => written.txn.filter(|_| written.changed),
            _ => None,
        };
        let token = match saved {
            saved if self.is_strict() => {
                let token = self.token_of(saved);
                Box::pin(self.confirm(txn, &token, cancel)).await?;
                token.to_string()
            }
            Saved::Transaction(written) => written.print_token(),
            saved => self.token_of(saved).to_string(),
        };
        Ok(WriteReply {
            version: txn.map(|txn| txn.version),
            actor_id: txn.map(|txn| txn.origin.to_string()),
            token,
            ..WriteReply::default()
        })
    }

    fn token_of(&self, saved: Saved<'_>) -> Token {
        let disk = &self.node.0.disk;
        match saved {
            Saved::Transaction(written) => written.client_token(),
            // The node has waited for the tokens that were passed, so its position covers them.
            Saved::Schema(_) if !self.options.after.is_empty() => self.node.position(),
            // It names the decree, and not the transaction in which this node published it.
            Saved::Schema(number) => {
                disk.with_fleet_state(|it| it.position_of_schema(number)).into()
            }
            Saved::Everything(write) => Token { write, ..self.node.position() },
        }
    }

    /// Waits until two other members hold the transaction, and all that its token found.
    async fn confirm(
        &self,
        txn: Option<TxnId>,
        token: &Token,
        cancel: &mut Cancel<'_>,
    ) -> Result<(), ApiError> {
        let WriteOptions { timeout, other_region, .. } = *self.options;
        let wait = allowed(timeout, CONFIRM_TIME);
        let confirmed = self.node.0.engine.confirm(txn, token.found.clone(), other_region, wait);
        let shortfall = match cancel.unless(confirmed).await.unwrap_or(None) {
            Some((true, _)) => return Ok(()),
            Some((false, STRICT_COPIES..)) => {
                format!("no node in another region confirmed it within {wait:?}")
            }
            Some((false, holders)) => {
                format!(
                    "{holders} of the {STRICT_COPIES} other nodes that it needs confirmed it within {wait:?}"
                )
            }
            None => "this node stopped waiting for its peers".into(),
        };
        let message = format!("the write is committed here but unconfirmed: {shortfall}");
        Err(ApiError {
            token: Some(token.to_string()),
            ..ApiError::new(Code::Unconfirmed, message)
        })
    }
}

pub(super) fn is_too_small_for_strict(fleet_state: &FleetState) -> bool {
    fleet_state.members().nth(STRICT_COPIES).is_none()
}
