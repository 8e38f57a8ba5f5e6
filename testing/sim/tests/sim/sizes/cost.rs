//! Counts what the nodes send while an event plays.

use std::collections::BTreeMap;
use std::fmt;

use bytes::Bytes;
use meshrow_core::ids::{MILLI, Micros};
use meshrow_core::wire::Envelope;
use meshrow_sim::network::Host;
use meshrow_sim::world::World;

use super::by_seat;
use crate::stage::Outcome;

#[derive(Clone, Copy, Debug, Default)]
pub struct Cost {
    pub frames: usize,
    /// How many peers it sends to.
    pub dials: usize,
    pub bytes: usize,
}

/// Each count is ranked by itself, so the three of one cost may be different nodes'.
pub struct Bill {
    /// Of the nodes that are not voters.
    pub median: Cost,
    pub busiest: Cost,
    /// The busiest voter's.
    pub voter: Cost,
    nodes: usize,
    time: Micros,
    /// The whole fleet's frames and bytes.
    by_kind: BTreeMap<String, (usize, usize)>,
}

impl Bill {
    pub fn of(
        world: &mut World,
        only: &[&str],
        event: impl FnOnce(&mut World) -> Outcome,
    ) -> Outcome<Self> {
        let began = world.now();
        (world.tap, world.network.dials) = (Some(Vec::new()), Some(Default::default()));
        event(world)?;
        let mut costs = vec![Cost::default(); world.machines.len()];
        let (mut by_kind, mut kinds) = (BTreeMap::<_, (_, _)>::new(), BTreeMap::<Bytes, _>::new());
        for (host, frame) in world.tap.take().expect("the event leaves the tap alone") {
            // Writing a whole message out is slow, and its first bytes give its kind.
            let (_, message) = postcard::take_from_bytes::<Sender>(&frame).unwrap();
            let start = frame.slice_ref(&message[..message.len().min(2)]);
            let kind: &String = kinds.entry(start).or_insert_with(|| kind_of(&frame));
            if only.is_empty() || only.contains(&kind.as_str()) {
                costs[host].frames += 1;
                costs[host].bytes += frame.len();
            }
            let (frames, bytes) = by_kind.entry(kind.clone()).or_default();
            (*frames, *bytes) = (*frames + 1, *bytes + frame.len());
        }
        let dials = world.network.dials.take().filter(|_| only.is_empty());
        dials.into_iter().flatten().for_each(|it| costs[it.0].dials += 1);
        let ranked = |hosts: &[Host], rank: usize| {
            let at_rank = |count: fn(&Cost) -> usize| {
                let mut counts = Vec::from_iter(hosts.iter().map(|host| count(&costs[*host])));
                *counts.select_nth_unstable(rank).1
            };
            Cost {
                frames: at_rank(|it| it.frames),
                dials: at_rank(|it| it.dials),
                bytes: at_rank(|it| it.bytes),
            }
        };
        let (voters, others) = by_seat(world);
        Ok(Self {
            median: ranked(&others, others.len() / 2),
            busiest: ranked(&others, others.len() - 1),
            voter: ranked(&voters, voters.len() - 1),
            nodes: costs.len(),
            time: world.now() - began,
            by_kind,
        })
    }
}

type Sender = (meshrow_core::ids::FleetId, meshrow_core::ids::MemberId);

/// The message's variant, with the next one if it only wraps another message.
fn kind_of(frame: &[u8]) -> String {
    let text = format!("{:?}", Envelope::decode(frame).unwrap().message);
    let words = text.split(' ').next().unwrap_or_default().split('(');
    Vec::from_iter(words.take(2).take_while(|it| it.chars().all(char::is_alphabetic))).join(" ")
}

impl fmt::Display for Bill {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { median, busiest, voter, nodes, time, by_kind } = self;
        writeln!(out, "{nodes} nodes in {} ms", time / MILLI)?;
        writeln!(out, "  median {median:?}\n  busiest {busiest:?}\n  voter {voter:?}")?;
        for (kind, (frames, bytes)) in by_kind {
            let (frames, bytes) = (*frames as f64 / *nodes as f64, bytes / nodes);
            writeln!(out, "  {kind:28}{frames:8.1} frames{bytes:9} bytes a node")?;
        }
        Ok(())
    }
}
