//! Followers, and how they compare their rows with an upstream's.

use std::collections::BTreeSet;

use meshrow_core::follow::{
    self, Answer, Answers, Ask, Cursor, Ending, Fitness, Follower, Frame, Frames, Place, Ring,
    Step, Tree,
};
use meshrow_core::ids::SECOND;
use meshrow_core::rows::Value;
use meshrow_sim::followers::table::{COLUMNS, MapTable, Rows};
use meshrow_sim::followers::{self, Counts};

#[test]
fn every_history_keeps_the_promises() {
    let mut total = Counts::new();
    for seed in meshrow_seeds::range(0..100) {
        let counts =
            followers::run(seed).unwrap_or_else(|failure| panic!("seed {seed}: {failure}"));
        counts.into_iter().for_each(|(event, count)| *total.entry(event).or_default() += count);
    }
    println!("{total:#?}");
    let is_short = meshrow_seeds::range(0..100).count() < 100;
    assert!(is_short || total.len() == 8, "some kind of event was never reached");
}

#[test]
fn a_comparison_costs_little_for_each_row_that_differs_however_large_the_table() {
    for seed in meshrow_seeds::seeds(0..6) {
        let mut rng = fastrand::Rng::with_seed(seed);
        let (size, changes) = [(60_000, 0), (60_000, 30), (20_000, 40_000)][seed as usize % 3];
        let mut row = |key| {
            (
                (1, vec![Value::Integer(key)]),
                COLUMNS.map(|it| (it, Value::Integer(rng.i64(..)))).into(),
            )
        };
        let mut own = Rows::from_iter((0..size).map(|key| row(2 * key)));
        let (mut theirs, mut keys) = (own.clone(), fastrand::Rng::with_seed(!seed));
        for change in 0..changes {
            let (key, cells) = row(keys.i64(0..2 * size));
            if change % 3 == 0 {
                theirs.remove(&key)
            } else {
                theirs.insert(key, cells)
            };
        }
        let (mut draft, mut moment) = (MapTable::new(&mut own, 1), MapTable::new(&mut theirs, 1));
        let (trees, mut bytes) =
            ([Tree::of(&mut draft), Tree::of(&mut moment)].map(Result::unwrap), 0);
        let answers = Answers::new(1 << 20);
        let mut ask = |ask: Ask| {
            let answer = answers.answer(&mut moment, &trees[1], &ask);
            answer.inspect(|it: &Answer| bytes += follow::encode(it).len())
        };
        let top = ask(Ask::Top).unwrap();
        follow::compare(&mut draft, &trees[0], top, ask).unwrap();
        assert!(own == theirs);
        assert!(bytes < 500 + 2000 * changes, "{bytes} bytes for {changes} changes");
    }
}

#[test]
fn an_upstream_refuses_a_question_about_nodes_that_it_lacks() {
    let mut rows =
        Rows::from([((1, vec![Value::Integer(1)]), COLUMNS.map(|it| (it, Value::Null)).into())]);
    let mut table = MapTable::new(&mut rows, 1);
    let (tree, answers) = (Tree::of(&mut table).unwrap(), Answers::new(0));
    for (level, nodes) in [(0, vec![1]), (1, vec![0, 0]), (3, vec![0]), (0, vec![u32::MAX])] {
        assert!(answers.answer(&mut table, &tree, &Ask::Children { level, nodes }).is_err());
    }
    assert!(answers.answer(&mut table, &tree, &Ask::Rows(vec![(7, 1)])).is_err());
}

#[test]
fn a_place_of_another_epoch_is_gone_though_its_number_fits() {
    let (mut ring, place) = (Ring::new(1 << 20), Place { epoch: 1, at: 5 });
    let mut cursor = Cursor::new(place, vec![1]);
    ring.cut(Some(place));
    assert!(ring.read(&mut cursor, 0).is_ok());
    ring.cut(Some(Place { epoch: 2, ..place }));
    assert!(ring.read(&mut cursor, 0).is_err());
}

#[test]
fn after_a_boot_it_answers_only_once_it_has_shown_all_that_came_before() {
    let (mut follower, boot) = (Follower::<()>::new(1, 0, false, 0), 100 * SECOND);
    follower.on_opened(boot, false);
    for fresh_at in [None, Some(boot - 1), Some(boot)] {
        assert!(!follower.may_answer());
        follower.on_shown(fresh_at);
    }
    assert!(follower.may_answer());
}

#[test]
fn a_run_of_schema_changes_does_not_drive_it_from_its_upstream() {
    let mut follower = Follower::new(2, 0, false, 0);
    follower.on_opened(0, true);
    for now in (0..5).map(|it| it * SECOND) {
        let Step::Compare(attempt, _) = follower.step(now) else { panic!("it must compare") };
        assert_eq!(attempt.upstream, 0);
        follower.on_compared(attempt, now, Place::default(), ());
        follower.take_due(now, |()| true).unwrap();
        follower.on_shown(None);
        let Step::Stream(attempt, _) = follower.step(now) else { panic!("it must stream") };
        follower.on_ended(attempt, now, Ending::Gone);
    }
}

/// One that streams from the last of three upstreams.
fn with_last_upstream() -> (Follower<()>, follow::Attempt) {
    let mut follower = Follower::new(3, 0, false, 0);
    follower.on_opened(0, true);
    follower.go_on_from((2, Place::default()));
    let Step::Stream(attempt, _) = follower.step(0) else { panic!("it must stream") };
    (follower, attempt)
}

#[test]
fn it_returns_only_to_a_fresh_upstream_that_cannot_be_following_it() {
    for (is_member, stale, is_followed, returns) in [
        (true, Some(0), true, true),
        (false, Some(0), false, true),
        (false, Some(0), true, false),
        (true, Some(5 * SECOND), false, false),
        (false, None, false, false),
    ] {
        let (mut follower, attempt) = with_last_upstream();
        let answer = (0, Fitness { is_member, stale });
        assert_eq!(follower.on_fitness((attempt, SECOND), answer, is_followed), returns);
    }
}

#[test]
fn a_return_that_fails_goes_on_with_the_stream_and_is_tried_less_often() {
    let (mut follower, attempt) = with_last_upstream();
    let stay = follower.stay(0).unwrap();
    follower.on_fitness((attempt, stay), (0, Fitness { is_member: true, stale: Some(0) }), false);
    let Step::Compare(attempt, _) = follower.step(stay) else { panic!("it must compare") };
    follower.on_ended(attempt, stay, Ending::Failed);
    assert!(matches!(follower.step(stay), Step::Stream(it, _) if it.upstream == 2));
    assert!(follower.stay(stay).unwrap() > stay);
}

#[test]
fn a_stream_gets_only_the_members_that_have_changed_unless_it_has_missed_a_change() {
    let (mut ring, place) = (Ring::new(1 << 20), Place::default());
    ring.cut(Some(place));
    let members =
        |first: u32| BTreeSet::from_iter((first..first + 900).map(|it| format!("{it:100}").into()));
    let (mut cursor, mut rows) = (Cursor::new(place, Vec::new()), members(5000));
    for (changes, is_whole) in [(0..1, true), (1..2, false), (2..4, true), (4..5, false)] {
        changes.clone().for_each(|first| ring.set_members(members(first)));
        let (bytes, mut frames) = (ring.read(&mut cursor, 0).unwrap().concat(), Frames::default());
        frames.add(&bytes);
        while let Some(frame) = frames.take().unwrap() {
            if let Frame::Members(change) = frame {
                change.apply(&mut rows);
            }
        }
        assert!(rows == members(changes.end - 1));
        assert_eq!(bytes.len() > 300, is_whole);
    }
}

#[test]
fn it_leaves_a_stream_whose_backlog_lets_no_beat_through() {
    let (mut follower, attempt) = with_last_upstream();
    for second in 1..=10 {
        follower.on_batches(attempt, second * SECOND, second, ());
        assert_eq!(follower.may_go_on(second * SECOND), second < 10);
    }
}

/// A member that is cut off still writes reports, each of which waits in the queue for the whole delay.
#[test]
fn with_a_delay_it_leaves_a_stale_upstream_that_sends_batches_once_another_is_fresh() {
    let mut follower = Follower::new(2, 12 * SECOND, false, 0);
    follower.on_opened(0, true);
    follower.go_on_from((0, Place::default()));
    let Step::Stream(attempt, _) = follower.step(0) else { panic!("it must stream") };
    assert!(follower.stay(0).is_some());
    for now in (0..=20).map(|it| it * SECOND) {
        follower.on_batches(attempt, now, now, ());
        assert!(follower.on_beat(attempt, now, follow::Beat { sent_at: now, stale: Some(now) }));
        assert_eq!(follower.rivals(now).is_empty(), now < 10 * SECOND);
    }
    let fresh = (1, Fitness { is_member: true, stale: Some(0) });
    assert!(follower.on_fitness((attempt, 20 * SECOND), fresh, false));
    assert_eq!(follower.step(20 * SECOND), Step::Wait(None));
    follower.take_due(32 * SECOND, |()| true).unwrap();
    assert!(follower.on_shown(None));
    assert!(matches!(follower.step(32 * SECOND), Step::Compare(it, _) if it.upstream == 1));
}

/// A holder of leases that is cut off with others replaces its presence row, though no client writes.
#[test]
fn it_asks_all_others_once_before_the_first_write_of_an_upstream_that_has_lost_touch() {
    let batch = |sections: &[(u32, &[u8])]| [follow::Batch::new(1, sections, &Default::default())];
    let (report, write) = (batch(&[]), batch(&[(1, b"row")]));
    let (mut follower, attempt) = with_last_upstream();
    let hear = |follower: &mut Follower<()>, beats: &[(u64, u64)]| {
        for (second, stale) in beats {
            let beat = follow::Beat { sent_at: second * SECOND, stale: Some(stale * SECOND) };
            follower.on_beat(attempt, second * SECOND, beat);
        }
    };
    // One that lags, but goes on getting fresher, is not cut off.
    hear(&mut follower, &[(0, 0), (1, 1), (4, 3), (5, 4), (6, 3)]);
    assert_eq!(follower.rivals_before(&write), [0; 0]);
    hear(&mut follower, &[(7, 4), (8, 5)]);
    assert_eq!(follower.rivals_before(&report), [0; 0]);
    assert_eq!(follower.rivals_before(&write), [0, 1]);
    hear(&mut follower, &[(9, 6)]);
    assert_eq!(follower.rivals_before(&write), [0; 0]);
    hear(&mut follower, &[(10, 0), (12, 2)]);
    assert_eq!(follower.rivals_before(&write), [0, 1]);
}
