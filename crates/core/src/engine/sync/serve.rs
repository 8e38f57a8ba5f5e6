//! Answers peers' pulls from the log, and from large transactions that are not in it yet.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::engine::delivery::inbox::{Inbox, MAX_ARREARS_BYTES};
use crate::engine::node::Outbox;
use crate::engine::sync::feeds::Feeds;
use crate::engine::{Action, Found, Lane, Want};
use crate::fleet_state::FleetState;
use crate::ids::{Address, Micros, OriginId, TxnId};
use crate::txn::{FRAGMENT_BYTES, Fragment, Txn};
use crate::wire::{Left, Message, Pull, Pulled, Rest, VersionVector};

/// The most that one answer carries.
pub const MAX_PULL_BYTES: u32 = 4 << 20;
/// A longer answer begins with an empty part, which tells the asker at once that the rest is coming.
const PROMPT_BYTES: usize = 4 << 10;
/// The parts of an answer over a full link. One part is enough for a gap that live writes wait behind.
const YIELDING_PART_BYTES: usize = 16 << 10;
/// An asker there that wants no more than this gets it in one part, which passes the bulk lane.
pub const PASSING_BYTES: u32 = 48 << 10;
/// Pulls beyond this many at once get an empty answer, and their senders go elsewhere.
const MAX_SERVING: usize = 128;
/// So do those that lack more than this while other peers are being fed: see [`Feeds`].
const BYTES_WITHOUT_PLACE: u32 = 256 << 10;
/// No transaction of that length has more fragments.
const MOST_FRAGMENTS_WITHOUT_PLACE: usize = 64;

#[derive(Debug, Default)]
pub struct Server {
    serving: BTreeMap<u64, Serving>,
    /// The partners whose fragments the host is reading.
    swapping: BTreeMap<u64, Address>,
    feeds: Feeds,
    requests: u64,
    /// For each origin, the version after which the log may lack something: a pull for it found
    /// nothing, and none has been served since.
    gone: BTreeMap<OriginId, u64>,
}

/// A pull that waits for the host.
#[derive(Debug)]
struct Serving {
    to: Address,
    pull: Pull,
    has_more_staged: bool,
}

impl Server {
    /// Whether a peer needs what the log may lack, and so a snapshot.
    pub fn falls_short_of(&self, peer: &VersionVector, held: &FleetState) -> bool {
        self.gone
            .iter()
            .any(|(origin, after)| !held.is_closed(*origin) && peer.version(*origin) <= *after)
    }

    pub fn on_pull(
        &mut self,
        now: Micros,
        from: Address,
        mut pull: Pull,
        (held, inbox): (&FleetState, &Inbox),
        out: &mut Outbox,
    ) {
        let has_place = self.feeds.has_place(now, from);
        // Reading a large transaction takes too long to do it only to turn the asker away.
        let lacks_much = |(_, lacked): &(_, Vec<Range<u32>>)| {
            lacked.iter().map(Range::len).sum::<usize>() > MOST_FRAGMENTS_WITHOUT_PLACE
        };
        if self.serving.len() >= MAX_SERVING || !has_place && pull.resume.iter().any(lacks_much) {
            return answer(from, &pull, Vec::new(), Rest::Nothing, out);
        }
        let most = if has_place { MAX_PULL_BYTES } else { BYTES_WITHOUT_PLACE };
        pull.budget_bytes = pull.budget_bytes.clamp(1, most);
        let clip = |want: &Want| Want { until: want.until.min(held.version(want.origin)), ..*want };
        let wants: Vec<_> = pull.wants.iter().map(clip).filter(|it| it.after < it.until).collect();
        if wants.is_empty() {
            return self.pass_on(now, from, pull, inbox, out);
        }
        if pull.manner.without_rows && held.has_had_rows() {
            return answer(from, &pull, Vec::new(), Rest::Gone, out);
        }
        if self.gone.len() > held.origins().len() {
            self.gone.retain(|origin, _| held.origins().contains_key(origin));
        }
        let budget_bytes = pull.budget_bytes as usize;
        let request = self.begin(from, Pull { wants: wants.clone(), ..pull }, false);
        out.act(Action::Serve { request, wants, budget_bytes });
    }

    /// Answers from a transaction that is not committed here yet. Otherwise a large one would have
    /// to reach each node whole, and be applied there, before it set out for the next.
    fn pass_on(&mut self, now: Micros, to: Address, pull: Pull, inbox: &Inbox, out: &mut Outbox) {
        let resume: BTreeMap<_, _> = pull.resume.iter().cloned().collect();
        for want in pull.wants.iter().filter(|want| want.after < want.until) {
            let id = TxnId { origin: want.origin, version: want.after + 1 };
            if let Some(txn) = inbox.uncommitted(id).filter(|it| it.encoded_len() > FRAGMENT_BYTES)
            {
                let (fragments, is_cut) =
                    within_budget(&pull, lacked_fragments(txn, resume.get(&id)));
                return self.reply(now, to, &pull, fragments, is_cut.then(Left::default), out);
            }
            let Some((staged, fragment_bytes)) = inbox.staged(id) else { continue };
            let mut all = lacked(resume.get(&id))
                .flat_map(|range| range.start..range.end.min(staged.len() as u32))
                .filter(|index| staged[*index as usize]);
            let count = (pull.budget_bytes as usize).div_ceil(fragment_bytes);
            let indexes: Vec<_> = all.by_ref().take(count).collect();
            if !indexes.is_empty() {
                let is_cut = all.next().is_some();
                let request =
                    self.begin(to, Pull { wants: Vec::new(), resume: Vec::new(), ..pull }, is_cut);
                return out.act(Action::ServeStaged { request, id, indexes });
            }
        }
        answer(to, &pull, Vec::new(), Rest::Nothing, out);
    }

    /// Sends staged fragments to a partner in their swarm.
    pub fn swap(&mut self, to: Address, id: TxnId, indexes: Vec<u32>, out: &mut Outbox) {
        self.requests += 1;
        self.swapping.insert(self.requests, to);
        out.act(Action::ServeStaged { request: self.requests, id, indexes });
    }

    fn begin(&mut self, to: Address, pull: Pull, has_more_staged: bool) -> u64 {
        self.requests += 1;
        self.serving.insert(self.requests, Serving { to, pull, has_more_staged });
        self.requests
    }

    pub fn on_served(&mut self, now: Micros, request: u64, found: Found, out: &mut Outbox) {
        if let (Some(to), Found::Fragments(fragments)) = (self.swapping.remove(&request), &found) {
            let send = |fragment| out.send_on(Lane::Bulk, to, Message::Swapped(fragment));
            return fragments.iter().cloned().for_each(send);
        }
        let Some(Serving { to, pull, has_more_staged }) = self.serving.remove(&request) else {
            return;
        };
        let (fragments, left) = match found {
            Found::Gone => {
                for want in &pull.wants {
                    let after = self.gone.entry(want.origin).or_default();
                    *after = want.after.max(*after);
                }
                return answer(to, &pull, Vec::new(), Rest::Gone, out);
            }
            Found::Fragments(fragments) => {
                let left = (has_more_staged && !fragments.is_empty()).then(Left::default);
                (fragments, left)
            }
            Found::Txns { txns, remaining_bytes, snapshot_bytes } => {
                for id in txns.iter().map(Txn::id) {
                    if self.gone.get(&id.origin) == Some(&(id.version - 1)) {
                        self.gone.remove(&id.origin);
                    }
                }
                let resume: BTreeMap<_, _> = pull.resume.iter().cloned().collect();
                let all = txns.iter().flat_map(|txn| lacked_fragments(txn, resume.get(&txn.id())));
                let (fragments, is_cut) = within_budget(&pull, all);
                let left = Left { log_bytes: remaining_bytes, file_bytes: snapshot_bytes };
                (fragments, (is_cut || remaining_bytes > 0).then_some(left))
            }
        };
        self.reply(now, to, &pull, fragments, left, out);
    }

    /// Sends an answer, unless it is one of a long run and the asker has no place.
    fn reply(
        &mut self,
        now: Micros,
        to: Address,
        pull: &Pull,
        mut fragments: Vec<Fragment>,
        left: Option<Left>,
        out: &mut Outbox,
    ) {
        let bytes: usize = fragments.iter().map(|fragment| fragment.data.len()).sum();
        let is_much = left.is_some() || bytes > BYTES_WITHOUT_PLACE as usize + FRAGMENT_BYTES;
        let rest = left.map_or(Rest::Nothing, Rest::More);
        if !is_much || self.feeds.has_place(now, to) {
            self.feeds.on_answer(now, to, bytes, left.is_some());
        } else {
            // What is left tells the asker whether to take a snapshot instead.
            fragments.clear();
        }
        answer(to, pull, fragments, rest, out);
    }
}

/// The first fragments, up to the pull's budget, and whether any are left out.
fn within_budget(pull: &Pull, mut all: impl Iterator<Item = Fragment>) -> (Vec<Fragment>, bool) {
    let (mut fragments, mut bytes) = (Vec::new(), 0);
    while bytes < pull.budget_bytes as usize
        && let Some(fragment) = all.next()
    {
        bytes += fragment.data.len();
        fragments.push(fragment);
    }
    (fragments, all.next().is_some())
}

/// The fragments that an asker lacks of a transaction, given what it has listed for it.
fn lacked(listed: Option<&Vec<Range<u32>>>) -> impl Iterator<Item = Range<u32>> {
    let all = listed.is_none().then_some(0..u32::MAX);
    all.into_iter().chain(listed.into_iter().flatten().cloned())
}

fn lacked_fragments(txn: &Txn, listed: Option<&Vec<Range<u32>>>) -> impl Iterator<Item = Fragment> {
    lacked(listed).flat_map(|range| txn.fragments(range.start).take(range.len()))
}

fn answer(to: Address, pull: &Pull, fragments: Vec<Fragment>, rest: Rest, out: &mut Outbox) {
    let bytes: usize = fragments.iter().map(|fragment| fragment.data.len()).sum();
    // Over a full link, short parts show the asker that the answer is still coming.
    let part_room = match pull.manner.yields {
        true if pull.budget_bytes > PASSING_BYTES => YIELDING_PART_BYTES,
        _ => FRAGMENT_BYTES,
    };
    // An answer of one part needs no order, and a stream would stall on a lossy link.
    let lane = if bytes > part_room { Lane::Bulk } else { Lane::Datagram };
    let (request, is_long) = (pull.request, bytes > MAX_ARREARS_BYTES);
    let mut send = |lane, fragments, rest| {
        out.send_on(lane, to, Message::Pulled(Pulled { request, fragments, is_long, rest }));
    };
    if bytes > PROMPT_BYTES {
        send(Lane::Datagram, Vec::new(), None);
    }
    let (mut part, mut part_bytes) = (Vec::new(), 0);
    for fragment in fragments {
        if part_bytes > 0 && part_bytes + fragment.data.len() > part_room {
            send(lane, std::mem::take(&mut part), None);
            part_bytes = 0;
        }
        part_bytes += fragment.data.len();
        part.push(fragment);
    }
    send(lane, part, Some(rest));
}
