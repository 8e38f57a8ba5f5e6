//! The thread that runs linearizable writes while this node leads a term.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Instant;

use meshrow_core::engine::Event;
use meshrow_core::ids::Micros;
use meshrow_core::term::{Input, Task};
use meshrow_store::{Error, Keys, Live, Lives, Sequencer, Workspace};

use crate::large::Link;
use crate::writer::replica::Replica;

/// After a failure it answers nothing more in that term, so the voters soon begin another.
pub fn run(link: &Link, tasks: &Receiver<Option<Task>>) {
    let mut sequencer: Option<Sequencer> = None;
    loop {
        let task = match sequencer.as_ref().and_then(Sequencer::lets_go_at) {
            Some(at) => tasks.recv_timeout(at.saturating_duration_since(Instant::now())),
            None => tasks.recv().map_err(RecvTimeoutError::from),
        };
        let outcome = match task {
            Err(RecvTimeoutError::Timeout) => sequencer.as_mut().map_or(Ok(()), Sequencer::let_go),
            Ok(Some(Task::Execute { stamp, slot, requests })) => {
                if slot == 1 {
                    sequencer =
                        Some(Sequencer::new(&link.shared.db_path, link.shared.options.limits));
                }
                let Some(sequencer) = &mut sequencer else { continue };
                let ran = catch_unwind(AssertUnwindSafe(|| {
                    sequencer.run(link, (stamp, slot), &requests)
                }));
                let ran = ran.unwrap_or_else(|_| Err(Error::Storage("it met a bug".into())));
                ran.map(|ran| link.shared.emit(link.origin, Event::Term(Input::Ran(ran))))
            }
            _ => return,
        };
        if let Err(error) = outcome {
            tracing::warn!(%error, "this node gives up leading the linearizable tables");
            sequencer = None;
        }
    }
}

impl Link {
    fn on_replica<T: Send + 'static>(
        &self,
        task: impl FnOnce(&mut Replica) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let outcome = self.on_writer(|writer| Ok(task(&mut writer.replica)));
        outcome.unwrap_or_else(|error| Err(Error::Storage(error.to_string())))
    }
}

impl Live for Link {
    fn show(&self, mut workspace: Box<Workspace>) -> Result<Option<Box<Workspace>>, Error> {
        self.on_replica(move |it| {
            Ok(it.db.show(&mut workspace, &it.fleet_state)?.then_some(workspace))
        })
    }

    fn lives(&self, keys: Keys) -> Result<Lives, Error> {
        self.on_replica(move |it| it.db.lives(&keys))
    }

    fn place(&self) -> (u64, Micros) {
        let committed = &self.shared.committed.lock().fleet_state;
        (committed.schema_number(), committed.prune_point())
    }
}
