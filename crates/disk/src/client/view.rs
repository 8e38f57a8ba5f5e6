//! Private views of the database, for writes whose statements run away from the writer.

use std::sync::Arc;

use meshrow_model::ApiError;
use meshrow_store::{Exposure, Workspace};

use crate::Error;
use crate::large::peer::has_room;
use crate::threads::shared::Shared;
use crate::writer::Writer;
use crate::writer::command::OpenView;
use crate::writer::replica::Replica;

/// With a still that it may turn to, if there is room for one.
pub type Opened = (Workspace, Option<Exposure>);

/// A workspace on the latest commit that knows which transactions it holds, so that its inserts
/// get no credit for deletes that come later. This blocks.
pub fn open(shared: &Shared) -> Result<Workspace, ApiError> {
    loop {
        let mut workspace = Workspace::open(&shared.db_path)?;
        workspace.stand_by()?;
        if let Some((mut workspace, exposure)) = shared.ask(OpenView(workspace))?? {
            exposure.into_iter().for_each(|it| workspace.detach_when_in_the_way(it));
            return Ok(workspace);
        }
    }
}

/// Only between the writer's batches are the file and the fleet state surely in step.
pub fn show(
    writer: &mut Writer,
    mut workspace: Workspace,
) -> Result<meshrow_store::Result<Option<Opened>>, Error> {
    let has_room = has_room(writer.shared, 0);
    let Replica { db, fleet_state, .. } = &mut writer.replica;
    let exposure = has_room.then(|| db.still(&writer.shared.scratch()));
    if matches!(exposure, Some(Err(_))) {
        // If it was the file that failed, the writer must stop too.
        db.tend()?;
    }
    let is_current = db.show(&mut workspace, fleet_state);
    writer.shared.queue.lock().views = db.views().map(|it| Arc::downgrade(&it)).collect();
    Ok(is_current.map(|it| it.then_some((workspace, exposure.and_then(Result::ok)))))
}
