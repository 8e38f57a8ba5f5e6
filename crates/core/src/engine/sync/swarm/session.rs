//! Which fragments of one transaction a node asks of which partner.

use std::collections::{BTreeMap, VecDeque};

use super::set::FragmentSet;
use crate::ids::{Address, MILLI, Micros, SECOND};

const MAX_PARTNERS: usize = 24;
/// The most fragments that are asked of one partner at a time.
pub const MAX_WINDOW: usize = 96;
/// A window grows while a fragment takes no more than this beyond the quickest, so that live changes
/// find only a short queue.
const QUEUE: Micros = 100 * MILLI;
/// A partner that has owed fragments and sent none for this long, or for four times what its last
/// took, is given up.
const SILENCE: Micros = 2 * SECOND;
/// A node that has its own stripe looks abroad for the rest after this long with no gain.
const STRIPE_PATIENCE: Micros = 400 * MILLI;

#[derive(Debug)]
struct Partner {
    is_far: bool,
    has: FragmentSet,
    /// What it has been asked for and when. It sends them in this order.
    owes: VecDeque<(u32, Micros)>,
    window: usize,
    quickest: Micros,
    last_trip: Micros,
    gave_at: Micros,
    /// Whether it knows what this node has.
    is_told: bool,
}

#[derive(Debug)]
pub struct Session {
    all: FragmentSet,
    has: FragmentSet,
    asked: FragmentSet,
    /// The part that it is for this node to bring into its region.
    stripe: FragmentSet,
    partners: BTreeMap<Address, Partner>,
    gained_at: Micros,
}

impl Session {
    /// The node is number `rank` of `nodes` in its region.
    pub fn new(now: Micros, count: u32, (rank, nodes): (u32, u32)) -> Self {
        let (all, none) = (FragmentSet::of(count, |_| true), FragmentSet::of(count, |_| false));
        let stripe = FragmentSet::of(count, |index| index % nodes == rank);
        Self {
            all,
            has: none.clone(),
            asked: none,
            stripe,
            partners: BTreeMap::new(),
            gained_at: now,
        }
    }

    pub fn has(&self) -> &FragmentSet {
        &self.has
    }

    pub fn set_has(&mut self, has: FragmentSet) {
        self.has = has;
        self.tell_again();
    }

    pub fn tell_again(&mut self) {
        self.partners.values_mut().for_each(|partner| partner.is_told = false);
    }

    /// Says whether there is room for it.
    pub fn add_partner(&mut self, peer: Address, is_far: bool) -> bool {
        let has_room = self.partners.len() < MAX_PARTNERS || self.partners.contains_key(&peer);
        if has_room {
            self.partners.entry(peer).or_insert_with(|| Partner {
                is_far,
                has: FragmentSet::default(),
                owes: VecDeque::new(),
                window: 2,
                quickest: Micros::MAX,
                last_trip: 0,
                gave_at: 0,
                is_told: false,
            });
        }
        has_room
    }

    pub fn on_listed(&mut self, peer: Address, listed: &[u8]) {
        self.partners.entry(peer).and_modify(|partner| partner.has = self.all.among(listed));
    }

    pub fn on_fragment(&mut self, now: Micros, from: Address, index: u32) {
        self.has.put(index, true);
        self.gained_at = now;
        self.tell_again();
        let Some(partner) = self.partners.get_mut(&from) else { return };
        let Some(at) = partner.owes.iter().position(|(owed, _)| *owed == index) else { return };
        (partner.last_trip, partner.gave_at) = (now - partner.owes[at].1, now);
        // Those before it are lost.
        partner.owes.drain(..=at).for_each(|(index, _)| self.asked.put(index, false));
        partner.quickest = partner.quickest.min(partner.last_trip);
        let is_queued = partner.last_trip > partner.quickest + QUEUE;
        partner.window =
            if is_queued { partner.window - 1 } else { partner.window + 1 }.clamp(1, MAX_WINDOW);
    }

    /// Gives each partner that is to hear from this node now, with what to ask of it.
    pub fn turn(&mut self, now: Micros, rng: &mut fastrand::Rng) -> Vec<(Address, Vec<u32>)> {
        for partner in self.partners.values_mut() {
            let patience = SILENCE.max(4 * partner.last_trip);
            if partner.owes.front().is_some_and(|(_, at)| now > partner.gave_at.max(*at) + patience)
            {
                partner.owes.drain(..).for_each(|(index, _)| self.asked.put(index, false));
                (partner.has, partner.window, partner.last_trip) =
                    (FragmentSet::default(), 1, patience / 2);
            }
        }
        if self.stripe.without(&self.has).is_empty() && now > self.gained_at + STRIPE_PATIENCE {
            self.stripe = self.all.clone();
        }
        let mut messages = Vec::new();
        for peer in Vec::from_iter(self.partners.keys().copied()) {
            let asks = self.choose(peer, rng);
            let Some(partner) = self.partners.get_mut(&peer) else { continue };
            partner.owes.extend(asks.iter().map(|index| (*index, now)));
            let has_news =
                !std::mem::replace(&mut partner.is_told, true) && partner.has != self.all;
            messages.extend((has_news || !asks.is_empty()).then_some((peer, asks)));
        }
        messages
    }

    /// What no other partner has comes first, so that the few who hold much send each fragment once.
    fn choose(&mut self, peer: Address, rng: &mut fastrand::Rng) -> Vec<u32> {
        let partner = &self.partners[&peer];
        let room = partner.window.saturating_sub(partner.owes.len());
        let mut wanted = partner.has.without(&self.has).without(&self.asked);
        if room == 0 || wanted.is_empty() {
            return Vec::new();
        }
        let others = || self.partners.iter().filter(|(other, _)| **other != peer).map(|it| it.1);
        if partner.is_far {
            let near = others().filter(|it| !it.is_far);
            wanted = near.fold(wanted.and(&self.stripe), |set, it| set.without(&it.has));
        }
        let rare = others().fold(wanted.clone(), |set, it| set.without(&it.has));
        let mut asks = Vec::new();
        for set in [rare.and(&self.stripe), rare, wanted] {
            let (set, taken) = (set.without(&self.asked), asks.len());
            asks.extend(set.iter_from_any(rng).take(room - taken));
            asks[taken..].iter().for_each(|index| self.asked.put(*index, true));
        }
        asks
    }
}
