//! [Holds](meshrow_store::Holds) the plain rows that one of this node's transactions uses on the leader.

use std::future::poll_fn;
use std::sync::Arc;
use std::time::Duration;

use meshrow_model::{ApiError, Code};
use meshrow_store::{Hold, NamedRows, Request};
use tokio::runtime::Handle;

use crate::Disk;
use crate::client::barricade;
use crate::threads::shared::Shared;
use crate::writer::queue::{Terms, Work};

/// Between tries to get a place among the writer's writes.
const PAUSE: Duration = Duration::from_millis(10);

/// While it lives, this node's writes to some rows wait.
pub struct HeldRows {
    shared: Arc<Shared>,
    /// Present until it is dropped.
    hold: Option<Hold>,
}

impl Disk {
    /// Returns once every write of this node's that changes these rows has either committed, or waits.
    pub async fn hold(&self, rows: NamedRows) -> Result<HeldRows, ApiError> {
        let hold = self.shared.holds.for_claim(rows);
        poll_fn(|context| hold.poll(context.waker())).await;
        let only_queues = !hold.may_precede_a_slow_write();
        let held = HeldRows { shared: self.shared.clone(), hold: Some(hold) };
        barricade::admit_claim(&self.shared).await?;
        await_turn(&self.shared, only_queues).await.map(|()| held)
    }
}

/// Sends the writer a write that changes nothing. Unless it `only_queues`, it passes a slow one as any other does.
async fn await_turn(shared: &Shared, only_queues: bool) -> Result<(), ApiError> {
    let nothing = Arc::new(Request::Statements(vec!["SELECT 1".into()].into()));
    let terms = Terms { only_queues, ..Terms::default() };
    let answer = shared.submit(Work::Client(nothing, Duration::MAX), terms)?;
    answer.await.map_err(|_| shared.queue.lock().refusal())?.map(drop)
}

impl Drop for HeldRows {
    fn drop(&mut self) {
        let Some(hold) = self.hold.take().filter(Hold::yield_to_writes) else { return };
        let shared = self.shared.clone();
        release_writes(&shared);
        let give_way = async move {
            while await_turn(&shared, true).await.is_err_and(|it| it.code == Code::Overloaded) {
                tokio::time::sleep(PAUSE).await;
            }
            // The writer may have been just about to set one aside.
            release_writes(&shared);
            drop(hold);
        };
        // There is no runtime once the process is ending.
        drop(Handle::try_current().map(|runtime| runtime.spawn(give_way)));
    }
}

fn release_writes(shared: &Shared) {
    shared.queue.lock().schedule.release();
    shared.wake.notify_one();
}
