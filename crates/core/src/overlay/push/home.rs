//! An entry's work: in each tick it makes one batch, and sends that down a tree to its whole
//! region.

use super::message::{
    Batch, Beat, Duty, Offer, PLANES, Plane, fits_datagrams, is_bulk, is_large, size,
};
use super::routes::first_of;
use super::timing::{CALM_TAIL, CHOKED, LEAVE, TAIL_MARGIN, TICK};
use super::{Errand, Goal, Push, local, tree};
use crate::ids::{Address, MILLI, Micros};
use crate::overlay::directory::Directory;

/// What an entry sends to its region before it shares the copying, in bytes a millisecond: 40 Mbit/s.
const BUDGET: u64 = 5000;
/// How far ahead of that budget it may get.
const BURST: Micros = 100 * MILLI;
/// With fewer nodes to serve, sharing would save too little.
const WORTH_SHARING: usize = 3;
/// A helper may answer this much later than twice the time of the promptest few. The whole region waits
/// for its batch, and so do the later writes of every origin in that.
const PROMPT: Micros = 5 * MILLI;

/// The empty batch that follows the last of a run, so that the loss of that one shows too.
#[derive(Default)]
pub struct Tail {
    due: Option<(Micros, Beat)>,
    receivers: Vec<Address>,
    /// Until then it follows at once, because a batch was lost.
    pub prompt_until: Micros,
}

impl Tail {
    pub fn deadline(&self) -> Option<Micros> {
        self.due.map(|(due, _)| due)
    }

    fn owe(&mut self, now: Micros, to: Address, beat: Beat) {
        let prompt = Micros::from(beat.tick_millis) * MILLI + TAIL_MARGIN;
        self.due = Some((now + if now < self.prompt_until { prompt } else { CALM_TAIL }, beat));
        if !self.receivers.contains(&to) {
            self.receivers.push(to);
        }
    }
}

impl Push {
    pub(super) fn serve_home(&mut self, now: Micros, directory: &Directory) {
        if self.to_home.deadline().is_none_or(|due| now < due) {
            return;
        }
        let nodes = self.locals(directory);
        if self.serving == Plane::First && self.is_choked(now, &nodes, directory) {
            (self.on_leave_until, self.links.offer) = (now + LEAVE, Offer::Declining);
        }
        // The median, so that one slow node does not slow its region.
        let wishes = nodes.iter().filter_map(|addr| self.links.tick_millis_of(*addr));
        let mut wishes: Vec<_> = wishes.chain([self.links.tick_millis]).collect();
        let middle = (wishes.len() - 1) / 2;
        let wish = Micros::from(*wishes.select_nth_unstable(middle).1) * MILLI;
        self.to_home.gap = wish.clamp(*TICK.start(), *TICK.end());
        let beat = Beat { plane: self.serving, tick_millis: (self.to_home.gap / MILLI) as u8 };
        self.arrivals.append(&mut self.with_home);
        for batch in self.to_home.take(now) {
            let errand = Errand::new(now, Goal::Home, Plane::First, batch);
            match self.helper(now, &nodes, &errand.batch, directory) {
                Some(helper) => {
                    let others = nodes.iter().copied().filter(|addr| *addr != helper);
                    let branch = [helper].into_iter().chain(others).collect();
                    self.send_branch(now, (beat, branch), &errand, directory);
                }
                None => self.send_down(now, (beat, &nodes), &errand, directory),
            }
        }
    }

    /// Whether this node's uplink seems too thin for its region's batches. Its few and short answers
    /// still get through, so no exit would doubt it.
    fn is_choked(&mut self, now: Micros, nodes: &[Address], directory: &Directory) -> bool {
        let then = now.saturating_sub(CHOKED);
        let late = nodes.iter().filter(|addr| self.links.is_late_since(**addr, then)).count();
        2 * late > nodes.len() && !self.home(directory).0.is_small()
    }

    /// The node whose turn it is to copy a batch to the rest, if that would be too much for this one.
    fn helper(
        &mut self,
        now: Micros,
        nodes: &[Address],
        batch: &Batch,
        directory: &Directory,
    ) -> Option<Address> {
        let is_over = is_large(batch) || self.home_busy_until > now + BURST;
        let helper = is_over.then(|| self.next_helper(now, nodes, batch, directory)).flatten();
        if !is_large(batch) {
            let copies = if helper.is_some() { 1 } else { nodes.len().min(tree::DEGREE) };
            let booked =
                self.home_busy_until.max(now) + (copies * size(batch)) as u64 * MILLI / BUDGET;
            self.home_busy_until = booked.min(now + 2 * BURST);
        }
        helper
    }

    fn next_helper(
        &mut self,
        now: Micros,
        nodes: &[Address],
        batch: &Batch,
        directory: &Directory,
    ) -> Option<Address> {
        self.helper_turn += 1;
        let (turn, (home, links)) = (self.helper_turn, self.home(directory));
        let is_fit = |addr: &Address| links.proven(*addr).is_some() && links.is_available(*addr);
        let mut fit: Vec<_> = nodes.iter().copied().filter(is_fit).collect();
        // A large transaction needs every uplink, and is itself what makes answers late.
        if !is_bulk(batch) {
            let time = |addr: &Address| links.worst_round_trip(now, *addr);
            let mut times: Vec<_> = fit.iter().filter_map(time).collect();
            times.sort_unstable();
            let limit = 2 * times.get(WORTH_SHARING - 1)? + PROMPT;
            fit.retain(|addr| time(addr) <= Some(limit));
        }
        // Exits have as much to send already.
        if fit.len() >= 3 * PLANES.len() {
            let exits = PLANES.map(|plane| first_of(home.exits(plane), links));
            fit.retain(|addr| !exits.contains(&Some(*addr)));
        }
        (fit.len() >= WORTH_SHARING).then(|| fit[turn % fit.len()])
    }

    pub(super) fn send_down(
        &mut self,
        now: Micros,
        (beat, nodes): (Beat, &[Address]),
        errand: &Errand,
        directory: &Directory,
    ) {
        let (doubted, trusted): (Vec<_>, Vec<_>) =
            nodes.iter().partition(|addr| self.links.is_doubted(**addr));
        if let Some(addr) = self.retries.pick(now, &doubted) {
            self.links.probe(now, local(directory, addr));
        }
        for branch in tree::branches(&trusted, &doubted) {
            self.send_branch(now, (beat, branch), errand, directory);
        }
    }

    /// Sends a batch to the first of some nodes, which serves the rest.
    fn send_branch(
        &mut self,
        now: Micros,
        (beat, branch): (Beat, Vec<Address>),
        errand: &Errand,
        directory: &Directory,
    ) {
        let (head, duty) = (branch[0], Duty::Down { beat, rest: branch[1..].to_vec() });
        if fits_datagrams(&duty, &errand.batch) {
            self.tail.owe(now, head, beat);
        }
        let fallback = errand.fallback(|| Goal::Nodes(beat, branch));
        self.links.send(now, local(directory, head), duty, errand.batch.clone(), fallback);
    }

    pub(super) fn send_tail(&mut self, now: Micros, directory: &Directory) {
        let Some((_, beat)) = self.tail.due.take_if(|(due, _)| *due <= now) else { return };
        for to in self.tail.receivers.drain(..) {
            let duty = Duty::Down { beat, rest: Vec::new() };
            self.links.send(now, local(directory, to), duty, Batch::default(), None);
        }
    }

    /// The other members of this region, first those that should have no work in its tree.
    fn locals(&mut self, directory: &Directory) -> Vec<Address> {
        let (home, links) = self.home(directory);
        let (first, spares) = (home.entry(Plane::First, links), home.spare_entries(links));
        let exits = PLANES.map(|plane| first_of(home.exits(plane), links));
        let understudy = home.understudy(links);
        let is_spared = |addr: Address| {
            first == Some(addr)
                || spares.contains(&addr)
                || exits.contains(&Some(addr))
                || understudy == Some(addr)
                || links.offer_of(addr) == Offer::Declining
        };
        let mut nodes = directory.regions()[directory.region()].clone();
        nodes.retain(|addr| *addr != directory.me());
        nodes.sort_by_cached_key(|addr| !is_spared(*addr));
        nodes
    }
}
