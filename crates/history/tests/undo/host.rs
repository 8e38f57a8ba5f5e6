//! Lets the real steps of an undo run on a node of the [`World`], which goes on at each pause.

use std::cell::{Cell, RefCell, RefMut};
use std::collections::BTreeMap;
use std::path::Path;
use std::rc::Rc;
use std::sync::Arc;
use std::task::Poll;

use bytes::Bytes;
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::{HlcTimestamp, MemberId};
use meshrow_core::reservation::{Answer, marker_of};
use meshrow_core::rows::{self, Effect, Value};
use meshrow_core::token::Token;
use meshrow_core::txn::Txn;
use meshrow_history::undo::{Absent, Cells, Commit, Host, Round, Rows, Seen, Sieve, Stop};
use meshrow_history::{Held, Span, Spans};
use meshrow_model::ApiError;
use meshrow_schema::{Catalog, Column, Table};

use crate::node::{CATALOGS, DEFAULT, Node};
use crate::world::World;

pub struct TestHost {
    pub world: Rc<RefCell<World>>,
    pub at: usize,
    /// The target, and whether it is to stand.
    pub asked: (HlcTimestamp, bool),
    pub read: usize,
    pub staged: BTreeMap<Vec<Value>, Effect>,
    /// Whether some write was not to be found, so that force had to go by values.
    pub has_met_gap: Cell<bool>,
}

async fn pause() {
    let mut has_paused = false;
    std::future::poll_fn(|_| {
        if std::mem::replace(&mut has_paused, true) { Poll::Ready(()) } else { Poll::Pending }
    })
    .await
}

impl TestHost {
    fn node(&self) -> RefMut<'_, Node> {
        RefMut::map(self.world.borrow_mut(), |it| &mut it.nodes[self.at])
    }

    /// A member's answer from when it holds the token. This node then fetches what that has.
    async fn ask(&self, member: MemberId, token: &Token) -> Option<Answer> {
        let (peer, patience) = (member.0 as usize - 1, self.world.borrow().patience);
        for _ in 0..patience {
            pause().await;
            let world = &mut *self.world.borrow_mut();
            if world.can_reach(self.at, peer) {
                world.sync(peer, self.at);
                let theirs = &world.nodes[peer].fleet_state;
                if theirs.covers(token) {
                    return Some(Answer::of(theirs, member));
                }
            }
        }
        None
    }

    /// Fetches from the members that it can reach, one at a time, until `is_done`.
    async fn fetch(&self, mut is_done: impl FnMut(&mut Node) -> bool) -> bool {
        for peer in 0..crate::world::NODES {
            if is_done(&mut self.node()) {
                return true;
            }
            pause().await;
            self.world.borrow_mut().sync(self.at, peer);
        }
        is_done(&mut self.node())
    }
}

impl Rows for Node {
    fn read(&mut self, _: &Table, key: &[Value]) -> Result<Option<Cells>, ApiError> {
        Ok(self.row(key))
    }

    fn first_default(&mut self, _: &Table, _: &Column) -> Result<Value, ApiError> {
        Ok(DEFAULT)
    }
}

impl Host for TestHost {
    fn look<T>(&self, look: impl FnOnce(&FleetState) -> T) -> T {
        look(&self.node().fleet_state)
    }

    async fn meet(&mut self, except: &[Absent]) -> Vec<Absent> {
        let (token, mut absent) = (self.look(FleetState::position).into(), except.to_vec());
        let members = self.look(|it| Vec::from_iter(it.unretired().map(|it| it.0)));
        for member in members.into_iter().filter(|id| except.iter().all(|it| it.0 != *id)) {
            let holds = |answer: &Answer, node: &mut Node| {
                answer.ends.iter().all(|it| node.fleet_state.satisfies(*it))
            };
            match self.ask(member, &token).await {
                Some(answer) if self.fetch(|node| holds(&answer, node)).await => {}
                _ => absent.push((member, String::new())),
            }
        }
        absent
    }

    fn begin(&mut self) -> Result<(FleetState, Arc<Catalog>), Stop> {
        let read = self.node().held.len();
        self.read = read;
        let node = self.node();
        Ok((node.fleet_state.clone(), CATALOGS[node.catalog].clone()))
    }

    fn news(&mut self, show: &mut dyn FnMut(&Txn) -> Result<(), Stop>) -> Result<FleetState, Stop> {
        let news = self.node().held[self.read..].to_vec();
        self.read += news.len();
        news.iter().try_for_each(show)?;
        Ok(self.look(Clone::clone))
    }

    fn scratch(&self) -> Arc<Path> {
        std::env::temp_dir().into()
    }

    fn with_rows(
        &self,
        read: &mut dyn FnMut(&mut dyn Rows) -> Result<(), ApiError>,
    ) -> Result<(), ApiError> {
        let mut node = self.node();
        // The real tables would fail so.
        (node.fleet_state.schema_stamp() == HlcTimestamp::default()
            || node.held[..self.read]
                .iter()
                .any(|it| it.stamp() == node.fleet_state.schema_stamp()))
        .then_some(())
        .ok_or_else(|| meshrow_history::unreadable("no such column"))?;
        read(&mut *node)
    }

    async fn look_up(
        &self,
        (wanted, _): (Spans, &Sieve),
        _: bool,
        show: &mut dyn FnMut(&Seen) -> Result<(), ApiError>,
    ) -> Result<Spans, ApiError> {
        pause().await;
        let (mut txns, mut unknown) = (self.node().held.clone(), Spans::default());
        txns.retain(|it| it.control().is_none() && wanted.contains(it.stamp()));
        // They come in any order, and some twice.
        txns.extend_from_within(..txns.len() / 3);
        self.node().rng.shuffle(&mut txns);
        for txn in txns {
            let is_logged = !self.node().trimmed.contains(&txn.stamp());
            match is_logged || self.world.borrow().entry(self.at, txn.stamp()).is_some() {
                true => Seen::of(&txn).try_for_each(|it| show(&it))?,
                false => unknown.add(Span::of(txn.stamp())),
            }
        }
        Ok(unknown)
    }

    async fn recall(&self, stamp: HlcTimestamp, _: &Sieve) -> Option<(Held, Bytes)> {
        pause().await;
        let world = &mut *self.world.borrow_mut();
        world.count("old values recalled");
        let entry = world.entry(self.at, stamp)?;
        Some(((*entry.source.held).clone(), entry.before.clone()?))
    }

    fn explain(&self, _: &Spans) -> String {
        self.has_met_gap.set(true);
        "a gap".into()
    }

    fn name(&self, _: &[Absent]) -> String {
        "absent members".into()
    }

    async fn stage(&mut self, round: Round) -> Result<(), Stop> {
        self.staged.retain(|key, _| round.keys.iter().all(|it| it.1 != *key));
        for effect in rows::decode(&round.effects).unwrap() {
            assert!(self.staged.insert(effect.key.clone(), effect).is_none());
        }
        if !round.keys.is_empty() {
            self.world.borrow_mut().count("rounds that planned again");
        }
        pause().await;
        Ok(())
    }

    async fn reserve(
        &mut self,
        members: &[MemberId],
    ) -> Result<Result<(HlcTimestamp, Vec<(MemberId, Answer)>), Vec<Absent>>, Stop> {
        let now = self.node().now;
        if !self.node().schedule.reserve(now) {
            return Err(Stop::Again("it is busy"));
        }
        pause().await;
        self.node().work();
        let (reserved, mut answers, mut late) = (self.node().schedule.reserved(), vec![], vec![]);
        let Some(stamp) = reserved else { return Err(Stop::Again("it has no marker")) };
        for &member in members {
            match self.ask(member, &marker_of(stamp).into()).await {
                Some(answer) => answers.push((member, answer)),
                None => late.push((member, String::new())),
            }
        }
        let ends = Vec::from_iter(answers.iter().flat_map(|it| &it.1.ends).copied());
        let is_complete =
            |node: &mut Node| node.schedule.complete_reservation(&node.fleet_state, &ends);
        if late.is_empty() && self.fetch(is_complete).await {
            return Ok(Ok((stamp, answers)));
        }
        self.node().schedule.end_reservation();
        self.node().work();
        self.world.borrow_mut().count("reservations in vain");
        Ok(Err(late))
    }

    async fn commit(&mut self, Commit { stamp, basis, head }: Commit) -> Result<(), Stop> {
        pause().await;
        let world = &mut *self.world.borrow_mut();
        let node = &mut world.nodes[self.at];
        node.schedule.end_reservation();
        if !basis.allows(&node.fleet_state, node.origin(), stamp) {
            world.count("commits overtaken");
            return Err(Stop::Again("it was overtaken"));
        }
        world.asked.insert(self.asked.0, (stamp, self.asked.1));
        if !self.has_met_gap.get() {
            self.staged
                .values()
                .for_each(|it| world.assert_keeps_standing_writes(self.at, head, it));
        }
        let effects = self.staged.values().cloned().collect();
        world.nodes[self.at].commit(stamp, effects, Some((head, &basis.writes)));
        world.count(if self.asked.1 { "undos of undos" } else { "undos" });
        Ok(())
    }

    fn end(&mut self) {
        self.staged.clear();
        self.node().schedule.end_reservation();
        self.node().work();
    }
}
