//! An empty node has nothing to merge, so an image's pages go straight into its SQLite file.

use meshrow_core::ledger::Ledger;
use meshrow_core::txn::Txn;
use meshrow_store::Graft;

use super::{Context, install};
use crate::Error;

/// Gives `None` if the node holds anything.
pub fn begin(context: &Context) -> Result<Option<Graft>, Error> {
    context.run.on_writer(|writer| {
        let replica = &mut writer.replica;
        Ok(replica.ledger.is_empty().then(|| replica.db.begin_graft()).transpose()?)
    })
}

pub fn finish(
    context: &Context,
    donor: Ledger,
    graft: Graft,
    recent: Vec<Txn>,
) -> Result<(), Error> {
    graft.sync()?;
    // The outer error is the live file's, and the inner only the snapshot's.
    context.run.on_writer(move |writer| {
        if let Err(error) = writer.replica.db.check_graft(&graft) {
            return Ok(Err(error.into()));
        }
        writer.replica.adopt(graft, donor, &recent)?;
        install::announce(writer).map(Ok)
    })?
}
