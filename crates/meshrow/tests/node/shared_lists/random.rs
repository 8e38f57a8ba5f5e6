//! Counts a stranded write's effects while the two nodes that list it race, crash and go back in time.

use std::fs;
use std::ops::Range;

use serde_json::json;

use super::{
    replay_while_n3_forgets, return_n3_by_a_snapshot, strand, with_an_insert_of_n3_that_only_n2_has,
};
use crate::harness::{TestFleet, eventually};
use crate::joining::{dir, mark_of, take_image};

const ROUNDS: usize = 6;

const FORCE: &str = "replay?force=true";

/// The first round that settles the write leaves nothing to the others, and chance seldom makes it a hard one.
#[derive(Clone, Copy, PartialEq)]
enum Opening {
    Random,
    /// Both nodes use force at once.
    Together,
    /// The same, while one is cut off.
    Apart,
    /// One replays, and then only the fleet state shows that.
    Forgotten,
}

/// Runs one of the `verbs` on each node at once. Counts the replays and the discards that took the write.
fn race(fleet: &TestFleet, rng: &mut fastrand::Rng, verbs: &[&'static str]) -> (u32, u32) {
    let orders = [2, 3].map(|index| (fleet.n(index), verbs[rng.usize(..verbs.len())]));
    let victim = ["n2", "n3"].get(rng.usize(..5)).filter(|_| verbs.len() > 1);
    let delay = std::time::Duration::from_millis(rng.u64(..40));
    std::thread::scope(|scope| {
        let runs = orders.map(|(node, verb)| {
            scope.spawn(move || {
                let reply = node.post(&format!("/v1/stranded/{verb}"), "");
                (reply.status == 200 && reply.ok()["transactions"] == 1).then_some(verb)
            })
        });
        if let Some(name) = victim {
            std::thread::sleep(delay);
            fleet.kill(name).and_then(|_| fleet.start(name)).unwrap();
        }
        let won = Vec::from_iter(runs.into_iter().filter_map(|it| it.join().unwrap()));
        let discards = won.iter().filter(|it| **it == "discard").count() as u32;
        (won.len() as u32 - discards, discards)
    })
}

#[test]
fn a_stranded_write_is_replayed_at_most_once_and_never_both_replayed_and_discarded() {
    play(Opening::Random, 0..2);
}

#[test]
fn two_forced_replays_at_once_settle_a_write_once() {
    play(Opening::Together, 0..2);
}

#[test]
fn forced_replays_on_both_sides_of_a_cut_settle_a_write_once() {
    play(Opening::Apart, 0..1);
}

#[test]
fn a_replay_that_no_list_or_log_shows_settles_a_write_once() {
    play(Opening::Forgotten, 0..1);
}

fn play(opening: Opening, seeds: Range<u64>) {
    for seed in meshrow_seeds::seeds(seeds) {
        let (fleet, mut rng) =
            (with_an_insert_of_n3_that_only_n2_has(), fastrand::Rng::with_seed(seed));
        strand(&fleet, [1, 1]);
        // Each image still lists the write.
        let image = |name: &str, round: usize| fleet.dir().join(format!("{name}-{round}"));
        for (name, round) in
            ["n2", "n3"].into_iter().flat_map(|it| (0..ROUNDS).map(move |at| (it, at)))
        {
            take_image(&fleet, name, &image(name, round));
        }
        let (mut effects, mut replays, mut discards) = (0, 0, 0);
        if opening == Opening::Forgotten {
            replay_while_n3_forgets(&fleet, 1);
            fs::remove_file(dir(&fleet, "n2").join("stranded.db")).unwrap();
            return_n3_by_a_snapshot(&fleet);
            fleet.n(0).write("DELETE FROM items").ok();
            (effects, replays) = (1, 1);
        }
        for round in 0..ROUNDS {
            let is_staged = round == 0 && opening != Opening::Random;
            let cut = ["n2", "n3"].get(rng.usize(..2 + 3 * round));
            let cut = cut.filter(|_| !is_staged || opening == Opening::Apart);
            cut.into_iter().for_each(|it| _ = fleet.partition(it).unwrap());
            let won = race(
                &fleet,
                &mut rng,
                &[FORCE, FORCE, "replay", "discard"][..if is_staged { 1 } else { 4 }],
            );
            (replays, discards) = (replays + won.0, discards + won.1);
            fleet.heal().unwrap();
            fleet.converge();
            // A second effect then shows as the rows' return.
            let deleted = fleet.n(0).write("DELETE FROM items").ok();
            effects += u32::from(deleted["results"][0]["rows_affected"] != json!(0));
            assert!(
                effects.max(replays) + discards <= 1,
                "round {round}: {effects} effects, {replays} replays and {discards} discards"
            );

            let index = rng.usize(2..4);
            let (name, mark) = (&format!("n{index}"), mark_of(&fleet.n(index)));
            let (home, list) = (dir(&fleet, name), "stranded.db");
            fleet.kill(name).unwrap();
            match rng.bool() {
                true => fs::rename(image(name, round).join(list), home.join(list)).unwrap(),
                false => {
                    fs::remove_dir_all(&home).unwrap();
                    fs::rename(image(name, round), &home)
                        .and_then(|()| fs::remove_file(mark))
                        .unwrap();
                }
            }
            fleet.start(name).unwrap();
        }
        eventually("it replays", || {
            fleet.n(2).post(&format!("/v1/stranded/{FORCE}"), "").status == 200
        });
        let is_new = fleet.n(2).count() > 0;
        assert!(effects + discards + u32::from(is_new) <= 1, "it was settled twice");
    }
}
