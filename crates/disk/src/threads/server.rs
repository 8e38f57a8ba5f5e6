//! A thread for the engine's disk work that need not wait for the writer: serving pulls, staging
//! fragments and saving votes.

use std::collections::VecDeque;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use meshrow_core::consensus::Vote;
use meshrow_core::engine::{Event, Found, Want};
use meshrow_core::ids::{Address, MemberId, TxnId};
use meshrow_core::txn::{Fragment, Txn};
use meshrow_log::Reader;

use crate::directory::vote;
use crate::large::preview::Previews;
use crate::snapshot::Context;
use crate::staging::{COPIES, Staging};
use crate::threads::shared::Shared;

const LOOK_EVERY: Duration = Duration::from_millis(500);

pub enum Errand {
    Serve { request: u64, wants: Vec<Want>, budget_bytes: usize },
    Stage(Fragment),
    ServeStaged { request: u64, id: TxnId, indexes: Vec<u32> },
    Assemble(TxnId),
    Discard(TxnId),
    Preview(Address, Txn),
    SaveVote(MemberId, Vote),
    Stop,
}

pub fn run(context: &Context, errands: Receiver<Errand>) {
    let Context { dir, run, log } = context;
    let (shared, origin) = (&*run.shared, run.origin);
    let mut staging = Staging::new(dir.scratch());
    let mut previews = Previews::new(run.link());
    let (mut waiting, mut next_look) = (Vec::new(), Instant::now());
    let mut taken = VecDeque::new();
    loop {
        if Instant::now() >= next_look {
            next_look = Instant::now() + LOOK_EVERY;
            shared.shown.mark.lock().tend();
            previews.tend();
            look_for_room(context, &mut staging, &mut waiting);
        }
        let errand = match taken.pop_front().map_or_else(|| errands.recv_timeout(LOOK_EVERY), Ok) {
            Err(RecvTimeoutError::Timeout) => continue,
            errand => errand.unwrap_or(Errand::Stop),
        };
        match errand {
            Errand::Serve { request, wants, budget_bytes } => {
                let found = serve(shared, log, &wants, budget_bytes).unwrap_or(Found::Gone);
                shared.emit(origin, Event::Served { request, found });
            }
            Errand::Stage(fragment) => {
                shared.stats.lock().piece_bytes_in += fragment.data.len() as u64;
                staging.stage(&fragment);
            }
            Errand::ServeStaged { request, id, indexes } => {
                let fragments = indexes.into_iter().filter_map(|index| staging.fragment(id, index));
                shared.emit(
                    origin,
                    Event::Served { request, found: Found::Fragments(fragments.collect()) },
                );
            }
            Errand::Assemble(id) if !id.is_provisional() && staging.too_large(id).is_some() => {
                waiting.push(id)
            }
            Errand::Assemble(id) => {
                shared.emit(origin, Event::Assembled { id, txn: staging.assemble(id) });
            }
            Errand::Discard(id) => staging.discard(id),
            Errand::Preview(from, txn) => previews.add(from, txn),
            Errand::SaveVote(member, vote) => {
                taken.extend(errands.try_iter());
                let (vote, count) = latest_vote(vote, &mut taken);
                let step = shared.shown.mark.lock().move_for(&vote);
                match vote::save(dir, member, &vote, step) {
                    Ok(()) => {
                        shared.shown.mark.lock().note_vote(&vote);
                        (0..count).for_each(|_| shared.emit(origin, Event::VoteSaved));
                    }
                    Err(error) => shared.fail(origin, error),
                }
            }
            Errand::Stop => return shared.stats.lock().unstaged = None,
        }
    }
}

/// Takes the later votes out of `errands`, and gives the last with the number that it stands for. Each replaces the one
/// before, so a slow disk need not fall ever further behind.
fn latest_vote(mut vote: Vote, errands: &mut VecDeque<Errand>) -> (Vote, usize) {
    let before = errands.len();
    errands.retain_mut(|errand| {
        let Errand::SaveVote(_, later) = errand else { return true };
        vote = std::mem::take(later);
        false
    });
    (vote, 1 + before - errands.len())
}

/// The engine fetches a transaction again as soon as it hears that its fragments were lost. So for
/// one that the disk had no room for, it hears that only once there is.
fn look_for_room(context: &Context, staging: &mut Staging, waiting: &mut Vec<TxnId>) {
    let (shared, mut cause) = (&*context.run.shared, None);
    waiting.retain(|&id| {
        let is_held = shared.committed.lock().fleet_state.contains(id);
        let Some(bytes) = staging.too_large(id).filter(|_| !is_held) else {
            shared.emit(context.run.origin, Event::Assembled { id, txn: staging.assemble(id) });
            return false;
        };
        cause = Some(format!(
            "a peer's transaction of {} MiB waits until the disk has {} MiB free",
            bytes >> 20,
            (COPIES * bytes).div_ceil(1 << 20)
        ));
        true
    });
    shared.stats.lock().unstaged = cause;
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

#[cfg(test)]
mod tests {
    use meshrow_core::replica::trust::DiskTrust;

    use super::*;

    #[test]
    fn waiting_votes_are_saved_as_one_and_other_errands_stay() {
        let vote = |trust| {
            let mut vote = Vote::default();
            vote.trust = trust;
            vote
        };
        let save = |trust| Errand::SaveVote(MemberId(1), vote(trust));
        let mut errands =
            [save(DiskTrust::Unvouched), Errand::Stop, save(DiskTrust::Vouched)].into();
        assert_eq!(
            latest_vote(vote(DiskTrust::Image), &mut errands),
            (vote(DiskTrust::Vouched), 3)
        );
        assert!(matches!(errands.make_contiguous(), [Errand::Stop]));
    }
}
