//! What a node's live query showed, boundary by boundary.

use std::collections::{BTreeSet, HashMap};

use super::{Life, Model};
use crate::history::{Boundary, Id, NodeId, Time};

/// The state of one node's subscriber after all of its boundaries.
#[derive(Default)]
pub struct Followed {
    pub rows: BTreeSet<Id>,
    /// Rows that went and came back within one life of the node, and when they came back.
    pub returned: Vec<(Id, Time)>,
    gone: HashMap<Id, Life>,
    /// The life in which the previous boundary certainly fell.
    life: Option<Life>,
}

impl Followed {
    fn step(&mut self, boundary: &Boundary, life: Option<Life>) {
        for id in &boundary.removed {
            self.rows.remove(id);
            self.gone.extend(life.filter(|_| life == self.life).map(|life| (*id, life)));
        }
        for &(id, _) in &boundary.added {
            self.rows.insert(id);
            if life.is_some() && self.gone.remove(&id) == life {
                self.returned.push((id, boundary.at));
            }
        }
        self.life = life;
    }
}

impl Model {
    pub fn followed(&self) -> HashMap<NodeId, Followed> {
        let mut followed: HashMap<_, Followed> = HashMap::new();
        for boundary in &self.boundaries {
            let life = self.timeline.life(boundary.node, boundary.subscribed, boundary.at);
            followed.entry(boundary.node).or_default().step(boundary, life);
        }
        followed
    }
}
