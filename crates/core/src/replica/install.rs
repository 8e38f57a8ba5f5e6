//! How a snapshot becomes a node's state.
//!
//! The slow work is done on a *draft*, a file that nobody reads, while the node runs on:
//!
//! 1. The host notes the node's state at one moment, and merges the two. An image of changes goes into
//!    a copy of the node's file. An image of pages is the draft, and takes the node's own changes.
//!    Either way the draft first makes any schema changes that only the other side has.
//! 2. It lets the draft [`follow`] what the node has logged since that moment, and gives it the [`Sequel`].
//! 3. Between two of the writer's batches, it calls [`finish_merge`].
//!
//! An expelled node keeps nothing, so its draft is the image as it came, and it calls [`replace`].

use super::sequel::Sequel;
use crate::control::{Control, Decree};
use crate::fleet_state::{FleetState, Install};
use crate::ids::MemberId;
use crate::transfer::Manifest;
use crate::txn::Txn;

/// Whether a node that holds `local` has anything to merge into an image of pages.
pub fn has_own(local: &FleetState, image: &Manifest) -> bool {
    let donor = &image.fleet_state;
    local.is_ahead_anywhere(donor)
}

/// The fleet state of a node that holds `local`, once it has merged the image.
pub fn merged_fleet_state(
    local: &FleetState,
    image: &Manifest,
    me: MemberId,
) -> Result<FleetState, &'static str> {
    match image.plan(local, me, false) {
        Install::Merge(fleet_state) => Ok(*fleet_state),
        Install::Replace => Err("this node's state can no longer be kept"),
        Install::Refuse(why) => Err(why),
    }
}

pub trait Draft {
    type Error;

    fn apply_rows(&mut self, txn: &Txn) -> Result<(), Self::Error>;
    /// Does nothing unless the decree is the next change to the draft's schema.
    fn apply_decree(&mut self, number: u64, decree: &Decree) -> Result<(), Self::Error>;
}

/// Gives the draft one transaction of the node's log. It may have pruned the tombstones that hid
/// the rows of one that `donor` holds, so those are not applied again.
pub fn follow<D: Draft>(draft: &mut D, donor: &FleetState, txn: &Txn) -> Result<(), D::Error> {
    match txn.control() {
        None if !donor.contains(txn.id()) => draft.apply_rows(txn),
        Some(Control::Decree { number, decree }) => draft.apply_decree(*number, decree),
        _ => Ok(()),
    }
}

/// A node's storage and its draft, while the writer waits.
pub trait Handover {
    type Error;

    fn member(&self) -> MemberId;
    fn fleet_state(&self) -> &FleetState;
    /// Lets the draft [`follow`] the log to its end.
    fn follow_log(&mut self) -> Result<(), Self::Error>;
    /// Saves the transactions that the node holds and `donor` lacks, for the operator.
    fn keep_stranded(&mut self, donor: &FleetState) -> Result<(), Self::Error>;
    /// Writes in the draft that it holds exactly `fleet_state`, and that this node's log continues
    /// it.
    fn label(&mut self, fleet_state: &FleetState) -> Result<(), Self::Error>;
    /// Makes the directory a new member, and hides its file from other programs.
    fn become_new_member(&mut self) -> Result<(), Self::Error>;
    /// Puts the draft in place of the live file, in one step that a crash cannot divide.
    fn swap(&mut self, fleet_state: FleetState) -> Result<(), Self::Error>;
    /// Makes the directory the member that it was, with the vote that it had.
    fn resume_as(&mut self, member: MemberId) -> Result<(), Self::Error>;
}

#[derive(Debug)]
pub enum Failure<E> {
    Refused(&'static str),
    /// Only the snapshot is lost.
    Draft(E),
    /// The node's own storage must be recovered.
    Live(E),
}

/// The node has gone on since the merge began, so the image is judged again.
pub fn finish_merge<H: Handover>(
    node: &mut H,
    image: &Manifest,
    sequel: &Sequel,
) -> Result<(), Failure<H::Error>> {
    let fleet_state = merged_fleet_state(node.fleet_state(), image, node.member())
        .and_then(|merged| sequel.add_to(merged))
        .map_err(Failure::Refused)?;
    node.follow_log().and_then(|()| node.label(&fleet_state)).map_err(Failure::Draft)?;
    node.swap(fleet_state).map_err(Failure::Live)
}

/// Takes the donor's state as it is. The node must have stopped answering, and must start again.
pub fn replace<H: Handover>(node: &mut H, donor: &FleetState) -> Result<(), Failure<H::Error>> {
    if let Install::Refuse(why) = node.fleet_state().plan_install(donor, node.member(), true) {
        return Err(Failure::Refused(why));
    }
    node.keep_stranded(donor).and_then(|()| node.label(donor)).map_err(Failure::Draft)?;
    let kept = Some(node.member()).filter(|me| node.fleet_state().must_keep_seat(donor, *me));
    // First, so that no crash can leave the old member with a state that it may not have.
    node.become_new_member().map_err(Failure::Live)?;
    node.swap(donor.clone()).map_err(Failure::Live)?;
    // Its next start is that of any disk which has been rolled back.
    kept.map_or(Ok(()), |me| node.resume_as(me)).map_err(Failure::Live)
}
