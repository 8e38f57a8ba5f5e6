//! How a node answers those who want an image of it, or the one that it fetches.

use bytes::Bytes;

use super::fetch::REPEAT_ASK;
use super::source::Source;
use super::{Ask, FILLER_BYTES, ImageId, Message, Output, Presence, Stock, Transfer};
use crate::fleet_state::FleetState;
use crate::ids::{Address, Micros};
use crate::state::State;

/// Each keeps the pages that have changed since it was made, and up to 24 MB of chunks.
const MAX_OUTDATED: usize = 4;

impl Transfer {
    /// Nodes of this one's region, in random order. A probe shows which of them are there.
    fn helpers(&mut self, held: &FleetState) -> Vec<Address> {
        let mut helpers = match held.members().find(|(id, _)| *id == self.me) {
            Some((_, mine)) => {
                let near = held
                    .members()
                    .filter(|(_, it)| it.member_info.region == mine.member_info.region);
                near.map(|(_, it)| it.member_info.address)
                    .filter(|it| *it != mine.member_info.address)
                    .collect()
            }
            None => self.neighbours.clone(),
        };
        self.rng.shuffle(&mut helpers);
        helpers
    }

    pub(super) fn on_ask(
        &mut self,
        now: Micros,
        from: Address,
        ask: Ask,
        held: &FleetState,
    ) -> Message {
        self.waiting.remove(&from);
        let helpers = if ask.far { self.helpers(held) } else { Vec::new() };
        if let Some((image, have)) = ask.resume {
            let is_own = self.is_own(image);
            let sources = [&mut self.own, &mut self.fetched, &mut self.earlier];
            match sources.into_iter().flatten().chain(&mut self.outdated).find(|it| it.id == image)
            {
                Some(source) if is_own || source.stored() > have => {
                    return source.admit(now, from, Ask { insist: true, ..ask }, &helpers);
                }
                // It has no more than the asker, and may be fed by it.
                Some(_) if ask.relay => return Message::No,
                _ => {}
            }
        }
        if ask.relay {
            let pending = matches!(self.presence(), Presence::Looking | Presence::Asking);
            let is_joiner = self.fetch.as_ref().is_some_and(|it| it.joiner.is_some());
            let circular =
                self.fetch.as_ref().is_some_and(|it| it.may_wait_for(now, from, ask.far));
            return match &mut self.fetched {
                _ if circular => Message::No,
                // A joiner gets nothing before its admission, which may need the asker's vote.
                _ if pending && is_joiner && ask.joiner.is_none() => Message::No,
                _ if pending => {
                    self.waiting.retain(|_, (_, at)| now < *at + 2 * REPEAT_ASK);
                    self.waiting.extend(ask.held.is_some().then_some((from, (ask, now))));
                    Message::Wait
                }
                Some(source) if source.suits(now, from, &ask) => {
                    source.admit(now, from, ask, &helpers)
                }
                _ => Message::No,
            };
        }
        if self.gives_none(held) {
            return Message::No;
        }
        if ask.joiner.is_some_and(|joiner| !held.has_admitted(joiner)) {
            return Message::NotYet;
        }
        self.make_way(now, from, &ask);
        if ask.joiner.is_some()
            && self.own.as_ref().is_some_and(|it| it.is_in_the_making_for_others(from))
        {
            return Message::NotYet;
        }
        let unfit = |own: &mut Source| !own.suits(now, from, &ask) && own.feeds_none_but(from);
        self.out.extend(self.own.take_if(unfit).map(|own| Output::Drop(own.id)));
        let is_new = self.own.is_none();
        if is_new && ask.joiner.is_some() && !self.gathering.is_over(now, held.last_admission()) {
            return Message::NotYet;
        }
        let own = self.own.get_or_insert_with(|| {
            let id = self.rng.u64(..);
            let base = ask.held.as_ref().and_then(|asker| held.base_for(asker));
            let detours = ask.far.then(|| helpers.len().min(ask.helpers.len()));
            let is_far_behind = ask.held.as_ref().is_some_and(|asker| held.is_far_ahead_of(asker));
            let or_pages = is_far_behind.then(|| self.pacer.rate(detours));
            let changes = |base| Output::MakeChanges { image: id, base, or_pages };
            let pages = Output::Make { image: id, with_log: ask.joiner.is_none() };
            self.out.push_back(base.clone().map_or(pages, changes));
            Source::new(now, id, base)
        });
        if is_new || own.suits(now, from, &ask) || own.feeds(from) {
            own.admit(now, from, ask, &helpers)
        } else {
            Message::No
        }
    }

    /// Whoever offers transactions in its summaries gives an image too, or peers could need what
    /// its log has lost: a starting member, a copied disk, or a node that retired itself.
    fn gives_none(&self, held: &FleetState) -> bool {
        let expelled = self.state == State::Expelled && !held.is_retired(self.me);
        expelled || self.is_suspect || held.is_empty() || held.is_closed_out()
    }

    /// Whether nothing suggests that this node's link is full.
    fn has_spare_link(&self, now: Micros) -> bool {
        self.sources().all(|source| !source.is_busy() || source.dawdles(now, &self.pacer))
    }

    /// Sets this node's image aside if it does not suit the asker, and only slow or silent clients need it.
    fn make_way(&mut self, now: Micros, from: Address, ask: &Ask) {
        let has_spare_link = self.has_spare_link(now);
        let is_in_the_way = |own: &mut Source| {
            !own.suits(now, from, ask)
                && match own.feeds_none_but(from) {
                    true => own.awaits_other_than(from),
                    false => own.is_busy() && has_spare_link,
                }
        };
        if self.outdated.len() >= MAX_OUTDATED && self.own.as_mut().is_some_and(is_in_the_way) {
            let idle = self.outdated.iter().position(|source| !source.is_busy());
            self.out.extend(idle.map(|at| Output::Drop(self.outdated.remove(at).id)));
        }
        if self.outdated.len() < MAX_OUTDATED {
            self.outdated.extend(self.own.take_if(is_in_the_way));
        }
    }

    pub(super) fn on_fetch(
        &mut self,
        now: Micros,
        from: Address,
        image: ImageId,
        have: u64,
        got: &[u64],
    ) {
        // A sample says nothing of how fast another donor would pack.
        let upstream = match self.fetch.as_ref().filter(|fetch| fetch.image() == Some(image)) {
            Some(fetch) => fetch.stock_for_client(),
            None => Stock { chunks: 0, turns: Some(0) },
        };
        let is_own = self.is_own(image);
        let Some(source) = self.source(image) else {
            return self.out.push_back(Output::Send(from, Message::No));
        };
        let answers = [
            source.on_fetch(now, from, have, got),
            (is_own && source.packs_slowly(now)).then_some(Message::Slow),
            source.take_stock(now, from, upstream).map(Message::Stock),
        ];
        self.out.extend(answers.into_iter().flatten().map(|answer| Output::Send(from, answer)));
    }

    /// A node that has better use for its link would be no better source either.
    pub(super) fn on_sample(
        &mut self,
        now: Micros,
        from: Address,
        fillers: u64,
        far: bool,
        held: &FleetState,
    ) {
        let is_able = self.fetched.is_some() || !self.gives_none(held);
        let is_free = is_able && self.has_spare_link(now);
        if !self.sampling.allows(now, from, is_free) {
            return;
        }
        // Something on the path may compress.
        let mut filler = vec![0; FILLER_BYTES];
        self.rng.fill(&mut filler);
        let filler = Message::Filler(Bytes::from(filler));
        (0..fillers).all(|_| self.pacer.queue(from, far, filler.clone()));
    }
}
