//! A follower's host: its link and its writer, on a slow and lossy way to its upstreams.

use std::collections::VecDeque;

use meshrow_core::fleet_state::{FleetState, Standing};
use meshrow_core::follow::{
    self, Answer, Answers, Ask, Attempt, Batch, Cursor, Ending, Fitness, Follower, Frame, Frames,
    Malformed, Place, Scope, Step, Tree,
};
use meshrow_core::ids::Micros;
use meshrow_core::rows;

use super::table::{self, MapTable, Rows};
use super::{Failure, Source, World, check};

/// An upstream's rows at one commit.
#[derive(Clone)]
pub struct Moment {
    pub at: Micros,
    pub place: Place,
    pub rows: Rows,
    pub outline: FleetState,
}

pub enum Item {
    Batch(Batch),
    Draft { moment: Box<Moment>, goes_back: bool },
}

enum Link {
    Comparing {
        moment: Box<Moment>,
        offered_at: Micros,
        goes_back: bool,
        table: u32,
    },
    /// With the bytes that are on their way.
    Streaming(Cursor, VecDeque<u8>, Frames),
}

pub struct Host {
    pub source: Source,
    pub follower: Follower<Item>,
    /// Their places among all nodes, members first.
    pub upstreams: Vec<usize>,
    /// It has the tables up to this one.
    pub tables: u32,
    pub delay: Micros,
    pub rows: Rows,
    pub outline: FleetState,
    pub resumed_at: Option<Micros>,
    pub was_rewound: bool,
    link: Option<(Attempt, Link)>,
    /// With how many changes the copy had had when it began.
    draft: Option<(u64, Rows)>,
    changes: u64,
}

impl Host {
    pub fn new(upstreams: Vec<usize>, tables: u32, delay: Micros, rng: &mut fastrand::Rng) -> Self {
        let (rows, outline, resumed_at, was_rewound, link, draft, changes) = Default::default();
        let (source, follower) =
            (Source::new(rng), Follower::new(upstreams.len(), delay, false, rng.u64(..)));
        Self {
            source,
            follower,
            upstreams,
            tables,
            delay,
            rows,
            outline,
            resumed_at,
            was_rewound,
            link,
            draft,
            changes,
        }
    }

    pub fn restart(&mut self, now: Micros, is_latest: bool, rng: &mut fastrand::Rng) {
        self.follower =
            Follower::new(self.upstreams.len(), self.delay, self.follower.is_paused(), rng.u64(..));
        self.follower.on_opened(self.source.clock(now), is_latest && !self.outline.is_empty());
        (self.link, self.draft, self.source.fresh_at) = (None, None, None);
        self.source.begin_epoch(self.changes, rng);
    }
}

impl World {
    pub(super) fn run_link(&mut self, index: usize) -> Result<(), Failure> {
        let (host, now) = (&mut self.hosts[index], self.now);
        let (attempt, link) = match host.link.take().filter(|it| host.follower.is_current(it.0)) {
            Some((attempt, link)) => (attempt, Ok(link)),
            None => match host.follower.step(host.source.clock(now)) {
                Step::Wait(_) => return Ok(()),
                Step::Compare(attempt, terms) => (attempt, self.greet(index, attempt, terms)),
                Step::Stream(attempt, place) => {
                    let cursor = Cursor::new(place, (1..=host.tables).collect());
                    (attempt, Ok(Link::Streaming(cursor, VecDeque::new(), Frames::default())))
                }
            },
        };
        if matches!(link, Ok(Link::Streaming(..))) && self.returns(index, attempt) {
            return Ok(());
        }
        let link = match link {
            _ if !self.reaches(index, attempt) || self.rng.u8(..40) == 0 && self.is_stormy => {
                Err(Ending::Failed)
            }
            Ok(link @ Link::Comparing { .. }) => self.compare(index, attempt, link)?,
            Ok(link) => self.stream(index, attempt, link).map(Some),
            Err(ending) => Err(ending),
        };
        let host = &mut self.hosts[index];
        match link {
            Ok(link) => host.link = link.map(|link| (attempt, link)),
            Err(ending) => host.follower.on_ended(attempt, host.source.clock(now), ending),
        }
        Ok(())
    }

    /// The host to which this one's stream leads, if it has one.
    fn streams_from(&self, index: usize) -> Option<usize> {
        let host = &self.hosts[index];
        let (attempt, link) = host.link.as_ref()?;
        matches!(link, Link::Streaming(..)).then(|| host.upstreams[attempt.upstream])
    }

    /// Now and then it asks a rival upstream, far more often than a real one.
    fn returns(&mut self, index: usize, attempt: Attempt) -> bool {
        let (host, members) = (&mut self.hosts[index], self.members.len());
        let now = host.source.clock(self.now);
        if host.follower.stay(now).is_none() || self.rng.u8(..40) > 0 {
            return false;
        }
        let Some(rival) = self.rng.choice(host.follower.rivals(now)) else { return false };
        let mut earlier = attempt;
        earlier.upstream = rival;
        let node = host.upstreams[earlier.upstream];
        let (source, is_member) = (self.source(node), node < members);
        let is_fed = is_member || self.streams_from(node - members).is_some();
        let stale = source.fresh_at.filter(|_| is_fed).map(|at| source.clock(self.now) - at);
        let is_followed =
            (0..self.hosts.len()).any(|it| self.streams_from(it) == Some(members + index));
        let answer = (earlier.upstream, Fitness { is_member, stale });
        let returns = self.reaches(index, earlier)
            && self.hosts[index].follower.on_fitness((attempt, now), answer, is_followed);
        self.count("returns to an earlier upstream", returns);
        returns
    }

    fn reaches(&self, index: usize, attempt: Attempt) -> bool {
        let (own, upstream) =
            (&self.hosts[index], self.source(self.hosts[index].upstreams[attempt.upstream]));
        upstream.is_up && upstream.side == own.source.side
    }

    fn greet(
        &mut self,
        index: usize,
        attempt: Attempt,
        terms: follow::Terms,
    ) -> Result<Link, Ending> {
        let (node, now) = (self.hosts[index].upstreams[attempt.upstream], self.now);
        let present = match node.checked_sub(self.members.len()).map(|it| &self.hosts[it]) {
            Some(upstream) if !upstream.follower.may_answer() => return Err(Ending::Failed),
            Some(upstream) => (upstream.changes, upstream.rows.clone(), upstream.outline.clone()),
            None => {
                let member = &self.members[node];
                (member.log.len() as u64, member.tables.rows.clone(), member.fleet_state.outline())
            }
        };
        let (hello, source) =
            (terms.hello(&self.hosts[index].outline, Scope::All), self.source_mut(node));
        let stale = source.fresh_at.map(|at| source.clock(now) - at);
        if hello.max_stale.is_some_and(|most| stale.is_none_or(|it| it > most)) {
            return Err(Ending::Failed);
        }
        source.moment.take_if(|it| {
            hello.wants_present || it.at + 20 * super::TICK < now || !source.ring.reaches(it.place)
        });
        let place =
            Place { at: present.0, ..source.ring.end().expect("a node that is up has an epoch") };
        let moment = source
            .moment
            .get_or_insert(Moment { at: now, place, rows: present.1, outline: present.2 })
            .clone();
        // The follower alone judges here, so that no check by the upstream hides a mistake.
        let host = &self.hosts[index];
        match terms.judge(&host.outline, &moment.outline) {
            Ok(goes_back) => {
                let is_past = moment.outline.prune_point() > host.outline.clock();
                self.count("comparisons past the prune point", is_past && !host.outline.is_empty());
                self.count("comparisons with a follower", node >= self.members.len());
                Ok(Link::Comparing {
                    moment: Box::new(moment),
                    offered_at: now,
                    goes_back,
                    table: 1,
                })
            }
            Err(standing) => {
                self.count("upstreams refused as behind", standing == Standing::Behind);
                Err(Ending::Failed)
            }
        }
    }

    /// One table a tick. It may break off between two answers.
    fn compare(
        &mut self,
        index: usize,
        attempt: Attempt,
        link: Link,
    ) -> Result<Result<Option<Link>, Ending>, Failure> {
        let Link::Comparing { mut moment, offered_at, goes_back, table } = link else {
            unreachable!()
        };
        let (host, rng, is_stormy) = (&mut self.hosts[index], &mut self.rng, self.is_stormy);
        host.draft.take_if(|it| it.0 != host.changes);
        let (_, draft) = host.draft.get_or_insert_with(|| (host.changes, host.rows.clone()));
        let (before, mut fetched) = (draft.clone(), Rows::new());
        let (mut own, mut theirs) =
            (MapTable::new(draft, table), MapTable::new(&mut moment.rows, table));
        let trees = [Tree::of(&mut own), Tree::of(&mut theirs)].map(Result::unwrap);
        let answers = Answers::new(300);
        let mut ask = |ask: Ask| {
            let answer =
                answers.answer(&mut theirs, &trees[1], &follow::decode(&follow::encode(&ask))?)?;
            if let Answer::Rows { effects, .. } = &answer {
                table::write(&mut fetched, effects);
            }
            if is_stormy && rng.u8(..30) == 0 {
                Err(Malformed)
            } else {
                follow::decode(&follow::encode(&answer))
            }
        };
        let outcome = ask(Ask::Top).and_then(|top| follow::compare(&mut own, &trees[0], top, ask));
        check(
            fetched.iter().all(|(key, row)| before.get(key) != Some(row)),
            "an unchanged row was sent",
        )?;
        if outcome.is_err() {
            self.count("comparisons broken off", true);
            return Ok(Err(Ending::Failed));
        } else if table < host.tables {
            return Ok(Ok(Some(Link::Comparing {
                moment,
                offered_at,
                goes_back,
                table: table + 1,
            })));
        }
        moment.rows = host.draft.take().expect("it was just used").1;
        let (offered_at, place) = (host.source.clock(offered_at), moment.place);
        host.follower.on_compared(attempt, offered_at, place, Item::Draft { moment, goes_back });
        Ok(Ok(None))
    }

    fn stream(&mut self, index: usize, attempt: Attempt, mut link: Link) -> Result<Link, Ending> {
        let Link::Streaming(cursor, way, frames) = &mut link else { unreachable!() };
        let (upstream, now) =
            (self.source(self.hosts[index].upstreams[attempt.upstream]), self.now);
        // A stream whose way is full reads nothing, and so falls out of the ring.
        if way.len() < 2000 {
            let pieces = upstream.ring.read(cursor, upstream.clock(now));
            self.count("streams that lost their place", pieces.is_err());
            way.extend(pieces.map_err(|_| Ending::Gone)?.iter().flatten());
        }
        let host = &mut self.hosts[index];
        let most = if host.source.is_slow { self.rng.usize(..60) } else { usize::MAX };
        frames.add(&Vec::from_iter(way.drain(..most.min(way.len()))));
        let now = host.source.clock(now);
        while let Some(frame) = frames.take().expect("an upstream's frames decode") {
            match frame {
                Frame::Batch(batch) => {
                    host.follower.on_batches(attempt, now, batch.to, Item::Batch(batch));
                    if !host.follower.may_go_on(now) {
                        return Err(Ending::Closed);
                    }
                }
                Frame::Beat(beat) if !host.follower.on_beat(attempt, now, beat) => {
                    self.count("stale upstreams left", true);
                    return Err(Ending::Closed);
                }
                Frame::Beat(_) | Frame::Members(_) => {}
            }
        }
        Ok(link)
    }

    pub(super) fn run_writer(&mut self, index: usize) -> Result<(), Failure> {
        let host = &mut self.hosts[index];
        let Some(due) = host.follower.take_due(host.source.clock(self.now), |_| true) else {
            return Ok(());
        };
        for item in due.items {
            let host = &mut self.hosts[index];
            let (before, mut goes_back) = (host.outline.clone(), false);
            host.changes += 1;
            match item {
                Item::Batch(mut batch) => {
                    for effects in batch.effects() {
                        let is_granted = |it: &rows::Effect| it.table <= host.tables;
                        check(
                            rows::decode(&effects).unwrap().iter().all(is_granted),
                            "a hidden row was sent",
                        )?;
                        table::write(&mut host.rows, &effects);
                    }
                    host.outline.advance(&batch.advance().expect("an upstream's advance decodes"));
                    batch.to = host.changes;
                    host.source.ring.push(batch);
                }
                Item::Draft { moment, goes_back: is_setback } => {
                    let is_present = host.resumed_at.take().is_none_or(|at| at <= moment.at);
                    check(is_present, "it resumed at a moment from before it was told to")?;
                    (host.rows, host.outline, goes_back) =
                        (moment.rows, moment.outline, is_setback);
                    host.source.begin_epoch(host.changes, &mut self.rng);
                }
            }
            self.check_shown(index, &before, goes_back)?;
        }
        let host = &mut self.hosts[index];
        host.follower.on_shown(due.fresh_at);
        host.source.fresh_at = host.follower.fresh_at();
        self.check_freshness(index)
    }
}
