//! Leases, and rows that expire.
//!
//! Both rest on one rule: the fleet deletes by itself only keys that nobody will need again. Such a
//! delete is safe however late it arrives, so it is an ordinary transaction.
//!
//! - The node that grants a lease is its [`Holder`]. It alone times the lease, inserts its rows and
//!   deletes them, so a renewal is local.
//! - Readers see a lease only while its holder has a [`Presence`] row. A [`Janitor`] deletes that row
//!   when the member falls silent, and the member writes another when it returns.
//! - Janitors also [`Sweep`] the rows whose deadline has passed.
//!
//! The host reads the tables, asks the engine for an [`Outlook`], and writes what these decide.

mod holder;
mod janitor;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::str::FromStr;

pub use self::holder::{Holder, MAX_STEP, TTLS};
pub use self::janitor::{Janitor, Sweep, Verdicts};
use crate::ids::{MemberId, Micros};

/// A lease's id. Its text begins with its holder's, so a range of an index finds a member's rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LeaseId {
    pub holder: MemberId,
    pub nonce: u64,
}

impl LeaseId {
    /// The texts of this member's ids lie between these two.
    pub fn bounds(holder: MemberId) -> [String; 2] {
        [format!("{holder}-"), format!("{holder}.")]
    }
}

impl fmt::Display for LeaseId {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{}-{:016x}", self.holder, self.nonce)
    }
}

impl FromStr for LeaseId {
    type Err = ();

    /// Takes only the one spelling, since tables compare ids as text.
    fn from_str(text: &str) -> Result<Self, ()> {
        let number = |digits: &str| {
            let is_digit = |it| matches!(it, b'0'..=b'9' | b'a'..=b'f');
            let is_exact = digits.len() == 16 && digits.bytes().all(is_digit);
            u64::from_str_radix(digits, 16).ok().filter(|_| is_exact).ok_or(())
        };
        let (holder, nonce) = text.split_once('-').ok_or(())?;
        Ok(Self { holder: MemberId(number(holder)?), nonce: number(nonce)? })
    }
}

/// A row that shows its member's leases to readers. No nonce is used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Presence {
    pub member: MemberId,
    pub nonce: u64,
}

/// What the engine knows at one moment. Its times are on the steady clock, except for `passed`.
#[derive(Clone, Debug, Default)]
pub struct Outlook {
    pub now: Micros,
    /// Whether the node speaks for its member. A clone does not.
    pub has_voice: bool,
    /// Whether it is in touch with most voters.
    pub has_voters: bool,
    /// Whether it has peers, and none seems to serve or has just been heard.
    pub is_alone: bool,
    /// How many members of its region seem to run, itself included, and how many there are.
    pub region: (usize, usize),
    /// Present if the node is a janitor.
    pub duty: Option<Duty>,
}

#[derive(Clone, Debug, Default)]
pub struct Duty {
    /// How many janitors come before this one.
    pub turn: u32,
    /// The members that are found dead, each with the start of the silence that witnesses proved.
    /// One that another has replaced counts as found dead just now, or when that asked for its place.
    pub silent: BTreeMap<MemberId, Micros>,
    /// The members that are not retired.
    pub members: BTreeSet<MemberId>,
    /// When the node last held all that most voters did.
    pub fresh_at: Option<Micros>,
    /// A time of day that most clocks have passed.
    pub passed: Option<Micros>,
}
