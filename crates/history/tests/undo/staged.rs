//! Short histories that chance seldom reaches, and undos that must not be refused.

use meshrow_core::ids::HlcTimestamp;
use meshrow_core::writer::ANSWER_TIME;

use crate::node::Node;
use crate::world::World;
use crate::{History, LATE, LOSES, has_note};

impl History {
    /// Row 0 is on every node.
    fn with_a_row() -> Self {
        let history = Self::new(0, 0, false);
        history.write(0, 0, "i");
        history.with(World::gossip);
        history
    }

    fn with<T>(&self, change: impl FnOnce(&mut World) -> T) -> T {
        change(&mut self.world.borrow_mut())
    }

    /// Gives its stamp.
    fn write(&self, at: usize, key: i64, way: &'static str) -> HlcTimestamp {
        self.with(|world| {
            world.pass(100);
            world.write(at, vec![(key, way)]);
            world.nodes[at].held.last().unwrap().stamp()
        })
    }

    /// As if a day had passed with no pruning.
    fn forget_all_writes(&self) {
        self.with(|world| {
            for node in &mut world.nodes {
                node.trimmed.extend(node.held.iter().map(|it| it.stamp()));
                node.history.clear();
            }
        });
    }

    fn advance_until(&mut self, at: usize, is_due: impl Fn(&World) -> bool) {
        while !is_due(&self.world.borrow()) {
            assert!(self.advance(at).is_none());
        }
    }
}

#[test]
fn a_row_that_a_cut_off_member_deleted_just_before_the_mistake_does_not_come_back() {
    let mut history = History::with_a_row();
    history.with(|it| it.cut_off.insert(1));
    history.write(1, 0, "d");
    let mistake = history.write(0, 0, "d");
    history.undo_now(0, (mistake, false), false).unwrap_err();
    history.with(|it| it.cut_off.clear());
    history.undo_now(0, (mistake, false), false).unwrap();
    history.finish().unwrap();
}

#[test]
fn an_edit_is_kept_at_whichever_moment_of_the_undo_it_is_made() {
    // The editor's clock is slow, and its origin's id is the lower in one of these.
    for (at, editor) in [(0, 1), (1, 0)] {
        for pauses in 0.. {
            let mut history = History::with_a_row();
            history.with(|it| it.nodes[at].wall += 1_000_000);
            let mistake = history.write(at, 0, "u");
            history.with(|it| it.pass(100));
            history.begin_undo(at, (mistake, false), false);
            let has_ended = (0..pauses).any(|_| history.advance(at).is_some());
            history.write(editor, 0, "a");
            assert_eq!(history.finish().unwrap()["undos"], 1);
            if has_ended {
                break;
            }
        }
    }
}

#[test]
fn an_update_that_missed_the_undo_of_an_insert_fares_as_if_it_had_missed_a_plain_delete() {
    let rows = |it: &mut World| Vec::from_iter(it.nodes.iter().map(|it| it.row(&[1.into()])));
    for is_undo in [true, false] {
        let mut history = History::with_a_row();
        let mistake = history.write(0, 1, "i");
        history.with(World::gossip);
        let removal = match is_undo {
            true => {
                history.begin_undo(0, (mistake, false), false);
                history.advance_until(0, |it| it.asked.contains_key(&mistake));
                history.with(|it| it.asked[&mistake].0)
            }
            false => history.write(0, 1, "d"),
        };
        let inserted = history.with(rows).remove(1);
        assert!(history.write(1, 1, "u") > removal);
        let updated = history.with(rows).remove(1);
        assert!(inserted.is_some() && updated.is_some() && updated != inserted);
        history.with(World::gossip);
        assert_eq!(history.with(rows), [None, None, None, None]);

        // Taking the removal back restores the row with that update.
        let asked = if is_undo { (mistake, true) } else { (removal, false) };
        history.undo_now(0, asked, false).unwrap();
        history.with(World::gossip);
        assert_eq!(history.with(rows), vec![updated; 4]);
        history.finish().unwrap();
    }
}

#[test]
fn an_update_beside_the_undo_of_an_insert_is_kept_or_listed_at_whichever_moment_it_is_made() {
    let mut listed = 0;
    for pauses in 0.. {
        let mut history = History::with_a_row();
        let mistake = history.write(0, 1, "i");
        history.with(World::gossip);
        history.begin_undo(0, (mistake, false), false);
        let early = (0..pauses).find_map(|_| history.advance(0));
        if history.with(|it| it.nodes[3].row(&[1.into()]).is_none()) {
            break;
        }
        let edit = history.write(3, 1, "a").to_string();
        let rest = || std::iter::repeat_with(|| history.advance(0)).flatten().next();
        let done = early.or_else(rest).unwrap().unwrap();
        history.with(World::gossip);
        assert_eq!(done.left.first().and_then(|it| it.written_by.as_ref()), Some(&edit));
        let is_gone = history.with(|it| it.nodes[0].row(&[1.into()]).is_none());
        assert_eq!(has_note(&done, LATE), is_gone);
        listed += usize::from(is_gone);
        // A client that has lost that reply asks again.
        let again = history.undo_now(0, (mistake, false), false).unwrap();
        assert_eq!((again.written, again.left_rows), (None, u64::from(is_gone)));
        assert_eq!(again.notes, done.notes);
        assert!(!is_gone || again.left == done.left, "{again:?}");
        history.with(|it| it.cut_off.insert(3));
        let again = history.undo_now(0, (mistake, false), false).unwrap();
        assert!(has_note(&again, "in the last moment"), "{again:?}");
        history.finish().unwrap();
    }
    assert!(listed > 0);
}

#[test]
fn the_row_of_an_undone_insert_stays_for_an_edit_that_was_made_while_another_mistake_kept_it() {
    for way in ["z", "di"] {
        let mut history = History::with_a_row();
        let mistakes = [history.write(0, 1, "i"), history.write(0, 1, way)];
        history.undo_now(0, (mistakes[0], false), false).unwrap();
        let edit = history.write(0, 1, "a");
        let edited = history.with(|it| it.nodes[0].row(&[1.into()])).unwrap();
        history.undo_now(0, (mistakes[1], false), false).unwrap();
        let row = history.with(|it| it.nodes[0].row(&[1.into()])).expect("the row stays");
        assert_eq!(row.values().nth(1), edited.values().nth(1));
        // With that edit undone too, nothing keeps the row.
        history.undo_now(0, (edit, false), false).unwrap();
        assert_eq!(history.with(|it| it.nodes[0].row(&[1.into()])), None);
        history.finish().unwrap();
    }
}

#[test]
fn a_delete_does_not_count_again_for_a_row_that_has_been_edited_since_its_undo() {
    let mut history = History::with_a_row();
    let delete = history.write(0, 0, "d");
    history.undo_now(0, (delete, false), false).unwrap();
    let edit = history.write(0, 0, "a").to_string();
    let error = history.undo_now(0, (delete, true), false).unwrap_err();
    assert!(error.error.contains(LOSES), "{error}");
    let done = history.undo_now(0, (delete, true), true).unwrap();
    assert!(done.tables.is_empty() && done.left[0].written_by == Some(edit), "{done:?}");
}

#[test]
fn an_edit_is_kept_that_only_a_third_member_holds_since_its_own_disk_was_rolled_back() {
    let mut history = History::with_a_row();
    let mistake = history.write(0, 0, "u");
    history.with(World::gossip);
    history.write(1, 0, "u");
    history.with(|world| {
        world.sync(2, 1);
        let image = Node::new(world.nodes[1].member, world.nodes[1].rng.fork());
        world.nodes[1].told = std::mem::replace(&mut world.nodes[1], image).told;
        world.sync(1, 0);
        world.pass(100);
        world.nodes[1].wall = world.nodes[0].wall;
        world.nodes[1].start();
        world.sync(0, 1);
    });
    history.undo_now(0, (mistake, false), false).unwrap();
    history.finish().unwrap();
}

#[test]
fn an_undo_counts_from_the_log_when_its_members_history_is_gone() {
    let mut history = History::with_a_row();
    let older = history.write(0, 0, "a");
    history.with(World::gossip);
    let newer = history.write(1, 0, "u");
    history.undo_now(1, (newer, false), false).unwrap();
    history.with(|it| it.nodes[1].history.clear());
    history.undo_now(0, (older, false), false).unwrap();
    history.finish().unwrap();
}

#[test]
fn an_insert_that_missed_a_delete_stays_lost_when_a_later_insert_is_undone() {
    let mut history = History::with_a_row();
    history.write(0, 1, "i");
    history.write(0, 1, "d");
    history.write(1, 1, "i");
    history.with(|it| it.cut_off.insert(1));
    let mistake = history.write(0, 1, "i");
    history.with(|it| it.cut_off.clear());
    history.undo_now(0, (mistake, false), false).unwrap();
    assert_eq!(history.with(|it| it.nodes[0].row(&[1.into()])), None);
    history.finish().unwrap();
}

#[test]
fn an_update_that_lost_to_an_earlier_edit_stays_lost_when_a_later_update_is_undone() {
    let mut history = History::with_a_row();
    history.with(|it| it.cut_off.insert(1));
    history.write(1, 0, "u");
    history.write(0, 0, "u");
    let edited = history.with(|it| it.nodes[0].row(&[0.into()]));
    assert_ne!(history.with(|it| it.nodes[1].row(&[0.into()])), edited);
    // History's sample of what the node holds lags by a few writes.
    (0..20).for_each(|_| _ = history.write(0, 2, "a"));
    let mistake = history.write(0, 0, "u");
    history.with(|it| it.cut_off.clear());
    history.undo_now(0, (mistake, false), false).unwrap();
    assert_eq!(history.with(|it| it.nodes[0].row(&[0.into()])), edited);
    history.finish().unwrap();
}

#[test]
fn an_undo_needs_no_history_from_before_its_target_though_nothing_has_been_pruned() {
    for (key, way) in [(0, "u"), (0, "d"), (0, "di"), (1, "i"), (3, "u"), (3, "d")] {
        for (later, writes) in [("a", 20), ("a", 21), ("a", 22), ("a", 23), ("d", 24), ("di", 25)] {
            let mut history = History::with_a_row();
            // History's sample of what the node holds lags by a few writes.
            (0..20).for_each(|_| _ = history.write(0, 2, "a"));
            history.forget_all_writes();
            (0..writes).for_each(|_| _ = history.write(0, 2, "a"));
            history.write(0, 3, "i");
            let mistake = history.write(0, key, way);
            history.with(World::gossip);
            history.write(1, key, later);
            for stands in [false, true] {
                history.undo_now(0, (mistake, stands), false).unwrap();
            }
            history.finish().unwrap();
        }
    }
}

#[test]
fn writes_wait_only_for_the_answer_time_if_an_undo_stops_with_its_stamp_reserved() {
    let mut history = History::with_a_row();
    let mistake = history.write(0, 0, "u");
    history.begin_undo(0, (mistake, false), false);
    history.advance_until(0, |it| it.nodes[0].schedule.reserved().is_some());
    history.with(|world| {
        world.write(0, vec![(1, "i")]);
        for (millis, has_row) in [(ANSWER_TIME.as_millis() as u64 - 1, false), (1, true)] {
            world.pass(millis);
            world.nodes[0].work();
            assert_eq!(world.nodes[0].row(&[1.into()]).is_some(), has_row);
        }
    });
    // It goes on after all, and must not use that stamp.
    assert_eq!(history.finish().unwrap()["undos"], 1);
}

#[test]
fn known_issue_that_an_undo_is_refused_if_a_member_never_answers_within_a_reservation() {
    let mut history = History::with_a_row();
    let mistake = history.write(0, 0, "u");
    history.begin_undo(0, (mistake, false), false);
    let step = || {
        history.with(|it| {
            it.cut_off = it.nodes[0].schedule.reserved().map(|_| 1).into_iter().collect()
        });
        history.advance(0)
    };
    let error = std::iter::repeat_with(step).flatten().next().unwrap().unwrap_err();
    assert!(error.error.contains("absent members"), "{error}");
    assert!(history.with(|it| it.counts.contains_key("reservations in vain")));
}

#[test]
fn known_issue_that_an_undo_is_refused_while_undos_of_another_row_keep_committing() {
    let mut history = History::with_a_row();
    let (mistake, other) = (history.write(0, 0, "u"), history.write(1, 1, "i"));
    history.begin_undo(0, (mistake, false), false);
    let mut stands = true;
    let step = || {
        if history.with(|it| it.nodes[0].schedule.reserved().is_none()) {
            stands = !stands;
            history.undo_now(1, (other, stands), false).unwrap();
        }
        history.advance(0)
    };
    let error = std::iter::repeat_with(step).flatten().next().unwrap().unwrap_err();
    assert!(error.error.contains("other undos kept coming first"), "{error}");
}
