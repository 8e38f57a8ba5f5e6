//! A run's figures.

use meshrow_core::ids::{MILLI, Micros, SECOND};
use meshrow_geo::DISTANCES;
use serde::{Deserialize, Serialize};

use super::World;
use super::node::Node;
use super::place::{Place, TIMELINE_STEP};
use super::scenario::{CALM, Script, Setup, Write};

/// Counts of times, and of those that never ended.
#[derive(Clone, Default)]
pub struct Histogram {
    counts: Vec<u64>,
    never: u64,
}

/// Times are counted by the tenth of a millisecond up to this many, and then by the millisecond.
const FINE_MILLIS: Micros = 50;

impl Histogram {
    pub fn add(&mut self, time: Micros) {
        let slot = ((time + 50) / 100).min((time + MILLI / 2) / MILLI + 9 * FINE_MILLIS);
        self.add_many(slot as usize, 1);
    }

    fn add_many(&mut self, slot: usize, count: u64) {
        if self.counts.len() <= slot {
            self.counts.resize(slot + 1, 0);
        }
        self.counts[slot] += count;
    }

    fn merge(mut self, other: &Self) -> Self {
        other.counts.iter().enumerate().for_each(|(slot, count)| self.add_many(slot, *count));
        self.never += other.never;
        self
    }

    fn total(&self) -> u64 {
        self.counts.iter().sum::<u64>() + self.never
    }

    /// In milliseconds; `None` if it falls among those that never ended.
    fn quantile(&self, share: f64) -> Option<usize> {
        self.fine_quantile(share).map(|millis| millis.round() as usize)
    }

    fn fine_quantile(&self, share: f64) -> Option<f64> {
        let (rank, mut seen) = ((self.total() as f64 * share).ceil() as u64, 0);
        let reached = |count: &u64| {
            seen += count;
            seen >= rank
        };
        let slot = if rank == 0 { 0 } else { self.counts.iter().position(reached)? } as f64;
        Some((slot / 10.0).max(slot - 9.0 * FINE_MILLIS as f64))
    }

    fn percentiles(&self) -> [Option<f64>; 3] {
        [0.5, 0.99, 0.999].map(|share| self.fine_quantile(share))
    }
}

/// What one node counted during the measurement.
#[derive(Default)]
pub struct Tally {
    pub lag: Histogram,
    pub lag_while_ill: Histogram,
    /// The script's writes that it made. One whose commit a kill cut short is owed to nobody.
    pub acknowledged: Vec<usize>,
    pub frames_in: u64,
    pub bytes_in: u64,
    pub header_bytes_in: u64,
    pub bytes_out: u64,
    pub commits: u64,
    pub engine_micros: u64,
    pub pulls_served: u64,
    pub dials: u64,
    pub wait_frames: u64,
    pub wait_bytes: u64,
    pub images_made: u64,
    pub images_installed: u64,
    /// When it first answered with all of the gap.
    pub caught_up_at: Option<Micros>,
    /// The time of its waits, less the round trip to the farthest node.
    waits: Histogram,
}

impl Tally {
    /// Notes the end of the wait for one of the script's writes.
    pub fn add_wait(&mut self, now: Micros, write: usize, is_enough: bool, script: &Script) {
        let Write { due, node, .. } = script.writes[write];
        let farthest = (0..script.place_of.len()).map(|to| script.delay(node, to)).max();
        match is_enough {
            _ if !script.measured().contains(&due) => {}
            true => self.waits.add((now - due).saturating_sub(2 * farthest.unwrap_or(0))),
            false => self.waits.never += 1,
        }
    }
}

/// What waiting until the whole fleet has a write takes.
#[derive(Debug, Serialize, Deserialize)]
pub struct Waits {
    pub count: u64,
    /// From when the write was due, less the round trip to the farthest node, at p50, p99 and p99.9.
    pub excess: [Option<f64>; 3],
    /// For each wait, in the whole fleet. The bytes include all headers.
    pub messages: u64,
    pub bytes: u64,
}

impl Waits {
    fn of<'a>(tallies: impl Iterator<Item = &'a Tally> + Clone) -> Option<Self> {
        let times =
            tallies.clone().map(|it| &it.waits).fold(Histogram::default(), Histogram::merge);
        let (count, excess) = (times.total(), times.percentiles());
        let messages = tallies.clone().map(|it| it.wait_frames).sum::<u64>().checked_div(count)?;
        Some(Self {
            count,
            excess,
            messages,
            bytes: tallies.map(|it| it.wait_bytes).sum::<u64>() / count,
        })
    }
}

/// How sides that were apart came together.
#[derive(Debug, Serialize, Deserialize)]
pub struct Reunion {
    /// For each side, the seconds until its median node and its last held all of the gap. `None` is never.
    pub seconds: Vec<[Option<f64>; 2]>,
    pub images_made: u64,
    pub images_installed: u64,
}

impl Reunion {
    fn of(nodes: &[&Node], script: &Script) -> Option<Self> {
        let seconds = |side| {
            let here = nodes.iter().filter(|node| script.side_of(node.id) == side);
            let mut times: Vec<_> = here.map(|node| node.tally.caught_up_at).collect();
            times.sort_by_key(|at| at.unwrap_or(Micros::MAX));
            let since =
                |at: Micros| (at.saturating_sub(script.turn()) / (10 * MILLI)) as f64 / 100.0;
            Some([times.get(times.len() / 2)?, times.last()?].map(|at| at.map(since)))
        };
        (script.sides() > 1).then(|| Self {
            seconds: (0..script.sides()).filter_map(seconds).collect(),
            images_made: nodes.iter().map(|node| node.tally.images_made).sum(),
            images_installed: nodes.iter().map(|node| node.tally.images_installed).sum(),
        })
    }
}

/// Lags are in milliseconds, over pairs of a transaction and another node. `None` is infinite.
#[derive(Debug, Serialize, Deserialize)]
pub struct Report {
    #[serde(flatten)]
    pub setup: Setup,
    pub floor_p99: Option<usize>,
    pub lag_p50: Option<usize>,
    pub lag_p99: Option<usize>,
    pub lag_max: Option<usize>,
    pub worst_node_p99: Option<usize>,
    /// Lag less the pair's own delay, at p50, p99 and p99.9.
    #[serde(default)]
    pub excess: [Option<f64>; 3],
    /// The same by the pair's delay, of those that arrived.
    #[serde(default)]
    pub excess_by_distance: Vec<(String, [Option<f64>; 3])>,
    /// Pairs that had not arrived when the run ended.
    pub missing: u64,
    /// Encoded row effects alone.
    pub effect_bytes_per_row: f64,
    /// All that the mean node's transport receives, for each row change.
    pub bytes_per_row: f64,
    /// The same with TCP's and IP's headers.
    pub packet_bytes_per_row: f64,
    pub worst_node_bytes_per_row: f64,
    /// With all headers, on the median node and on the worst.
    #[serde(default)]
    pub packet_bytes_per_row_by_node: [f64; 2],
    /// The CPU of packets and wake-ups for a row change, on the median node and on the worst.
    #[serde(default)]
    pub network_micros_per_row_by_node: [f64; 2],
    /// Headers included.
    pub busiest_sender_mbit: f64,
    pub copies_into_region: f64,
    /// All that enters the mean region from others, headers included.
    #[serde(default)]
    pub mbit_into_region: f64,
    /// At p50, p99 and p99.9, of the writes that had a bad link to cross and that arrived.
    #[serde(default)]
    pub lag_over_bad_links: [Option<f64>; 3],
    /// The share of thin links' room inwards that brought one copy of a write, until the last came.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub use_of_thin_links: Option<f64>,
    pub fleet_frames_per_second: f64,
    pub fleet_pulls_per_second: f64,
    /// Connections that were begun for a frame, and not in readiness.
    #[serde(default)]
    pub fleet_dials: f64,
    pub node_commits_per_second: f64,
    #[serde(default)]
    pub busiest_receiver_frames_per_second: f64,
    /// The share of pushes that their nodes had no use or no room for.
    #[serde(default)]
    pub wasted_pushes: f64,
    #[serde(default)]
    pub snapshots: u64,
    /// At p50, p99 and p99.9, of the writes that were made while their reader was ill and that arrived.
    #[serde(default)]
    pub lag_while_ill: [Option<f64>; 3],
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub waited: Option<Waits>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reunion: Option<Reunion>,
    /// Seconds since the fault, and the p99 lag of the writes due then that arrived.
    pub timeline: Vec<(f64, Option<usize>)>,
}

impl Report {
    pub(super) fn new(world: &World, places: &[Place]) -> Self {
        let script = &world.script;
        let nodes: Vec<_> = places.iter().flat_map(|place| place.nodes.values()).collect();
        let made = nodes.iter().flat_map(|node| &node.tally.acknowledged);
        let made: Vec<_> = made.map(|at| &script.writes[*at]).collect();
        let (mut floor, mut lags) = (Histogram::default(), Vec::new());
        for node in &nodes {
            let before = floor.total();
            let owed = made.iter().filter(|write| script.judged().contains(&write.due));
            for write in owed.filter(|write| script.counts_at(node.id, write)) {
                floor.add(script.delay(write.node, node.id));
            }
            let never = floor.total() - before - node.tally.lag.total();
            lags.push(Histogram { never, ..node.tally.lag.clone() });
        }
        let lag = lags.iter().fold(Histogram::default(), Histogram::merge);
        let worst = lags.iter().map(|lag| lag.quantile(0.99));

        let measured = || made.iter().filter(|write| script.measured().contains(&write.due));
        let rows = measured().map(|write| write.rows).sum::<u64>().max(1) as f64;
        let effects = measured().map(|write| write.effects.len()).sum::<usize>() as f64;
        let stream = world.history.bytes_between(script.measured()).max(1) as f64;
        let (count, seconds) = (nodes.len() as f64, script.setup.seconds as f64);
        let each = |field: fn(&Tally) -> u64| nodes.iter().map(move |node| field(&node.tally));
        let sum = |field| each(field).sum::<u64>() as f64;
        let most = |field| each(field).max().unwrap_or(0) as f64;
        let peopled = places.iter().filter(|place| !place.nodes.is_empty()).count() as f64;
        let imported = places.iter().map(|place| place.imported).sum::<u64>() as f64;
        let wire_bytes_in = places.iter().map(|place| place.wire_bytes_in).sum::<u64>() as f64;
        let over_bad = places.iter().map(|place| &place.lag_over_bad_links);
        let round = |figure: f64| (figure * 100.0).round() / 100.0;
        let by_node = |field| {
            let mut figures: Vec<_> = each(field).collect();
            figures.sort_unstable();
            [figures.len() / 2, figures.len() - 1].map(|at| round(figures[at] as f64 / rows))
        };
        let bands = DISTANCES.map(|band| {
            places
                .iter()
                .filter_map(|place| place.excess.get(band))
                .fold(Histogram::default(), Histogram::merge)
        });
        let statuses = nodes.iter().map(|node| node.engine.status());
        let (pushes, wasted) = statuses
            .fold((0, 0), |(all, wasted), it| (all + it.pushes, wasted + it.duplicate_pushes));
        let while_ill = nodes.iter().map(|node| &node.tally.lag_while_ill);
        let lost = Histogram { never: lag.never, ..Histogram::default() };
        let named = DISTANCES.into_iter().zip(&bands).filter(|(_, band)| band.total() > 0);
        Self {
            setup: script.setup.clone(),
            floor_p99: floor.quantile(0.99),
            lag_p50: lag.quantile(0.5),
            lag_p99: lag.quantile(0.99),
            lag_max: lag.quantile(1.0),
            worst_node_p99: worst.max_by_key(|p99| p99.unwrap_or(usize::MAX)).flatten(),
            excess: bands.iter().fold(lost, Histogram::merge).percentiles(),
            excess_by_distance: named.map(|(it, band)| (it.into(), band.percentiles())).collect(),
            missing: lag.never,
            effect_bytes_per_row: round(effects / rows),
            bytes_per_row: round(sum(|t| t.bytes_in) / count / rows),
            packet_bytes_per_row: round(sum(|t| t.bytes_in + t.header_bytes_in) / count / rows),
            worst_node_bytes_per_row: round(most(|t| t.bytes_in) / rows),
            packet_bytes_per_row_by_node: by_node(|t| t.bytes_in + t.header_bytes_in),
            network_micros_per_row_by_node: by_node(|t| t.engine_micros),
            busiest_sender_mbit: round(most(|t| t.bytes_out) * 8.0 / seconds / 1e6),
            copies_into_region: round(imported / stream / (peopled - 1.0).max(1.0)),
            mbit_into_region: round(wire_bytes_in * 8e-6 / seconds / peopled),
            lag_over_bad_links: over_bad.fold(Histogram::default(), Histogram::merge).percentiles(),
            use_of_thin_links: use_of_thin_links(script, places).map(round),
            fleet_frames_per_second: (sum(|t| t.frames_in) / seconds).round(),
            fleet_pulls_per_second: (sum(|t| t.pulls_served) / seconds).round(),
            fleet_dials: sum(|t| t.dials),
            node_commits_per_second: round(sum(|t| t.commits) / count / seconds),
            busiest_receiver_frames_per_second: (most(|t| t.frames_in) / seconds).round(),
            wasted_pushes: round(wasted as f64 / pushes.max(1) as f64),
            snapshots: each(|t| t.images_installed).sum(),
            lag_while_ill: while_ill.fold(Histogram::default(), Histogram::merge).percentiles(),
            waited: Waits::of(nodes.iter().map(|node| &node.tally)),
            reunion: Reunion::of(&nodes, script),
            timeline: timeline(places),
        }
    }
}

fn use_of_thin_links(script: &Script, places: &[Place]) -> Option<f64> {
    let (mut used, mut room) = (0.0, 0.0);
    for (at, place) in places.iter().enumerate().filter(|(_, place)| !place.nodes.is_empty()) {
        if let Some([_, inwards]) = script.link_mbit(at) {
            let (bytes, until) = place.applied_over_thin_link;
            used += bytes as f64 * 8e-6 / place.nodes.len() as f64;
            room += inwards * until.saturating_sub(script.turn()) as f64 / SECOND as f64;
        }
    }
    (room > 0.0).then(|| used / room)
}

fn timeline(places: &[Place]) -> Vec<(f64, Option<usize>)> {
    let step = |step: usize| {
        let lags = places.iter().map(|place| &place.timeline[step]);
        let since = (step as Micros * TIMELINE_STEP) as f64 - CALM as f64;
        (since / SECOND as f64, lags.fold(Histogram::default(), Histogram::merge).quantile(0.99))
    };
    (0..places[0].timeline.len()).map(step).collect()
}
