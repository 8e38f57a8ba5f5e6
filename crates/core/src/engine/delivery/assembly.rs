//! Which fragments of each large transaction are staged. The host keeps the bytes.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::engine::delivery::inbox::Way;
use crate::engine::node::Outbox;
use crate::engine::{Action, MAX_PUSHED_TXN_BYTES, Want};
use crate::fleet_state::FleetState;
use crate::ids::{Address, MILLI, Micros, OriginId, SECOND, TxnId};
use crate::txn::{Fragment, MAX_ROWS_BYTES, MAX_TXN_BYTES};

/// Pushed transactions may take half of each, so that pulled ones always find room.
const MAX_PARTIAL: usize = 512;
const MAX_STAGED_BYTES: usize = 4 * (MAX_ROWS_BYTES + (4 << 20));
const _: () = assert!(MAX_STAGED_BYTES >= MAX_TXN_BYTES);
/// A transaction whose origin died halfway is dropped after this long without a new fragment.
const ABANDONED: Micros = 60 * SECOND;
/// When room is short, this long is enough.
const STALLED: Micros = 2 * SECOND;
/// While fragments are pushed at least this often, the rest are not pulled.
const FLOWING: Micros = 200 * MILLI;

#[derive(Debug, Default)]
pub struct Assembly(BTreeMap<TxnId, Partial>);

#[derive(Debug)]
struct Partial {
    total: u32,
    staged: Vec<bool>,
    missing: usize,
    grew_at: Micros,
    /// Until then more is expected without any pull.
    coming_until: Micros,
    /// Who sent the latest fragment.
    source: Address,
    way: Way,
}

impl Partial {
    fn is_coming(&self, now: Micros) -> bool {
        self.missing == 0 || now < self.coming_until
    }

    fn missing_fragments(&self) -> Vec<Range<u32>> {
        let (mut ranges, mut start) = (Vec::new(), 0);
        for run in self.staged.chunk_by(|a, b| a == b) {
            let end = start + run.len() as u32;
            ranges.extend((!run[0]).then_some(start..end));
            start = end;
        }
        ranges
    }
}

impl Assembly {
    pub fn has(&self, id: TxnId) -> bool {
        self.0.contains_key(&id)
    }

    /// Stages a fragment, and says whether it was new.
    pub fn add(
        &mut self,
        now: Micros,
        source: Address,
        fragment: &Fragment,
        way: Way,
        out: &mut Outbox,
    ) -> bool {
        if !self.has(fragment.id) && !self.has_room(fragment, way) {
            let may_displace = |partial: &Partial| way != Way::Pushed || partial.way == Way::Pushed;
            self.drop_where(out, |_, it| may_displace(it) && it.grew_at + STALLED < now);
            if !self.has_room(fragment, way) {
                return false;
            }
        }
        let count = fragment.count() as usize;
        let partial = self.0.entry(fragment.id).or_insert_with(|| Partial {
            total: fragment.total,
            staged: vec![false; count],
            missing: count,
            grew_at: now,
            coming_until: 0,
            source,
            way,
        });
        if partial.total != fragment.total || partial.staged[fragment.index as usize] {
            return false;
        }
        partial.staged[fragment.index as usize] = true;
        partial.missing -= 1;
        (partial.grew_at, partial.source, partial.way) = (now, source, way.max(partial.way));
        if way == Way::Pushed {
            partial.coming_until = partial.coming_until.max(now + FLOWING);
        }
        out.act(Action::Stage(fragment.clone()));
        if partial.missing == 0 {
            out.act(Action::Assemble(fragment.id));
        }
        true
    }

    /// More of a transaction that is partly here will come by this time, without any pull.
    pub fn expect(&mut self, id: TxnId, by: Micros) {
        self.0.entry(id).and_modify(|partial| partial.coming_until = by);
    }

    fn has_room(&self, fragment: &Fragment, way: Way) -> bool {
        let share = if way == Way::Pushed { 2 } else { 1 };
        let staged: usize = self.0.values().map(|partial| partial.total as usize).sum();
        self.0.len() < MAX_PARTIAL / share
            && staged + fragment.total as usize <= MAX_STAGED_BYTES / share
    }

    /// The host has answered [`Action::Assemble`]. Returns who sent the transaction, and how.
    pub fn finish(&mut self, id: TxnId) -> Option<(Address, Way)> {
        self.0.remove(&id).map(|partial| (partial.source, partial.way))
    }

    /// Whether the transaction is about to be whole without any pull.
    pub fn is_coming(&self, now: Micros, id: TxnId) -> bool {
        self.0.get(&id).is_some_and(|partial| partial.is_coming(now))
    }

    /// The versions of `origin` that are about to be whole without any pull.
    pub fn coming(&self, now: Micros, origin: OriginId) -> impl Iterator<Item = u64> {
        let all = self.within(Want { origin, after: 0, until: u64::MAX });
        all.filter(move |(_, partial)| partial.is_coming(now)).map(|(id, _)| id.version)
    }

    /// Which fragments of a transaction are staged, and how long one is.
    pub fn staged(&self, id: TxnId) -> Option<(&[bool], usize)> {
        let partial = self.0.get(&id)?;
        Some((&partial.staged, partial.total as usize / partial.staged.len()))
    }

    /// The origins with a transaction whose rest only a pull will bring, and who sent its latest
    /// fragment.
    pub fn unpushed(&self) -> impl Iterator<Item = (OriginId, Address)> {
        let is_unpushed =
            |it: &Partial| it.way != Way::Pushed || it.total as usize > MAX_PUSHED_TXN_BYTES;
        self.0
            .iter()
            .filter(move |(id, it)| is_unpushed(it) && !id.is_provisional())
            .map(|(id, it)| (id.origin, it.source))
    }

    /// The partly staged transactions in a range, each with the fragments that it lacks.
    pub fn missing_fragments(&self, want: &Want) -> impl Iterator<Item = (TxnId, Vec<Range<u32>>)> {
        self.within(*want).map(|(id, partial)| (*id, partial.missing_fragments()))
    }

    fn within(&self, want: Want) -> impl Iterator<Item = (&TxnId, &Partial)> {
        let id = |version| TxnId { origin: want.origin, version };
        self.0.range(id(want.after + 1)..=id(want.until)).filter(|(id, _)| !id.is_provisional())
    }

    /// While `is_gaining`, pulls are still working their way towards what is staged.
    pub fn expire(
        &mut self,
        now: Micros,
        is_gaining: bool,
        fleet_state: &FleetState,
        out: &mut Outbox,
    ) {
        self.drop_where(out, |id, partial| {
            fleet_state.contains(id) || !is_gaining && partial.grew_at + ABANDONED < now
        });
    }

    pub fn forget(&mut self, id: TxnId, out: &mut Outbox) {
        self.drop_where(out, |other, _| other == id);
    }

    fn drop_where(&mut self, out: &mut Outbox, unwanted: impl Fn(TxnId, &Partial) -> bool) {
        self.0.retain(|id, partial| {
            let drop = partial.missing > 0 && unwanted(*id, partial);
            if drop {
                out.act(Action::Discard(*id));
            }
            !drop
        });
    }
}
