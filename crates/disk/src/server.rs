//! The thread for the engine's disk work that need not wait for the writer.

use std::sync::mpsc::Receiver;

use meshrow_core::council::Vote;
use meshrow_core::engine::{Event, Found, Want};
use meshrow_core::ids::{MemberId, TxnId};
use meshrow_core::txn::{Piece, Txn};
use meshrow_log::Reader;

use crate::shared::Shared;
use crate::snapshot::Context;
use crate::staging::Staging;
use crate::vote;

pub enum Errand {
    Serve { request: u64, wants: Vec<Want>, budget_bytes: usize },
    Stage(Piece),
    Assemble(TxnId),
    Discard(TxnId),
    SaveVote(MemberId, Vote),
    Stop,
}

pub fn run(context: &Context, errands: Receiver<Errand>) {
    let Context { dir, run, log } = context;
    let (shared, origin) = (&*run.shared, run.origin);
    let mut staging = Staging::new(dir.scratch());
    for errand in errands {
        match errand {
            Errand::Serve { request, wants, budget_bytes } => {
                let found = serve(shared, log, &wants, budget_bytes).unwrap_or(Found::Gone);
                shared.emit(origin, Event::Served { request, found });
            }
            Errand::Stage(piece) => staging.stage(&piece),
            Errand::Assemble(id) => {
                shared.emit(origin, Event::Assembled { id, txn: staging.assemble(id) });
            }
            Errand::Discard(id) => staging.discard(id),
            Errand::SaveVote(member, vote) => match vote::save(dir, member, &vote) {
                Ok(()) => shared.emit(origin, Event::VoteSaved),
                Err(error) => shared.fail(origin, error),
            },
            Errand::Stop => return,
        }
    }
}

fn serve(shared: &Shared, log: &Reader, wants: &[Want], budget_bytes: usize) -> Option<Found> {
    let pulled = log.pull(wants, budget_bytes.max(1) as u64)?;
    let txns = pulled.records.into_iter().map(|record| Txn::decode(record.payload).ok());
    Some(Found::Txns {
        txns: txns.collect::<Option<_>>()?,
        remaining_bytes: pulled.remaining,
        snapshot_bytes: shared.stats.lock().db_bytes,
    })
}
