//! Where each origin's versions lie: four bytes of memory for each record.

use std::collections::HashMap;
use std::iter::repeat;
use std::sync::Arc;

use meshrow_core::engine::Want;
use meshrow_core::ids::{OriginId, TxnId};

use crate::Position;
use crate::format::SEGMENT_HEADER;
use crate::segment::Segment;

/// Consecutive versions of one origin in one segment.
#[derive(Debug)]
struct Run {
    first: u64,
    offsets: Vec<u32>,
    bytes: u64,
}

impl Run {
    fn last(&self) -> u64 {
        self.first.saturating_add(self.offsets.len() as u64 - 1)
    }
}

/// A segment and its synced records.
#[derive(Debug)]
pub struct Part {
    pub segment: Arc<Segment>,
    /// The offset at which the synced records end.
    pub len: u64,
    runs: HashMap<OriginId, Vec<Run>>,
}

impl Part {
    pub fn new(segment: Arc<Segment>) -> Self {
        Self { segment, len: SEGMENT_HEADER, runs: HashMap::new() }
    }

    pub fn end(&self) -> Position {
        self.segment.start + self.len
    }

    pub fn add(&mut self, id: TxnId, offset: u32, payload_len: u32) {
        let runs = self.runs.entry(id.origin).or_default();
        let bytes = u64::from(payload_len);
        match runs.last_mut().filter(|run| run.last().checked_add(1) == Some(id.version)) {
            Some(run) => {
                run.offsets.push(offset);
                run.bytes += bytes;
            }
            None => runs.push(Run { first: id.version, offsets: vec![offset], bytes }),
        }
    }

    /// Gives back spare capacity, once no more records will come.
    pub fn shrink(&mut self) {
        for runs in self.runs.values_mut() {
            runs.shrink_to_fit();
            runs.iter_mut().for_each(|run| run.offsets.shrink_to_fit());
        }
    }

    pub fn offsets(&self) -> Vec<u32> {
        let runs = self.runs.values().flatten();
        let mut offsets: Vec<_> = runs.flat_map(|run| &run.offsets).copied().collect();
        offsets.sort_unstable();
        offsets
    }

    pub fn last_versions(&self) -> impl Iterator<Item = (OriginId, u64)> {
        self.runs.keys().filter_map(|origin| Some((*origin, self.last_version(*origin)?)))
    }

    /// Where the last record is of each run of versions that goes beyond what `held` gives.
    pub fn ends_beyond(&self, held: impl Fn(OriginId) -> u64) -> Vec<Position> {
        let runs =
            self.runs.iter().flat_map(|(origin, runs)| runs.iter().zip(repeat(held(*origin))));
        let ends =
            runs.filter(|(run, held)| run.last() > *held).filter_map(|it| it.0.offsets.last());
        ends.map(|offset| self.segment.start + u64::from(*offset)).collect()
    }

    pub fn last_version(&self, origin: OriginId) -> Option<u64> {
        self.runs.get(&origin)?.iter().map(Run::last).max()
    }
}

/// The records that answer a pull.
#[derive(Debug, Default)]
pub struct Plan {
    /// The first of them, in log order: enough to fill the budget.
    pub stops: Vec<(Arc<Segment>, Vec<u32>)>,
    /// How many there are in all, and about how many bytes.
    pub count: u64,
    pub bytes: u64,
}

/// Some of a run: its part's number, its offsets and about how many bytes they hold.
type Span<'a> = (usize, &'a [u32], u64);

/// Finds the wanted records, or returns `None` if the log lacks any of them.
pub fn plan(parts: &[Part], wants: &[Want], budget: u64) -> Option<Plan> {
    let mut spans = Vec::new();
    for want in wants {
        locate(parts, want, &mut spans)?;
    }
    spans.sort_unstable_by_key(|&(part, ..)| part);
    let mut plan = Plan::default();
    for group in spans.chunk_by(|a, b| a.0 == b.0) {
        if plan.bytes < budget {
            let offsets = group.iter().flat_map(|span| span.1).copied().collect();
            plan.stops.push((parts[group[0].0].segment.clone(), offsets));
        }
        plan.count += group.iter().map(|span| span.1.len() as u64).sum::<u64>();
        plan.bytes += group.iter().map(|span| span.2).sum::<u64>();
    }
    Some(plan)
}

/// Walks back from the newest segment, because most pulls want recent versions.
fn locate<'a>(parts: &'a [Part], want: &Want, spans: &mut Vec<Span<'a>>) -> Option<()> {
    let mut runs = parts.iter().enumerate().rev().flat_map(|(number, part)| {
        part.runs.get(&want.origin).into_iter().flatten().rev().map(move |run| (number, run))
    });
    let mut newest = want.until;
    while newest > want.after {
        let (number, run) = runs.find(|(_, run)| (run.first..=run.last()).contains(&newest))?;
        let oldest = run.first.max(want.after + 1);
        let offsets = &run.offsets[(oldest - run.first) as usize..=(newest - run.first) as usize];
        spans.push((number, offsets, run.bytes * offsets.len() as u64 / run.offsets.len() as u64));
        newest = oldest - 1;
    }
    Some(())
}
