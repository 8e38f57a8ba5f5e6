//! Translates a statement again when the schema has changed between its translation and its run.

use meshrow_store::SCHEMA_CHANGED;

use super::Session;
use crate::error::{Error, Result};
use crate::sql::{Command, CopyKind};

impl Session {
    /// Gives the error back, unless the command should be translated again and run once more.
    /// `tried` has the id of the schema on which it was last tried again.
    pub(super) async fn try_again(
        &mut self,
        tried: &mut Option<u64>,
        command: &Command,
        error: Error,
    ) -> Result<()> {
        let can_repeat = match command {
            Command::Copy(copy) => !matches!(copy.kind, CopyKind::From(..)),
            Command::Cursor(_) => true,
            other => matches!(other, Command::Read { .. } | Command::Write(_) | Command::Ddl(_)),
        };
        if error.message != SCHEMA_CHANGED || !can_repeat {
            return Err(error);
        }
        let (node, number) = (&self.server.node, self.server.node.schema_edition());
        let schema = self.server.schemas.live(node, number, true).await?;
        // If it fails twice on one schema, it is an earlier statement that no longer fits.
        let is_new = tried.replace(schema.id) != Some(schema.id);
        self.live = Some((number, schema));
        if is_new { Ok(()) } else { Err(error) }
    }
}
