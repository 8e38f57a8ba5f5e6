//! An empty node has nothing to merge, so an image's pages go straight into its SQLite file.

use meshrow_core::fleet_state::FleetState;
use meshrow_core::txn::Txn;
use meshrow_store::DirectInstall;

use super::{Context, install};
use crate::Error;

/// Gives `None` if the node holds anything.
pub fn begin(context: &Context) -> Result<Option<DirectInstall>, Error> {
    context.run.on_writer(|writer| {
        let replica = &mut writer.replica;
        Ok(replica.fleet_state.is_empty().then(|| replica.db.begin_direct_install()).transpose()?)
    })
}

pub fn finish(
    context: &Context,
    donor: FleetState,
    direct_install: DirectInstall,
    recent: Vec<Txn>,
) -> Result<(), Error> {
    direct_install.sync()?;
    // The outer error is the live file's, and the inner only the snapshot's.
    context.run.on_writer(move |writer| {
        if let Err(error) = writer.replica.db.check_direct_install(&direct_install) {
            return Ok(Err(error.into()));
        }
        writer.replica.adopt(direct_install, donor, &recent)?;
        writer.shared.refusals.lock().clear();
        install::announce(writer).map(Ok)
    })?
}
