//! Makes a bundle's changes to ordinary tables merge like any node's: its inserts and deletes say which delete they
//! knew of, and its updates depend on their rows' inserts. Linearizable tables need neither, since their changes have
//! one order.

use std::sync::Arc;

use foldhash::HashMap;
use meshrow_core::ids::{HlcTimestamp, Micros};
use meshrow_core::rows::{Effect, Knew, Life, Op};

use super::{Live, Pending, Sequencer};
use crate::shadows::Shadow;
use crate::{Result, View};

/// Encoded keys of rows.
pub struct Keys(pub Vec<Vec<u8>>);

/// What the live file remembers of some [`Keys`].
pub struct Lives {
    pub of_keys: Vec<Life>,
    pub pruned: Micros,
}

impl Sequencer {
    /// Gives what the bundle depends on, or nothing if the live file no longer knows.
    pub(super) fn say_what_it_knew(
        &mut self,
        live: &dyn Live,
        bundle: &mut Pending,
    ) -> Result<Option<Vec<HlcTimestamp>>> {
        let (workspace, seen, term) = (self.workspace(), self.seen().clone(), bundle.stamp.origin);
        let key_of = |effect: &Effect| {
            let mut key = Vec::new();
            let layout = workspace.layout(effect.table).filter(|it| !it.is_linearizable)?;
            layout.encode_key(&effect.key, &mut key);
            Some(key)
        };
        let plain =
            Vec::from_iter(bundle.effects.iter_mut().filter_map(|it| Some((key_of(it)?, it))));
        if plain.is_empty() {
            return Ok(Some(Vec::new()));
        }
        let Lives { of_keys, pruned } =
            live.lives(Keys(plain.iter().map(|it| it.0.clone()).collect()))?;
        if pruned > seen.prune_point() {
            return Ok(None);
        }
        let mut deleted = HashMap::default();
        for Pending { stamp, effects, .. } in &self.pending {
            let deletes = effects.iter().filter(|it| it.op == Op::Delete);
            deleted.extend(deletes.filter_map(key_of).map(|key| (key, Knew::Delete(*stamp))));
        }
        let pages = Arc::new(Shadow(workspace.overlay.clone()));
        let (mut view, mut deps) =
            (View::new(seen.clone(), workspace.dir.clone(), pages), Vec::new());
        let has_seen = |stamp: HlcTimestamp| stamp.origin == term || seen.holds(stamp);
        // No write has this stamp, so nothing counts as the bundle's own.
        let unused = HlcTimestamp { time: Micros::MAX, origin: term };
        for ((key, effect), life) in plain.into_iter().zip(of_keys) {
            if effect.op == Op::Update {
                deps.extend(Some(life.since).filter(|it| it.time > pruned && it.origin != term));
                continue;
            }
            let stored = match life.knew(unused, pruned) {
                Knew::Delete(newest) if !has_seen(newest) => {
                    view.knew(&key, unused, effect.knew)?
                }
                knew => knew,
            };
            effect.knew = match (deleted.get(&key), stored) {
                (Some(Knew::Delete(own)), Knew::Delete(other)) => Knew::Delete(other.max(*own)),
                (own, _) => own.copied().unwrap_or(stored),
            };
            if effect.op == Op::Delete {
                deleted.insert(key, Knew::Own);
            }
        }
        drop(view);
        // Its inserts cannot name deletes whose tombstones are gone, so every node must have those first.
        deps.extend(
            (std::mem::replace(&mut self.pruned, pruned) < pruned).then(|| seen.decree_stamp()),
        );
        Ok(Some(deps))
    }
}
