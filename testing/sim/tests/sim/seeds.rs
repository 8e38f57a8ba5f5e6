//! A quick subset of the random runs, and proof that their checks can fail.

use meshrow_sim::scenario;
use meshrow_sim::sweep::Sweep;
use meshrow_sim::verdict::{Bug, Check};

const RARE_PATHS: [&str; 32] = [
    "clock: corrected",
    "crash: between a sync and its news",
    "crash: dropped unsynced work",
    "crash: kept unacknowledged work",
    "decree: forced",
    "decree: retirement after the grace period",
    "decree: seal that closes origins",
    "fault: the first voter of one or two is rolled back",
    "frame: duplicated",
    "frame: lost",
    "frame: reordered",
    "markers pruned",
    "node: cast out",
    "node: serves alone",
    "node: starts from a disk that was in doubt",
    "node: trusted by the operator",
    "partitions overlap",
    "pieces: assembled",
    "pieces: staging failed",
    "pull: log is gone",
    "reply: no majority",
    "reply: stale",
    "reply: undecided",
    "report: claims an ended origin",
    "snapshot: failed",
    "snapshot: merged with own changes",
    "snapshot: referred to another node",
    "snapshot: refused",
    "snapshot: replaced an outcast",
    "strict: origin destroyed at once",
    "strict: unconfirmed",
    "writes stranded",
];

/// Runs `count` seeds of the kind that starts at `from`, and then more until each of the `paths` has
/// been reached. So a change in the protocol's timing, which redraws every run, cannot fail this by luck.
fn assert_sound(from: u64, count: u64, paths: &[&str]) {
    let (mut seeds, mut unreached) = (meshrow_seeds::range(0..count), paths.to_vec());
    let end = seeds.end + 1000;
    while !unreached.is_empty() {
        assert!(seeds.start < end, "no seed reached {unreached:?}");
        let sweep = Sweep::run(from + seeds.start..from + seeds.end, None, None);
        assert!(sweep.failures.is_empty(), "{sweep}");
        unreached.retain(|path| !sweep.counts.contains_key(path));
        seeds = seeds.end..seeds.end + 30;
    }
}

#[test]
fn random_faults_break_no_promise_and_reach_the_rare_paths() {
    assert_sound(0, 150, &Vec::from_iter(scenario::fault_names().chain(RARE_PATHS)));
}

#[test]
fn random_faults_leave_claims_linearizable() {
    let paths =
        ["claim: decided", "claim: read", "claim: refused", "claim: in doubt", "decree: term"];
    assert_sound(scenario::CLAIMS_FROM, 60, &paths);
    assert_sound(scenario::VOTER_TROUBLE_FROM + scenario::CLAIMS_FROM, 10, &paths);
    assert_sound(scenario::CHURN_FROM + scenario::CLAIMS_FROM, 10, &paths);
}

#[test]
fn late_writes_break_no_promise() {
    assert_sound(scenario::LATE_WRITES_FROM, 40, &["writes stranded"]);
}

#[test]
fn trouble_among_the_voters_breaks_no_promise() {
    let paths = [
        "fault: old clone of a voter",
        "node: joins anew at another address",
        "reply: too few voters would be left",
    ];
    assert_sound(scenario::VOTER_TROUBLE_FROM, 30, &paths);
}

#[test]
fn churn_breaks_no_promise() {
    let paths =
        ["leave: done", "leave: undecided", "decree: notices called off", "decree: resumption"];
    assert_sound(scenario::CHURN_FROM, 24, &paths);
}

#[test]
fn bad_links_break_no_promise() {
    let paths = ["frame: dropped at a thin link", "fault: a link flaps"];
    assert_sound(scenario::BAD_LINKS_FROM, 16, &paths);
}

#[test]
fn departures_break_no_promise() {
    let paths = ["stop: spared", "stop: not spared", "reply: the member is running"];
    assert_sound(scenario::DEPARTURES_FROM, 40, &paths);
}

/// Many of these seeds roll back most of the voters, and no rule can make up for that. Of those beyond the
/// fault model, just the `known` ones fail, each with its check.
fn assert_sound_inside_the_model(from: u64, path: &str, known: &[(u64, Check)]) {
    let (has_own_seeds, mut failed, mut beyond) =
        (meshrow_seeds::range(0..40) == (0..40), Vec::new(), 0);
    let (mut seeds, mut inside, mut is_reached) = (meshrow_seeds::range(0..40), 0, false);
    let end = seeds.end + 400;
    while inside < 15 || !is_reached {
        assert!(
            seeds.start < end,
            "too few seeds stayed inside the model, or none reached {path:?}"
        );
        let sweep = Sweep::run(from + seeds.start..from + seeds.end, None, None);
        assert!(sweep.failures_inside().next().is_none(), "{sweep}");
        let always = [
            Check::Saved,
            Check::Whole,
            Check::Forward,
            Check::Ordered,
            Check::Local,
            Check::Health,
        ];
        assert!(!sweep.failures.values().any(|it| always.contains(&it.check)), "{sweep}");
        for (seed, violation) in &sweep.failures {
            println!("seed {seed} fails beyond the fault model: {violation}");
            failed.push((seed - from, violation.check));
        }
        beyond += sweep.beyond_model.len();
        inside += seeds.clone().count() - sweep.beyond_model.len();
        is_reached |= sweep.counts.contains_key(path);
        seeds = seeds.end..seeds.end + 20;
    }
    println!("{} of {beyond} seeds beyond the fault model fail", failed.len());
    assert!(!has_own_seeds || failed == known, "{failed:?} fail beyond the model, not {known:?}");
}

#[test]
fn disks_that_boot_from_images_together_break_no_promise() {
    assert_sound_inside_the_model(
        scenario::BRANCHES_FROM,
        "fault: several disks boot from images together",
        &[],
    );
}

#[test]
fn a_minority_that_boots_from_images_breaks_no_promise() {
    assert_sound_inside_the_model(
        scenario::MINORITIES_FROM,
        "fault: a minority boots from images",
        &[],
    );
}

#[test]
fn images_that_boot_beside_one_member_break_no_promise() {
    assert_sound_inside_the_model(
        scenario::GUARANTORS_FROM,
        "node: an image serves beside one member",
        &[],
    );
}

#[test]
fn moves_break_no_promise() {
    let paths = ["fault: a node moves", "fault: a region moves", "decree: move"];
    assert_sound(scenario::MOVES_FROM, 30, &paths);
}

#[test]
fn evictions_break_no_promise() {
    let paths =
        ["decree: eviction", "ticket: handed out", "connection: tells a node that it is out"];
    assert_sound(scenario::EVICTIONS_FROM, 20, &paths);
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..5 {
        assert_eq!(scenario::run(seed, None, 0), scenario::run(seed, None, 0));
    }
}

fn assert_caught(bug: Bug, check: Check) {
    let caught =
        |seed| scenario::run(seed, Some(bug), 0).result.is_err_and(|found| found.check == check);
    assert!((0..300).any(caught), "no seed caught {bug:?} as {check:?}");
}

macro_rules! planted {
    ($($name:ident: $bug:ident => $check:ident,)*) => {
        $(#[test]
        fn $name() {
            assert_caught(Bug::$bug, Check::$check);
        })*
    };
}

planted! {
    acknowledging_before_the_sync_is_caught: AcknowledgeBeforeSync => Saved,
    confirming_without_copies_is_caught: ConfirmAtOnce => Strict,
    a_torn_transaction_is_caught: TornTransaction => Whole,
    showing_before_the_sync_is_caught: ShowBeforeSync => Forward,
    applying_out_of_order_is_caught: ApplyOnArrival => Ordered,
    missing_repair_is_caught: NoRepair => Converges,
    a_winner_by_arrival_is_caught: LastArrivalWins => SameWinner,
    pruning_by_age_is_caught: PruneByAge => StaysDeleted,
    deciding_without_voters_is_caught: DecideAlone => OneSchema,
    waiting_for_peers_is_caught: WaitForPeers => Local,
    answering_while_behind_is_caught: AnswerEarly => NoStaleAnswers,
    keeping_tombstones_is_caught: NeverPrune => Pruning,
}
