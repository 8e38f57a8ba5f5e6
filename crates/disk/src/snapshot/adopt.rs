//! An empty node has nothing to merge, so an image's pages go straight into its SQLite file.

use meshrow_core::fleet_state::FleetState;
use meshrow_core::txn::Txn;
use meshrow_store::DirectInstall;

use super::{Context, install};
use crate::Error;
use crate::writer::Writer;
use crate::writer::command::{AdoptSnapshot, BeginAdoption};

/// Gives `None` if the node holds anything.
pub fn begin(context: &Context) -> Result<Option<DirectInstall>, Error> {
    context.run.ask(BeginAdoption)
}

pub fn begin_install(Writer { replica, .. }: &mut Writer) -> Result<Option<DirectInstall>, Error> {
    Ok(replica.fleet_state.is_empty().then(|| replica.db.begin_direct_install()).transpose()?)
}

pub fn finish(
    context: &Context,
    donor: FleetState,
    direct_install: DirectInstall,
    recent: Vec<Txn>,
) -> Result<(), Error> {
    direct_install.sync()?;
    context.run.ask(AdoptSnapshot(direct_install, donor, recent))?
}

/// The outer error is the live file's, and the inner only the snapshot's.
pub fn take_pages(
    writer: &mut Writer,
    direct_install: DirectInstall,
    donor: FleetState,
    recent: Vec<Txn>,
) -> Result<Result<(), Error>, Error> {
    if let Err(error) = writer.replica.db.check_direct_install(&direct_install) {
        return Ok(Err(error.into()));
    }
    writer.replica.adopt(direct_install, donor, &recent)?;
    writer.shared.refusals.lock().clear();
    install::announce(writer).map(Ok)
}
