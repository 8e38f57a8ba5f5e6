//! Lists of the dead, as they are told and heard.

use std::collections::{BTreeMap, BTreeSet};

use crate::control::digest;
use crate::ids::{MILLI, MemberId, Micros, SECOND};
use crate::wire::roll::Word;

/// How long a word counts unless it is repeated. One that has missed a call comes from a caller that has moved on.
const FRESH: Micros = 1250 * MILLI;
/// How long after a call, or its answer, the next is expected.
pub const LIFE: Micros = 2500 * MILLI;
/// How long both ends remember which list the hearer has.
const MEMORY: Micros = 10 * SECOND;
/// A list of so few goes with every call.
const SHORT: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Source {
    Voter(MemberId),
    Gatherer(MemberId),
}

/// What this node has heard.
#[derive(Debug, Default)]
pub struct Words {
    heard: BTreeMap<Source, Heard>,
    /// Those that it has found dead since it last started or was cut off.
    pub dead: BTreeSet<MemberId>,
}

#[derive(Debug)]
struct Heard {
    at: Micros,
    digest: u64,
    dead: BTreeSet<MemberId>,
}

impl Words {
    /// Returns the digest of what it now has from there, and whether that is new.
    pub fn take(&mut self, now: Micros, from: Source, word: Option<Word>) -> (u64, bool) {
        let known = self.heard.get_mut(&from);
        match (word, known) {
            (Some(word), Some(known)) if word.digest == known.digest => {
                known.at = now;
                (word.digest, false)
            }
            (Some(Word { digest, dead: Some(dead) }), _) => {
                self.heard
                    .insert(from, Heard { at: now, digest, dead: dead.into_iter().collect() });
                (digest, true)
            }
            (_, known) => (known.map_or(0, |it| it.digest), false),
        }
    }

    /// Those that most words name. Each word has its own proof, but this way a slow voter holds up neither
    /// a death nor a return. A tie changes no verdict, since nothing tells which of two words is the older.
    pub fn combined(&self, now: Micros, counts: fn(Source) -> bool) -> Option<BTreeSet<MemberId>> {
        let current = self.heard.iter().filter(|(from, it)| counts(**from) && now < it.at + FRESH);
        let words = Vec::from_iter(current.map(|(_, it)| it));
        let mut votes = BTreeMap::<MemberId, usize>::new();
        words.iter().flat_map(|it| &it.dead).for_each(|id| *votes.entry(*id).or_default() += 1);
        votes.retain(|id, votes| 2 * *votes + usize::from(self.dead.contains(id)) > words.len());
        (!words.is_empty()).then(|| votes.into_keys().collect())
    }

    pub fn forget_old(&mut self, now: Micros) {
        self.heard.retain(|_, it| now < it.at + MEMORY);
    }
}

/// What this node tells those that it calls.
#[derive(Debug, Default)]
pub struct Speaker {
    /// With its digest.
    dead: Option<(u64, Vec<MemberId>)>,
    /// When each last answered, and the digest that it then had.
    hearers: BTreeMap<MemberId, (Micros, u64)>,
}

impl Speaker {
    pub fn set(&mut self, now: Micros, dead: Option<BTreeSet<MemberId>>) {
        self.dead = dead.map(Vec::from_iter).map(|dead| (digest(&dead), dead));
        self.hearers.retain(|_, (at, _)| now < *at + LIFE);
    }

    pub fn on_answer(&mut self, now: Micros, from: MemberId, holds: u64) {
        self.hearers.insert(from, (now, holds));
    }

    /// Whether this member answers, and lacks the latest word.
    pub fn has_news_for(&self, id: MemberId) -> bool {
        self.dead.as_ref().zip(self.hearers.get(&id)).is_some_and(|(own, its)| own.0 != its.1)
    }

    pub fn word_for(&mut self, id: MemberId) -> Option<Word> {
        let is_news = self.has_news_for(id);
        let (digest, dead) = self.dead.as_ref()?;
        // If the list is lost, the next answer says so.
        self.hearers.entry(id).and_modify(|(_, holds)| *holds = *digest);
        Some(Word { digest: *digest, dead: (is_news || dead.len() <= SHORT).then(|| dead.clone()) })
    }
}
