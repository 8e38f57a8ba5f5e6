//! The thread that runs linearizable writes while this node leads a term.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Instant;

use meshrow_core::engine::Event;
use meshrow_core::ids::Micros;
use meshrow_core::term::{Input, Task};
use meshrow_store::{Error, Keys, Live, Lives, Sequencer, Workspace};

use crate::large::Link;
use crate::writer::Writer;
use crate::writer::command::{ReadLives, ShowToLeader};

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
                ran.map(|ran| {
                    link.shared.history.note_writers(ran.stamp, sequencer.take_writers());
                    link.shared.emit(link.origin, Event::Term(Input::Ran(ran)))
                })
            }
            _ => return,
        };
        if let Err(error) = outcome {
            tracing::warn!(%error, "this node gives up leading the linearizable tables");
            sequencer = None;
        }
    }
}

fn stopped(error: crate::Error) -> Error {
    Error::Storage(error.to_string())
}

pub fn show(
    Writer { replica, .. }: &mut Writer,
    mut workspace: Box<Workspace>,
) -> Result<Result<Option<Box<Workspace>>, Error>, crate::Error> {
    Ok(replica.db.show(&mut workspace, &replica.fleet_state).map(|it| it.then_some(workspace)))
}

pub fn lives(writer: &mut Writer, keys: Keys) -> Result<Result<Lives, Error>, crate::Error> {
    Ok(writer.replica.db.lives(&keys))
}

impl Live for Link {
    fn show(&self, workspace: Box<Workspace>) -> Result<Option<Box<Workspace>>, Error> {
        self.ask(ShowToLeader(workspace)).map_err(stopped)?
    }

    fn lives(&self, keys: Keys) -> Result<Lives, Error> {
        self.ask(ReadLives(keys)).map_err(stopped)?
    }

    fn place(&self) -> (u64, Micros) {
        let committed = &self.shared.committed.lock().fleet_state;
        (committed.schema_number(), committed.prune_point())
    }
}
