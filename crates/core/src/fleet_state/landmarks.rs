//! Remembers the decrees other than seals for a long time, from format 3 on. Those are *landmarks*.
//!
//! A node keeps the digests of only its latest decrees, and frequent seals soon push the others
//! out. But it needs old changes of voters, members and schema for two things: to see that a peer
//! has forked from it, and to check the schema that a token names.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::FleetState;
use crate::control::Decree;
use crate::ids::MemberId;

pub(super) const LANDMARKS: usize = 16_384;
/// From format 7, so many older ones are kept from around the last seal. Seals wait for a member that is away, so
/// that is where its decrees most likely end.
pub(super) const AROUND_SEAL: usize = 4096;
/// So many of those come before the seal.
const BEFORE_SEAL: usize = 1024;

/// By their numbers. Any that are left out between two follow one that is [`UNKNOWN`].
pub(super) type Landmarks = BTreeMap<u64, Landmark>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Landmark {
    /// A short digest of the decrees up to this one.
    line: u32,
    /// The same of this one alone.
    own: u32,
}

/// In place of a decree's own digest, if only its line is known. It may have been a seal.
const UNKNOWN: u32 = 0;

/// What a fleet state remembers of the decrees up to some number. Each part is a number and a short
/// digest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Line {
    number: u64,
    /// The last of them that is no seal.
    landmark: Option<(u64, u32)>,
    /// The last of them that was forced, if that is remembered.
    forced: Option<(u64, u32)>,
}

/// The decrees that a member has passed, none of which retires it. It shows them in its handshakes,
/// since a peer that has retired it may take no frame from it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Side {
    pub member: MemberId,
    digest: u64,
    line: Line,
}

fn own_digest(decree: &Decree) -> Option<u32> {
    (!matches!(decree, Decree::Seal(_))).then(|| decree.digest_after(0) as u32)
}

impl FleetState {
    /// `decree` has just become the latest.
    pub(super) fn note_landmark(&mut self, decree: &Decree) {
        let Some(own) = own_digest(decree).filter(|_| self.has_landmarks()) else { return };
        let landmark = Landmark { line: self.latest_digest() as u32, own };
        self.decreed.landmarks.insert(self.decreed.number, landmark);
        if self.decreed.landmarks.len() > LANDMARKS {
            self.forget_landmarks();
        }
    }

    fn forget_landmarks(&mut self) {
        let mut before = self.decreed.landmarks.range(..self.decreed.seal_number).map(|it| *it.0);
        let last_spare =
            if self.has_format_7() { before.nth_back(BEFORE_SEAL) } else { Some(u64::MAX) };
        let landmarks = &mut self.decreed.landmarks;
        while landmarks.len() > LANDMARKS && landmarks.keys().next().copied() <= last_spare {
            landmarks.pop_first();
        }
        if landmarks.len() > LANDMARKS + AROUND_SEAL {
            let mut rest = landmarks.iter_mut().skip(AROUND_SEAL - 1);
            let ((_, edge), (&next, _)) = rest.next().zip(rest.next()).expect("there are more");
            edge.own = UNKNOWN;
            landmarks.remove(&next);
        }
    }

    /// For a fleet state whose decrees an earlier release applied, which saves no landmarks. Any
    /// since the format's may be one on other nodes, and their tokens then name it.
    pub(super) fn possible_landmarks(&self) -> Landmarks {
        let format = Decree::Format(self.format());
        let latest = (1..=self.decree_number()).rev().zip(self.decreed.digests.iter().rev());
        let since =
            latest.take_while(|(number, _)| self.was_decreed(*number, &format) != Some(true));
        since
            .map(|(number, line)| (number, Landmark { line: *line as u32, own: UNKNOWN }))
            .collect()
    }

    /// A short digest of the decrees up to this one, if it is a landmark.
    pub(super) fn landmark(&self, number: u64) -> Option<u32> {
        self.decreed.landmarks.get(&number).map(|it| it.line)
    }

    /// The same for any decree that is remembered.
    pub fn short_digest(&self, number: u64) -> Option<u32> {
        self.landmark(number).or_else(|| self.decree_digest(number).map(|it| it as u32))
    }

    /// The last landmark up to that number, if this node is certain which that is.
    fn last_landmark(&self, number: u64) -> Option<(&u64, &Landmark)> {
        self.decreed.landmarks.range(..=number).next_back().filter(|(_, it)| it.own != UNKNOWN)
    }

    /// Whether a decree of this number may have been a landmark that has since made room for others.
    pub(super) fn has_forgotten_landmark(&self, number: u64) -> bool {
        self.decreed.landmarks.len() >= LANDMARKS && self.last_landmark(number).is_none()
    }

    /// Whether this node has passed a decree of that number, and remembers nothing to compare another's
    /// with. That counts as a fork, since merging would hide one.
    pub(super) fn cannot_check(&self, number: u64) -> bool {
        self.has_format_6()
            && number <= self.decree_number()
            && self.decree_digest(number).is_none()
            && self.last_landmark(number).is_none()
    }

    /// Whether this node has passed another decree under that number, or cannot rule that out.
    pub(super) fn has_other_decree(&self, number: u64, decree: &Decree) -> bool {
        if let Some(is_same) = self.was_decreed(number, decree) {
            return !is_same;
        }
        let landmarks = &self.decreed.landmarks;
        self.cannot_check(number)
            || number <= self.decree_number()
                && self.last_landmark(number).is_some()
                && landmarks.get(&number).map(|it| it.own) != own_digest(decree)
    }

    /// `None` unless this node has that many decrees.
    pub fn line_at(&self, number: u64) -> Option<Line> {
        let last = self.last_landmark(number);
        let mut forced = self.decreed.forced_before.iter().copied().chain([self.decreed.forced]);
        (number <= self.decree_number()).then(|| Line {
            number,
            landmark: last.map(|(number, it)| (*number, it.line)),
            forced: forced.rfind(|(forced, _)| *forced <= number),
        })
    }

    /// Whether a node that remembers `theirs` is known to have passed other decrees than this one.
    pub fn has_left_line(&self, theirs: Line) -> bool {
        let differ = |a: Option<_>, b| a.zip(b).is_some_and(|(a, b)| a != b);
        self.line_at(theirs.number).is_some_and(|ours| {
            differ(ours.landmark, theirs.landmark) || differ(ours.forced, theirs.forced)
        })
    }

    /// `None` unless the member has started, and is not retired.
    pub fn side_of(&self, member: MemberId) -> Option<Side> {
        let line = self.line_at(self.decree_number())?;
        (self.has_started(member) && !self.is_retired(member)).then(|| Side {
            member,
            digest: self.latest_digest(),
            line,
        })
    }

    /// Whether that member is retired here, but on the other side of a fork, where that does not bind it.
    pub fn is_retired_across_fork(&self, Side { member, digest, line }: Side) -> bool {
        // With the same decrees, one that had come as far as its retirement would know of it.
        self.decreed.retired.get(&member).is_some_and(|retirement| {
            *retirement <= line.number
                || self.has_forked_from(line.number, digest)
                || self.has_left_line(line)
        })
    }

    /// Whether the decrees of `behind` are known to be this fleet state's first ones.
    pub(super) fn continues(&self, behind: &Self) -> bool {
        let number = behind.decree_number();
        match (self.decree_digest(number), self.line_at(number)) {
            (Some(digest), _) => digest == behind.latest_digest(),
            (None, line) => line.is_some_and(|it| {
                it.landmark.is_some()
                    && behind.line_at(number).is_some_and(|own| own.landmark == it.landmark)
            }),
        }
    }

    /// Whether the two are known to have passed different decrees.
    pub fn has_forked(&self, other: &Self) -> bool {
        self.has_forked_beyond(other) || other.has_forked_beyond(self)
    }

    /// Whether `behind` has no more decrees than this fleet state, and is known to have passed
    /// others.
    pub(super) fn has_forked_beyond(&self, behind: &Self) -> bool {
        let number = behind.decree_number();
        self.has_forked_from(number, behind.latest_digest())
            || self.line_at(number).is_some_and(|line| behind.has_left_line(line))
    }
}
