//! The second schema change of a large index, which [shows](hidden) it to queries.
//!
//! It is proposed once every member that answers has built the index: by the node whose client waits
//! for that, and otherwise by a voter. The wait only saves time. A member that meets the change
//! unprepared builds the index before it goes on.

use std::time::{Duration, Instant};

use meshrow_api::ApiError;
use meshrow_core::consensus::Refusal;
use meshrow_core::control::{Decree, Migration};
use meshrow_core::fleet_state::FleetState;
use meshrow_schema::lexer::tokens;
use meshrow_schema::{Change, hidden};
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::{Order, POLL_EVERY};
use crate::host::Running;
use crate::node::cancel::Cancel;
use crate::node::decree::DECREE_TIME;
use crate::node::{Node, WriteOptions, unblock};

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A client waits for other nodes this long, and twice as long as it waited for its own.
const PATIENCE: Duration = Duration::from_secs(30);

/// A node's indexes that are not in use yet.
#[derive(Serialize, Deserialize)]
pub(in crate::node) struct NewIndexes {
    /// The lists are of this version of the schema, or of a later one.
    version: u64,
    pub hidden: Vec<String>,
    pub unbuilt: Vec<String>,
    /// Its last try to build them has failed.
    has_failed: bool,
}

/// A member that has yet to build an index.
struct Builder {
    name: String,
    has_failed: bool,
}

impl Node {
    pub(in crate::node) async fn new_indexes(&self) -> Result<NewIndexes, ApiError> {
        let (readers, has_failed) = (self.readers()?, self.0.disk.stats().index_error.is_some());
        unblock(move || {
            let version = readers.schema()?.catalog().version;
            let hidden = readers.with(|conn| Ok(hidden::names(conn)?))?;
            Ok(NewIndexes { version, hidden, unbuilt: readers.unbuilt_indexes()?, has_failed })
        })
        .await
    }

    /// Runs until the node stops. Only voters propose by themselves, so that few nodes compete.
    pub(crate) async fn show_built_indexes(self) {
        let mut pause = LOOK_EVERY;
        loop {
            tokio::select! {
                () = sleep(pause.mul_f64(1.0 + fastrand::f64())) => {}
                () = self.stopping() => return,
            }
            pause = LOOK_EVERY;
            if self.0.disk.stats().new_indexes.is_empty() {
                continue;
            }
            let is_voter =
                |running: &Running| running.engine.fleet_state().voters().contains(&running.member);
            if self.0.engine.inspect(is_voter).await == Some(true) {
                pause = self.pause_between_questions().max(LOOK_EVERY);
                if let Err(error) = self.try_to_show_indexes().await {
                    tracing::debug!(%error, "could not put a new index into use");
                }
            }
        }
    }

    fn pause_between_questions(&self) -> Duration {
        let members = self.0.disk.with_fleet_state(|it| it.members().count());
        Duration::from_millis(100 + 5 * members as u64)
    }

    /// Shows the hidden indexes that all have built. Gives a peer for which others wait, if any.
    async fn try_to_show_indexes(&self) -> Result<Option<Builder>, ApiError> {
        let NewIndexes { version, hidden: mut ready, unbuilt, .. } = self.new_indexes().await?;
        ready.retain(|it| !unbuilt.contains(it));
        if ready.is_empty() {
            return Ok(None);
        }
        let builder = self.keep_those_built_by_peers(&mut ready, version).await?;
        if ready.is_empty() {
            return Ok(builder);
        }
        let deadline = Instant::now() + DECREE_TIME;
        self.catch_up_on_decrees(deadline).await?;
        let _turn = self.turn_to_propose(deadline).await?;
        // Read in this order, a base can only be older than the rest, which voters refuse.
        let base = self.with_fleet_state(FleetState::schema_number).await?;
        let (catalog, hidden) = (self.catalog().await?, self.new_indexes().await?.hidden);
        ready.retain(|it| hidden.contains(it));
        if ready.is_empty() {
            return Ok(builder);
        }
        // No write depends on which side of this change it falls, so none is held back for the vote.
        let change = Change::showing(&catalog, &ready).encode().into();
        let decree = Decree::Migration(Box::new(Migration { base, change, key: None, rows: None }));
        match self.0.engine.propose_promptly(decree, DECREE_TIME, DECREE_TIME).await {
            Err(Refusal::Stale) => {}
            outcome => {
                self.decided(outcome)?;
                tracing::info!("index {} is in use", ready.join(", "));
            }
        }
        Ok(builder)
    }

    async fn keep_those_built_by_peers(
        &self,
        indexes: &mut Vec<String>,
        version: u64,
    ) -> Result<Option<Builder>, ApiError> {
        let peers = self.0.engine.inspect(|running| {
            let staleness = running.staleness().map(|it| it.as_micros() as u64);
            let liveness = running.engine.liveness(staleness);
            let members = running.engine.fleet_state().members();
            let peers =
                members.filter(|(id, _)| running.member != *id && liveness.get(id) != Some(&false));
            Vec::from_iter(peers.map(|(_, member)| member.member_info.clone()))
        });
        let (mut answers, mut builder) = (JoinSet::new(), None);
        for peer in peers.await.ok_or_else(|| self.not_ready())? {
            let node = self.clone();
            answers
                .spawn(async move { Some((peer.name, node.new_indexes_at(peer.address).await?)) });
        }
        while !indexes.is_empty()
            && let Some(answer) = answers.join_next().await
        {
            let Ok(Some((name, theirs))) = answer else { continue };
            let is_lacking =
                |it: &mut String| theirs.version < version || theirs.unbuilt.contains(it);
            if indexes.extract_if(.., is_lacking).count() > 0 {
                builder = Some(Builder { name, has_failed: theirs.has_failed });
            }
        }
        Ok(builder)
    }

    /// Waits until the indexes that the order made are in use, and otherwise gives a note.
    pub(super) async fn await_indexes(
        &self,
        order: &Order,
        started: Instant,
        options: &WriteOptions,
        cancel: &mut Cancel<'_>,
    ) -> Option<String> {
        let mut awaited = self.0.disk.stats().new_indexes;
        awaited.retain(|index| {
            let mut words = order.ddl.iter().flat_map(|sql| tokens(sql));
            words.any(|word| word.unquoted().eq_ignore_ascii_case(index))
        });
        let left = options.timeout.map_or(Duration::MAX, |it| it.saturating_sub(started.elapsed()));
        let mut builder = None;
        let _ = cancel.unless(timeout(left, self.bring_into_use(&awaited, &mut builder))).await;
        let stats = self.0.disk.stats();
        awaited.retain(|it| stats.new_indexes.contains(it));
        let lacking = match builder {
            _ if awaited.is_empty() => return None,
            _ if awaited.iter().any(|it| stats.unbuilt.contains(it)) => {
                "this node has yet to build".to_owned()
            }
            Some(Builder { name, .. }) => format!("{name} has yet to build"),
            None => "the fleet has yet to start using".to_owned(),
        };
        Some(format!("the change is made, but {lacking} index {}", awaited.join(", ")))
    }

    /// It gives up if a build fails, a peer takes too long, or the voters are out of reach.
    async fn bring_into_use(&self, indexes: &[String], builder: &mut Option<Builder>) {
        let (began, mut own_time) = (Instant::now(), Duration::ZERO);
        loop {
            let stats = self.0.disk.stats();
            let has_any = |list: &[String]| indexes.iter().any(|it| list.contains(it));
            if !has_any(&stats.new_indexes) || stats.index_error.is_some() {
                return;
            } else if has_any(&stats.unbuilt) {
                sleep(POLL_EVERY).await;
                own_time = began.elapsed();
                continue;
            }
            let Ok(latest) = self.try_to_show_indexes().await else { return };
            *builder = latest;
            match builder {
                _ if began.elapsed() > PATIENCE + 3 * own_time => return,
                Some(Builder { has_failed: true, .. }) => return,
                Some(_) => sleep(self.pause_between_questions()).await,
                None => sleep(POLL_EVERY).await,
            }
        }
    }
}
