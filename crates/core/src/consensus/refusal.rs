//! Why a request for a decree failed.

use crate::ids::{Address, MemberId};

/// Why a request did not succeed. Only after `Undecided` can it still take effect.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error(
        "nothing changed: no majority of the voters answered (silent: {silent:?}; restarted and waiting for other voters: {recovering:?})"
    )]
    NoMajority { silent: Vec<MemberId>, recovering: Vec<MemberId> },
    #[error(
        "nothing changed: time ran out, because other decrees kept the voters busy, their disks or links are slow, or this node is behind; try again"
    )]
    Busy,
    #[error("nothing changed: another decree came first, and this one no longer applies")]
    Stale,
    #[error(
        "nothing changed: too few of the voters that would be left are running; wait for any that are joining, or first retire those that are gone"
    )]
    TooFewLeft,
    #[error("nothing changed: no other member is running and staying, so this one cannot leave")]
    NobodyStays,
    #[error("nothing changed: member {0} is running")]
    Running(MemberId),
    #[error("nothing changed: a majority of the voters answers, so there is no need for force")]
    MajorityAnswers,
    #[error("nothing changed: members that are not voters are silent too: {0:?}")]
    Unheard(Vec<MemberId>),
    #[error(
        "nothing changed: the node at {0} holds decrees that this one lacks, so force here would fork the fleet. Try again once this node has caught up, or use force on that one. If that one waits at its start for members that are gone, start it once with --trust-disk"
    )]
    Behind(Address),
    #[error(
        "nothing changed: the voter at {0} is running but cannot vote yet, and it alone may know of the last schema change. If it waits at its start for members that are gone, start it once with --trust-disk. Then try again"
    )]
    Voiceless(Address),
    #[error(
        "nothing changed: the node at {0} is still running, and is only slow or partly cut off, so force could fork the fleet. Mend its network or its load. If it is to go, stop it first"
    )]
    Alive(Address),
    #[error(
        "nothing changed: the voters agreed on a decree that this node cannot apply: a seal, after which a rolled-back disk spread older writes; if every node says so, retire that disk's member with force"
    )]
    Blocked,
    #[error("the voters were asked but no decision arrived in time; it may still take effect")]
    Undecided,
}
