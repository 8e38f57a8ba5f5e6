//! Making the rows that travel with a schema change, in one decree.

use std::sync::Arc;
use std::time::Duration;

use meshrow_core::control::{MAX_MIGRATION_ROWS_BYTES, MigrationRows};
use meshrow_core::ids::{HlcTimestamp, OriginId};
use meshrow_history::Entry;
use meshrow_model::{ApiError, Code, StatementResult};
use meshrow_schema::Change;
use meshrow_store::Error::{Client, Unappliable};
use meshrow_store::{Limits, Local, Request, View};

use crate::client::barricade::Barricade;
use crate::client::view;
use crate::threads::shared::Shared;
use crate::writer::Writer;
use crate::writer::command::StampMigration;
use crate::{Error, random_id};

/// What a transaction's statements do once its schema change is made.
pub struct Draft {
    pub results: Vec<StatementResult>,
    /// `None` if they change no row.
    pub rows: Option<MigrationRows>,
    /// Keep it until the vote is over, so that the results stay true.
    pub barricade: Barricade,
}

/// Runs the change and then the request on a private view of the latest commit.
pub fn draft(
    shared: &Arc<Shared>,
    change: &Change,
    request: &Request,
    run_time: Duration,
) -> Result<Draft, ApiError> {
    let limits = shared.options.limits;
    let limits = Limits { run_time: limits.run_time.min(run_time), ..limits };
    let (mut barricade, source) = (Barricade::raise(shared)?, shared.source_of(request));
    barricade.hold_claims(limits.run_time)?;
    let mut local = view::open(shared)?.run_after(change, request, &limits)?;
    let room = change.room().unwrap_or(0).min(MAX_MIGRATION_ROWS_BYTES);
    if local.rows.len() > room {
        let error = format!(
            "a transaction that changes the schema may also change {} MiB of rows, and this one \
             changes {:.1}: commit the schema change first; nothing was written",
            ((room * 10) >> 20) as f64 / 10.0,
            local.rows.len() as f64 / f64::from(1 << 20),
        );
        return Err(ApiError::new(Code::TooLarge, error));
    }
    barricade.note_drafted();
    let results = std::mem::take(&mut local.results);
    if local.rows.is_empty() {
        return Ok(Draft { results, rows: None, barricade });
    }
    let before = local.before.take();
    let rows = shared.ask(StampMigration(local))??;
    let entry =
        Entry { stamp: rows.stamp, previous: 0, source, rows: rows.effects.clone(), before };
    shared.history.note_drafted(entry);
    Ok(Draft { results, rows: Some(rows).filter(|rows| !rows.effects.is_empty()), barricade })
}

/// Gives the effects a stamp, and says what they knew. The outer error is the disk's.
pub(crate) fn stamp(
    writer: &mut Writer,
    local: Local,
) -> Result<Result<MigrationRows, ApiError>, Error> {
    let (db, fleet_state) = (&mut writer.replica.db, &writer.replica.fleet_state);
    let time = writer.shared.wall().max(fleet_state.clock() + 1);
    let stamp = HlcTimestamp { time, origin: OriginId(random_id()?) };
    db.set_causal_deletes(fleet_state.has_causal_deletes());
    // The rows must meet every tombstone that their view lacked, so no seal may pass those first.
    let seen = local.view.as_ref().map_or(fleet_state, View::fleet_state);
    let settled = seen.report().settled.max(seen.prune_point());
    let effects = match db.name_tombstones(local, stamp) {
        Err(error @ (Unappliable(_) | Client(_))) => return Ok(Err(error.into())),
        named => named?,
    };
    Ok(Ok(MigrationRows { stamp, settled, deps: fleet_state.frontier(), effects }))
}
