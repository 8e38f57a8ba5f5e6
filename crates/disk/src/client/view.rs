//! Private views of the database, for writes whose statements run away from the writer.

use meshrow_api::ApiError;
use meshrow_store::Workspace;

use crate::threads::shared::Shared;

/// A workspace on the latest commit that knows which transactions it holds, so that its inserts
/// get no credit for deletes that come later. This blocks.
pub fn open(shared: &Shared) -> Result<Workspace, ApiError> {
    loop {
        let mut workspace = Workspace::open(&shared.db_path)?;
        workspace.stand_by()?;
        // Only between the writer's batches are the file and the fleet state surely in step.
        let shown = shared.on_writer(move |writer| {
            let is_current = writer.replica.db.show(&mut workspace, &writer.replica.fleet_state);
            Ok(is_current.map(|is_current| is_current.then_some(workspace)))
        });
        if let Some(workspace) = shown?? {
            return Ok(workspace);
        }
    }
}
