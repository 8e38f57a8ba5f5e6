//! Logs each step of a sample of the writes, to show where their lag comes from.
//!
//! Every node picks the same sample, so the logs of a fleet can be joined.

use meshrow_core::engine::{Action, Event};
use meshrow_core::ids::{Micros, TxnId};
use meshrow_core::wire::{Envelope, Message};
use tracing::{Level, debug};

const TARGET: &str = "meshrow_hops";
const ONE_IN: u64 = 64;

#[derive(Default)]
pub(super) struct Hops {
    /// A batch goes to many peers in a row, and only its first copy is logged.
    last_sent: Option<Push>,
}

/// The receiver's duty, and the sampled writes.
type Push = (&'static str, Vec<TxnId>);

impl Hops {
    /// `age` is how long ago it happened.
    pub fn on_event(&self, event: &Event, age: Micros) {
        match event {
            _ if !is_wanted() => {}
            Event::Frame { from, frame } => {
                let (duty, ids) = push_in(frame).unwrap_or_default();
                for TxnId { origin, version } in ids {
                    debug!(target: TARGET, %origin, version, duty, %from, "got");
                }
            }
            Event::Committed(txns) => {
                for TxnId { origin, version } in txns.iter().map(|it| it.id()).filter(is_sampled) {
                    debug!(target: TARGET, %origin, version, micros_ago = age, "committed");
                }
            }
            _ => {}
        }
    }

    pub fn on_action(&mut self, action: &Action) {
        match action {
            _ if !is_wanted() => {}
            Action::Send { frame, .. } => {
                let Some(push) = push_in(frame).filter(|it| self.last_sent.as_ref() != Some(it))
                else {
                    return;
                };
                let (duty, ids) = &*self.last_sent.insert(push);
                for TxnId { origin, version } in ids {
                    debug!(target: TARGET, %origin, version, duty, "sent");
                }
            }
            Action::Apply(txn) if is_sampled(&txn.id()) => {
                let TxnId { origin, version } = txn.id();
                debug!(target: TARGET, %origin, version, "ready");
            }
            _ => {}
        }
    }
}

fn is_wanted() -> bool {
    tracing::enabled!(target: TARGET, Level::DEBUG)
}

fn is_sampled(id: &TxnId) -> bool {
    id.origin.0.wrapping_add(id.version).is_multiple_of(ONE_IN)
}

/// `None` unless the frame pushes the start of a sampled write.
fn push_in(frame: &[u8]) -> Option<Push> {
    let Message::Overlay(message) = Envelope::decode(frame).ok()?.message else { return None };
    let starts = message.fragments().iter().filter(|it| it.index == 0);
    let ids: Vec<_> = starts.map(|it| it.id).filter(is_sampled).collect();
    Some((message.duty_name()?, ids)).filter(|(_, ids)| !ids.is_empty())
}
