//! The real planner and reservation against the specification of undo, in random histories of four
//! nodes and two rows. A failure prints the writes to the row that is wrong.

mod host;
mod node;
mod staged;
mod world;

use std::cell::RefCell;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};

use fastrand::Rng;
use meshrow_core::control::Decree;
use meshrow_core::ids::HlcTimestamp;
use meshrow_history::Role;
use meshrow_history::undo::{self, Outcome, Request};
use meshrow_model::{ApiError, Code};

use crate::host::TestHost;
use crate::node::CATALOGS;
use crate::world::{Counts, NODES, World};

type Running = Pin<Box<dyn Future<Output = Result<Outcome, ApiError>>>>;

#[derive(Clone, Copy)]
enum Act {
    Write,
    Pull,
    Undo,
    Advance,
    Cut,
    Report,
    Seal,
    TrimLog,
    LoseHistory,
    Leave,
    Crash,
    /// The undo's thread never runs again.
    Hang,
    /// Every reservation's time runs out.
    Stall,
    ChangeSchema,
}

/// Each history varies these weights.
const ACTS: [(Act, f32); 14] = [
    (Act::Write, 17.0),
    (Act::Pull, 13.0),
    (Act::Undo, 10.0),
    (Act::Advance, 40.0),
    (Act::Cut, 3.0),
    (Act::Report, 3.0),
    (Act::Seal, 3.0),
    (Act::TrimLog, 1.0),
    (Act::LoseHistory, 0.7),
    (Act::Leave, 0.5),
    (Act::Crash, 1.0),
    (Act::Hang, 0.3),
    (Act::Stall, 0.5),
    (Act::ChangeSchema, 0.7),
];
/// See [`node::Write`].
const WAYS: [&str; 12] = ["a", "a", "z", "z", "u", "u", "d", "d", "d", "di", "ad", "diz"];

/// Words of the notes on a standing write that the aim would lose, and on an update that came too late.
const LOSES: &str = "would lose what others have written";
const LATE: &str = "had yet to hear";

fn has_note(done: &Outcome, words: &str) -> bool {
    done.notes.iter().any(|it| it.contains(words))
}

struct History {
    world: Rc<RefCell<World>>,
    running: [Option<Running>; NODES],
    rng: Rng,
    /// Undos may then be forced, and history lasts until they are run again.
    forces: bool,
}

impl History {
    fn new(seed: u64, skew: u64, forces: bool) -> Self {
        let mut rng = Rng::with_seed(seed);
        let world = Rc::new(RefCell::new(World::new(&mut rng, skew)));
        Self { world, running: Default::default(), rng, forces }
    }

    fn begin_undo(&mut self, at: usize, asked: (HlcTimestamp, bool), force: bool) {
        let node = &self.world.borrow().nodes[at];
        let (target, origins) = (node.history[&asked.0].clone(), node.origins.clone());
        let request = Request { target, stands: asked.1, origins, apply: true, force, skip: 0 };
        let (world, (read, staged, has_met_gap)) = (self.world.clone(), Default::default());
        let mut host = TestHost { world, at, asked, read, staged, has_met_gap };
        self.running[at] = Some(Box::pin(async move { undo::run(&mut host, &request).await }));
    }

    /// Gives the undo's outcome once it has ended.
    fn advance(&mut self, at: usize) -> Option<Result<Outcome, ApiError>> {
        let mut context = Context::from_waker(Waker::noop());
        let Poll::Ready(outcome) = self.running[at].as_mut()?.as_mut().poll(&mut context) else {
            return None;
        };
        self.running[at] = None;
        let what = match &outcome {
            Ok(Outcome { written: None, .. }) => "repeats that wrote nothing",
            Ok(done) if has_note(done, LATE) => "late updates listed",
            Ok(done) if has_note(done, LOSES) => "forced past standing writes",
            Ok(done) if has_note(done, "in the last moment") => "members silent afterwards",
            Ok(done) if done.absent.is_empty() && done.notes.is_empty() => return Some(outcome),
            Ok(_) => "forced",
            Err(error) if error.error.contains("absent members") => "refused for members",
            Err(error) if error.error.contains("a gap") => "refused for gaps",
            Err(error) if error.error.contains("no longer fits") => "refused for the schema",
            Err(error) if error.error.contains(LOSES) => "refused for standing writes",
            Err(error) if error.code == Code::Overloaded => "given up",
            Err(error) => panic!("{error}"),
        };
        self.world.borrow_mut().count(what);
        Some(outcome)
    }

    fn undo_now(
        &mut self,
        at: usize,
        asked: (HlcTimestamp, bool),
        force: bool,
    ) -> Result<Outcome, ApiError> {
        self.begin_undo(at, asked, force);
        std::iter::repeat_with(|| self.advance(at)).flatten().next().unwrap()
    }

    fn act(&mut self, act: Act, keys: i64) {
        let shared = self.world.clone();
        let (mut world, rng) = (shared.borrow_mut(), &mut self.rng);
        world.pass(10);
        let (at, peer) = (world.members[rng.usize(..world.members.len())], rng.usize(..NODES));
        match act {
            Act::Write => {
                let (first, count) = (rng.i64(0..keys), rng.i64(1..=keys).min(rng.i64(1..=3)));
                let step = |key| (key % keys, rng.choice(WAYS).unwrap());
                world.write(at, (first..first + count).map(step).collect());
            }
            Act::Pull => {
                world.pull(at, peer, rng.choice([1, 2, usize::MAX]).unwrap());
                rng.bool().then(|| world.nodes[at].work());
            }
            Act::Undo if self.running[at].is_none() => {
                let own = world.nodes[at]
                    .history
                    .values()
                    .rev()
                    .filter(|it| it.source.role == Role::Write);
                let Some(target) = rng.choice(Vec::from_iter(own.take(3).map(|it| it.stamp)))
                else {
                    return;
                };
                // Now and then it asks for what is so already.
                let stands = world.asked.get(&target).is_some_and(|it| it.1 == (rng.u8(..5) == 0));
                let force = self.forces && rng.u8(..4) > 0;
                drop(world);
                self.begin_undo(at, (target, stands), force);
            }
            Act::Advance => {
                drop(world);
                for at in 0..NODES {
                    (0..self.rng.choice([0, 1, 2, 10]).unwrap()).for_each(|_| _ = self.advance(at));
                }
            }
            Act::Cut => {
                let count = rng.choice([0, 0, 1, 2]).unwrap();
                world.cut_off = rng.choose_multiple(0..NODES, count).into_iter().collect();
            }
            Act::Report => world.report(at),
            Act::Seal => world.seal(at, rng),
            Act::TrimLog => {
                let node = &mut world.nodes[at];
                node.trimmed
                    .extend(node.held.iter().filter(|_| rng.f32() < 0.7).map(|it| it.stamp()));
            }
            Act::LoseHistory if !self.forces => {
                let kept = rng.choice([0.0, 0.7]).unwrap();
                world.nodes[at].history.retain(|_, _| rng.f32() < kept);
            }
            Act::Leave if !self.forces && world.members.len() > 2 && world.cut_off.is_empty() => {
                // Its last writes reach one member, and that one retires it.
                let heir = *world.members.iter().find(|it| **it != at).unwrap();
                world.sync(heir, at);
                let decree = world.nodes[heir]
                    .fleet_state
                    .retirement(world.nodes[at].member, world.nodes[heir].member);
                if decree.is_some_and(|it| world.decree(heir, it)) {
                    world.members.retain(|it| *it != at);
                    self.running[at] = None;
                }
            }
            Act::Crash => {
                self.running[at] = None;
                world.nodes[at].crash();
                world.count("crashes");
            }
            Act::Hang => self.running[at] = None,
            Act::Stall => world.pass(11_000),
            Act::ChangeSchema if world.nodes[at].catalog + 1 < CATALOGS.len() => {
                let base = world.nodes[at].fleet_state.schema_number();
                world.decree(at, Decree::Schema { base, change: "any".into() });
            }
            _ => {}
        }
    }

    /// Heals all, runs the forced undos again, and compares the rows with the specification.
    fn finish(mut self) -> Result<Counts, String> {
        self.world.borrow_mut().cut_off.clear();
        while self.running.iter().any(Option::is_some) {
            (0..NODES).for_each(|at| _ = self.advance(at));
        }
        // Reservations that were left behind must end by themselves.
        self.world.borrow_mut().pass(11_000);
        (0..2).for_each(|_| self.world.borrow_mut().gossip());
        let mut asked = Vec::from_iter(self.world.borrow().asked.clone());
        self.rng.shuffle(&mut asked);
        for (target, (_, stands)) in
            asked.into_iter().take(if self.forces { usize::MAX } else { 0 })
        {
            let at = self.world.borrow().nodes.iter().position(|it| it.told.contains_key(&target));
            // Only a dropped column or a standing write needs force now.
            let done = self.undo_now(at.unwrap(), (target, stands), true).unwrap();
            let is_expected = |note: &String| match done.written {
                Some(_) => note.contains("no longer fits") || note.contains(LOSES),
                None => note.contains(LATE),
            };
            assert!(done.absent.is_empty() && done.notes.iter().all(is_expected));
            if done.written.is_none() {
                assert_eq!(has_note(&done, LATE), !done.left.is_empty(), "{done:?}");
                done.left.iter().for_each(|it| self.world.borrow().assert_is_late(target, it));
            }
            let whole =
                done.left.iter().filter(|it| it.columns.is_empty() && has_note(&done, LOSES));
            self.world.borrow_mut().kept.extend(whole.filter_map(|it| it.key[0].as_i64()));
        }
        let world = &mut *self.world.borrow_mut();
        world.gossip();
        for node in world.members.iter().map(|at| &world.nodes[*at]) {
            assert!(
                node.schedule.jobs() == 0 && !node.schedule.is_reserving(),
                "writes still wait"
            );
        }
        world.check().map(|()| std::mem::take(&mut world.counts))
    }
}

fn sweep(forces: bool, must_happen: &[&str]) {
    let mut all = Counts::new();
    for seed in meshrow_seeds::seeds(0..4000) {
        let mut history = History::new(seed, [0, 5, 300][seed as usize % 3], forces);
        let rng = &mut history.rng;
        let weights = ACTS.map(|it| it.1 * rng.choice([0.2, 1.0, 3.0]).unwrap());
        let (steps, keys) = (rng.choice([60, 120, 240]).unwrap(), rng.i64(1..=2));
        for _ in 0..steps {
            let mut left = history.rng.f32() * weights.iter().sum::<f32>();
            let at = weights.iter().position(|weight| {
                left -= weight;
                left < 0.0
            });
            history.act(ACTS[at.unwrap_or(0)].0, keys);
        }
        let counts = history.finish().unwrap_or_else(|error| panic!("seed {seed}: {error}"));
        counts.into_iter().for_each(|(what, count)| *all.entry(what).or_default() += count);
    }
    println!("{all:#?}");
    let common = [
        "undos of undos",
        "old values recalled",
        "rounds that planned again",
        "commits overtaken",
        "tombstones pruned",
        "crashes",
        "refused for members",
    ];
    assert!(common.iter().chain(must_happen).all(|it| all.contains_key(*it)), "{all:#?}");
}

#[test]
fn an_undo_is_exact_or_refused() {
    sweep(
        false,
        &[
            "refused for gaps",
            "refused for the schema",
            "repeats that wrote nothing",
            "refused for standing writes",
            "late updates listed",
        ],
    );
}

#[test]
fn forced_undos_become_exact_when_they_are_run_again_in_any_order() {
    sweep(true, &["forced", "forced past standing writes"]);
}
