//! The host's input queue, which batches notices of peers' commits.
//!
//! A busy node commits hundreds of times a second, and the engine seldom needs to react. So the
//! host may *doze*: those notices then wait until something else wakes it.

use std::sync::Arc;
use std::time::Instant;

use meshrow_core::engine::Event;
use meshrow_core::ids::OriginId;
use meshrow_core::txn::Txn;
use meshrow_disk::Notice;
use parking_lot::Mutex;
use tokio::sync::mpsc;

use super::Input;

/// More than this wakes the host, which may be holding further work for the writer.
const MOST_POSTPONED_BYTES: usize = 64 << 10;

#[derive(Default)]
struct Postponed {
    /// The node's own origin, while the host dozes.
    dozing: Option<OriginId>,
    commits: Vec<(Instant, Vec<Txn>)>,
    bytes: usize,
}

/// The sending end. Each sender bounds its own inputs, so the channel need not.
#[derive(Clone)]
pub(crate) struct Mailer {
    channel: mpsc::UnboundedSender<Input>,
    postponed: Arc<Mutex<Postponed>>,
}

pub(crate) struct Mailbox {
    pub channel: mpsc::UnboundedReceiver<Input>,
    postponed: Arc<Mutex<Postponed>>,
}

pub(super) fn open() -> (Mailer, Mailbox) {
    let ((sender, receiver), postponed) = (mpsc::unbounded_channel(), Arc::<Mutex<_>>::default());
    (
        Mailer { channel: sender, postponed: postponed.clone() },
        Mailbox { channel: receiver, postponed },
    )
}

impl Mailer {
    /// Inputs keep their order, since one that wakes the host takes the postponed ones with it.
    pub fn send(&self, input: Input) {
        let mut postponed = self.postponed.lock();
        match input {
            Input::Disk(Notice::Event(Event::Committed(txns))) if postponed.has_room_for(&txns) => {
                postponed.bytes += txns.iter().map(Txn::encoded_len).sum::<usize>();
                postponed.commits.push((Instant::now(), txns));
            }
            // Once the host has stopped, dropping the input tells any caller so.
            input => postponed.take().chain([input]).for_each(|it| drop(self.channel.send(it))),
        }
    }
}

impl Mailbox {
    /// Lets commits of other origins' rows wait until [`Self::rise`].
    pub fn doze(&self, own: OriginId) {
        let mut postponed = self.postponed.lock();
        postponed.dozing = self.channel.is_empty().then_some(own);
    }

    /// What was postponed. It comes before all that is in the channel.
    pub fn rise(&self) -> impl Iterator<Item = Input> + use<> {
        self.postponed.lock().take()
    }
}

impl Postponed {
    fn has_room_for(&self, txns: &[Txn]) -> bool {
        let Some(own) = self.dozing else { return false };
        txns.iter().all(|txn| txn.id().origin != own && txn.control().is_none())
            && self.bytes + txns.iter().map(Txn::encoded_len).sum::<usize>() <= MOST_POSTPONED_BYTES
    }

    fn take(&mut self) -> impl Iterator<Item = Input> + use<> {
        std::mem::take(self).commits.into_iter().map(|(at, txns)| Input::Committed(at, txns))
    }
}

#[cfg(test)]
mod tests {
    use meshrow_core::ids::TxnId;

    use super::*;

    const OWN: OriginId = OriginId(1);
    const PEER: OriginId = OriginId(2);
    const URGENT: u64 = 99;

    fn commit(origin: OriginId, version: u64, bytes: usize) -> Input {
        let txn = Txn::of_rows(TxnId { origin, version }, 1, Vec::new(), vec![0; bytes].into());
        Input::Disk(Notice::Event(Event::Committed(vec![txn])))
    }

    fn version(input: Input) -> u64 {
        match input {
            Input::Disk(Notice::Event(Event::Committed(txns))) | Input::Committed(_, txns) => {
                txns[0].id().version
            }
            _ => URGENT,
        }
    }

    fn received(mailbox: &mut Mailbox) -> Vec<u64> {
        std::iter::from_fn(|| mailbox.channel.try_recv().ok()).map(version).collect()
    }

    #[test]
    fn only_peers_small_commits_wait_and_nothing_overtakes_them() {
        let (mailer, mut mailbox) = open();
        let urgent =
            [commit(OWN, URGENT, 1), commit(PEER, URGENT, 1 << 20), Input::Seeds(Vec::new())];
        for input in urgent {
            mailbox.doze(OWN);
            [1, 2].into_iter().for_each(|version| mailer.send(commit(PEER, version, 1)));
            assert!(mailbox.channel.is_empty());
            mailer.send(input);
            mailer.send(commit(PEER, 3, 1));
            // The host has not read its mail, so it must not doze.
            mailbox.doze(OWN);
            mailer.send(commit(PEER, 4, 1));
            assert_eq!(mailbox.rise().count(), 0);
            assert_eq!(received(&mut mailbox), [1, 2, URGENT, 3, 4]);
        }
        mailbox.doze(OWN);
        mailer.send(commit(PEER, 5, 1));
        assert_eq!(mailbox.rise().map(version).collect::<Vec<_>>(), [5]);
        mailer.send(commit(PEER, 6, 1));
        assert_eq!(received(&mut mailbox), [6]);
    }
}
