//! What the faults did to each node, and when.

use crate::history::{Fault, FaultKind, NodeId, SECOND, Status, Time};

/// A node with one disk and one membership: the scope of the promises about "a node". It lasts through
/// crashes and restarts, and ends only at a [`Loss`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Life {
    pub node: NodeId,
    pub number: usize,
}

/// The node lost its disk or its membership. One life ended after `from`, and the next began before `to`.
#[derive(Debug, Clone, Copy)]
pub struct Loss {
    pub from: Time,
    pub to: Time,
    /// `None` if somebody else did it.
    pub kind: Option<FaultKind>,
}

#[derive(Default)]
pub struct Timeline {
    pub faults: Vec<Fault>,
    pub statuses: Vec<Status>,
    pub destroyed: Vec<NodeId>,
    /// By node, in order.
    pub losses: Vec<Vec<Loss>>,
    /// By node: when it was, or may have been, stopped or paused.
    outages: Vec<Vec<(Time, Time)>>,
}

impl Timeline {
    pub(super) fn index(&mut self, nodes: usize, destroyed: Vec<NodeId>, replaced: &[NodeId]) {
        self.destroyed = destroyed;
        self.faults.sort_by_key(|fault| fault.began);
        self.outages = (0..nodes).map(|node| self.find_outages(node)).collect();
        self.losses =
            (0..nodes).map(|node| self.find_losses(node, replaced.contains(&node))).collect();
    }

    pub fn faults_of(&self, node: NodeId) -> impl Iterator<Item = &Fault> {
        self.faults.iter().filter(move |fault| fault.nodes.contains(&node))
    }

    pub fn statuses_of(&self, node: NodeId) -> impl Iterator<Item = &Status> {
        self.statuses.iter().filter(move |status| status.node == node)
    }

    fn find_outages(&self, node: NodeId) -> Vec<(Time, Time)> {
        let mut outages: Vec<(Time, Time)> = Vec::new();
        for fault in self.faults_of(node) {
            let open = outages.last_mut().filter(|outage| outage.1 == Time::MAX);
            match (fault.kind, open) {
                (FaultKind::Kill | FaultKind::Stop | FaultKind::Pause, None) => {
                    outages.push((fault.began, Time::MAX))
                }
                (FaultKind::Start | FaultKind::Resume, Some(outage)) => outage.1 = fault.done,
                _ => {}
            }
        }
        outages
    }

    /// A node that becomes a new member for no known cause has no loss, and so no excuse.
    fn find_losses(&self, node: NodeId, replaced: bool) -> Vec<Loss> {
        // A node that is opening its directory gives an empty id.
        let is_named = |status: &&Status| status.member.as_ref().is_some_and(|id| !id.is_empty());
        let members: Vec<_> = self.statuses_of(node).filter(is_named).collect();
        let mut losses = Vec::new();
        for fault in self.faults_of(node) {
            let to = match fault.kind {
                FaultKind::Wipe
                | FaultKind::CopiedDisk
                | FaultKind::RolledBackDisk
                | FaultKind::ReturnedDisk => fault.done,
                FaultKind::Retire => {
                    let reborn = |status: &&&Status| {
                        status.at > fault.began && status.member.as_ref() != Some(&fault.detail)
                    };
                    members.iter().find(reborn).map_or(Time::MAX, |status| status.at)
                }
                _ => continue,
            };
            losses.push(Loss { from: fault.began, to, kind: Some(fault.kind) });
        }
        if replaced {
            for pair in members.windows(2).filter(|pair| pair[0].member != pair[1].member) {
                let next = self
                    .statuses_of(node)
                    .find(|status| status.at > pair[0].at && status.member != pair[0].member);
                losses.push(Loss {
                    from: next.unwrap_or(pair[1]).since,
                    to: pair[1].at,
                    kind: None,
                });
            }
        }
        // A follower counts a setback just after it has made it.
        let counts =
            self.statuses_of(node).filter_map(|it| Some((it, it.following.as_ref()?.setbacks)));
        for pair in Vec::from_iter(counts).windows(2).filter(|pair| pair[1].1 > pair[0].1) {
            let status = pair[1].0;
            losses.push(Loss {
                from: status.since.saturating_sub(SECOND),
                to: status.at,
                kind: None,
            });
        }
        losses.sort_by_key(|loss| loss.from);
        losses
    }

    /// The life that certainly spans these times.
    pub fn life(&self, node: NodeId, from: Time, to: Time) -> Option<Life> {
        let losses = &self.losses[node];
        let unclear = losses.iter().any(|loss| loss.from <= to && from <= loss.to);
        (!unclear)
            .then(|| Life { node, number: losses.iter().filter(|loss| loss.to < from).count() })
    }

    /// Whether the node had one disk between these times, though it may have been retired.
    pub fn kept_disk(&self, node: NodeId, from: Time, to: Time) -> bool {
        let mut losses = self.losses[node].iter();
        losses.all(|loss| loss.kind == Some(FaultKind::Retire) || loss.to < from || to < loss.from)
    }

    /// Whether the life lasted to the end of the run.
    pub fn survived(&self, life: Life) -> bool {
        life.number == self.losses[life.node].len() && !self.destroyed.contains(&life.node)
    }

    /// Whether the life ended in a way that loses none of its writes.
    pub fn was_spared(&self, life: Life) -> bool {
        self.faults_of(life.node).any(|fault| {
            matches!(fault.kind, FaultKind::HandedOver | FaultKind::BackInTime)
                && self.life(life.node, fault.began, fault.began) == Some(life)
        })
    }

    /// Whether the node's process was left alone between these times.
    pub fn undisturbed(&self, node: NodeId, from: Time, to: Time) -> bool {
        self.outages[node].iter().all(|&(down, up)| up < from || to < down)
    }

    /// The size of the smallest group that held the node and could not exchange messages with the rest,
    /// for the whole of this time.
    pub fn confined(&self, node: NodeId, from: Time, to: Time) -> Option<usize> {
        self.enclosures(node, from, to).map(<[_]>::len).min()
    }

    /// Every such group.
    pub fn enclosures(
        &self,
        node: NodeId,
        from: Time,
        to: Time,
    ) -> impl Iterator<Item = &[NodeId]> {
        let before = &self.faults[..self.faults.partition_point(|fault| fault.began <= to)];
        let since_heal = before.iter().rev().take_while(|fault| fault.kind != FaultKind::Heal);
        since_heal
            .filter(|fault| {
                matches!(fault.kind, FaultKind::Partition | FaultKind::Mute | FaultKind::Deafen)
            })
            .filter(move |fault| fault.done < from && fault.nodes.contains(&node))
            .map(|fault| &fault.nodes[..])
    }

    /// The fewest voters that any node listed between these times.
    pub fn fewest_voters(&self, from: Time, to: Time) -> Option<usize> {
        self.statuses_in(from, to).map(|status| status.voters).filter(|&voters| voters > 0).min()
    }

    /// The most voters outside the history that any node listed between these times.
    pub fn unseen_voters(&self, from: Time, to: Time) -> usize {
        self.statuses_in(from, to).map(|status| status.unseen_voters).max().unwrap_or(0)
    }

    fn statuses_in(&self, from: Time, to: Time) -> impl Iterator<Item = &Status> {
        (0..self.losses.len()).flat_map(move |node| {
            let before = self.statuses_of(node).filter(|status| status.at < from).last();
            let during =
                self.statuses_of(node).filter(move |status| (from..=to).contains(&status.at));
            before.into_iter().chain(during)
        })
    }

    /// When the node was first seen under each origin after its first.
    pub fn restarts(&self, node: NodeId) -> Vec<Time> {
        let running: Vec<_> =
            self.statuses_of(node).filter(|status| status.origin.is_some()).collect();
        running
            .windows(2)
            .filter(|pair| pair[0].origin != pair[1].origin)
            .map(|pair| pair[1].at)
            .collect()
    }

    /// When any node first showed that it had pruned past a stamp's time.
    pub fn pruned_past(&self) -> impl Fn(u64) -> Option<Time> {
        let mut points: Vec<(u64, Time)> = Vec::new();
        for status in &self.statuses {
            if status.prune_point > points.last().map_or(0, |last| last.0) {
                points.push((status.prune_point, status.at));
            }
        }
        move |time| points.get(points.partition_point(|point| point.0 <= time)).map(|point| point.1)
    }
}
