//! A shadow on which a transaction's work is done before that transaction exists.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};

use meshrow_core::control::Control;
use meshrow_core::ids::OriginId;
use meshrow_core::txn::Txn;
use meshrow_store::Commit;
use parking_lot::Mutex;

use super::peer::{Applied, has_room, note_loss};
use super::{Link, Staged, Unlogged};
use crate::Error;
use crate::writer::Writer;
use crate::writer::command::WeighChange;

/// The log keeps all that the shadow must follow, for as long as this lives.
pub struct Early {
    /// The run that it was made in.
    origin: OriginId,
    done: Receiver<(Staged, Unlogged)>,
    shadow: Option<(Staged, Unlogged)>,
    _wanted: Sender<()>,
}

impl Early {
    /// Does `work` on a thread of its own. That gives the shadow, unless it finds that none is wanted.
    pub(super) fn start(
        link: Link,
        work: impl FnOnce(&Link) -> Result<Option<Staged>, Error> + Send + 'static,
    ) -> Self {
        let ((finish, done), (_wanted, dropped)) = (mpsc::channel(), mpsc::channel());
        let origin = link.origin;
        // Without a thread there is no shadow.
        let _ = link.spawn(move |link| {
            let _no_trimming = link.shared.trimming.read();
            let began = Unlogged::so_far(&link.shared);
            let outcome = catch_unwind(AssertUnwindSafe(|| work(link).inspect_err(note_loss)));
            if let Ok(Ok(Some(staged))) = outcome
                && finish.send((staged, began)).is_ok()
            {
                let _ = dropped.recv();
            }
        });
        Self { origin, done, shadow: None, _wanted }
    }

    fn wait(&mut self) {
        self.shadow = self.shadow.take().or_else(|| self.done.recv().ok());
    }

    /// Waits for the shadow, and gives it unless it has missed a change. The caller must keep the log from now on.
    pub(super) fn finish(mut self, link: &Link) -> Option<(Staged, Unlogged)> {
        self.wait();
        self.shadow.filter(|(_, began)| {
            self.origin == link.origin && *began == Unlogged::so_far(&link.shared)
        })
    }
}

/// A heavy schema change of this node's, made on a shadow before the vote. The node's writes wait from the vote until
/// the change shows, so little may be left to do by then.
pub struct EarlyChange {
    change: Vec<u8>,
    early: Mutex<Option<Early>>,
}

impl EarlyChange {
    /// It blocks. It gives nothing if the writer can make the encoded `change` quickly.
    pub(crate) fn make(link: Link, change: Vec<u8>) -> Option<Arc<Self>> {
        let copy = change.clone();
        (link.ask(WeighChange(change.clone())).ok()? && has_room(&link.shared, 0)).then_some(())?;
        let mut early = Early::start(link.clone(), move |link| {
            let mut staged = link.shadow()?;
            staged.db.begin()?;
            let is_next = staged.db.apply_schema(&copy)?;
            staged.db.commit()?;
            Ok(is_next.then_some(staged))
        });
        early.wait();
        let made = Arc::new(Self { change, early: Mutex::new(Some(early)) });
        *link.shared.early_change.lock() = Arc::downgrade(&made);
        Some(made)
    }

    /// The shadow, if this node has one for the transaction's decree.
    pub(super) fn take(link: &Link, txn: &Txn) -> Result<Option<Applied>, Error> {
        let Some(Control::Decree { decree, .. }) = txn.control() else { return Ok(None) };
        let Some((change, rows)) = decree.schema_change() else { return Ok(None) };
        let made = link.shared.early_change.lock().upgrade().filter(|it| it.change == *change);
        let early = made.and_then(|it| it.early.lock().take());
        let Some((mut staged, began)) = early.and_then(|it| it.finish(link)) else {
            return Ok(None);
        };
        staged.follow(&link.log()?)?;
        staged.db.begin()?;
        let row_count = rows.map_or(Ok(0), |it| staged.db.apply_rows(it.stamp, &it.effects))?;
        let news = Commit { schema: true, ..staged.db.news() };
        staged.db.commit()?;
        Ok(Some(Applied { staged, news, row_count, began }))
    }
}

pub(crate) fn is_heavy(writer: &mut Writer, change: Vec<u8>) -> Result<bool, Error> {
    Ok(writer.replica.db.is_heavy_change(&change))
}
