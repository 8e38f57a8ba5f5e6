//! Private views of the database, for writes whose statements run away from the writer.

use meshrow_model::ApiError;
use meshrow_store::Workspace;

use crate::large::peer::has_room;
use crate::threads::shared::Shared;
use crate::writer::replica::Replica;

/// A workspace on the latest commit that knows which transactions it holds, so that its inserts
/// get no credit for deletes that come later. This blocks.
pub fn open(shared: &Shared) -> Result<Workspace, ApiError> {
    loop {
        let mut workspace = Workspace::open(&shared.db_path)?;
        workspace.stand_by()?;
        // Only between the writer's batches are the file and the fleet state surely in step.
        let shown = shared.on_writer(move |writer| {
            let has_room = has_room(writer.shared, 0);
            let Replica { db, fleet_state, .. } = &mut writer.replica;
            let exposure = has_room.then(|| db.still(&writer.shared.scratch()));
            if matches!(exposure, Some(Err(_))) {
                // If it was the file that failed, the writer must stop too.
                db.tend()?;
            }
            let is_current = db.show(&mut workspace, fleet_state);
            Ok(is_current.map(|is_current| is_current.then_some((workspace, exposure))))
        });
        if let Some((mut workspace, exposure)) = shown?? {
            exposure.into_iter().flatten().for_each(|it| workspace.detach_when_in_the_way(it));
            return Ok(workspace);
        }
    }
}
