//! Each check against hand-made histories: bad ones that only it must catch, and near misses that it must pass.

mod script;
mod tokens;
mod waits;

use meshrow_check::{
    check::Promise::{self, *},
    history::{
        Echo, Edit, Event, Failure, FaultKind, Id, SECOND, Schema, Seen, Staleness, Status, Swept,
        UNDONE_ROWS, Undone, Via, Wait,
    },
};
use script::{Script, error, schema};

const NONE: [Promise; 0] = [];

#[test]
fn a_run_that_tests_nothing_fails() {
    let report = Script::new().report(&[], |_| ());
    assert_eq!(report.violated(), NONE);
    assert_eq!(report.vacuous(), Promise::all());
    assert!(!report.passed());
}

#[test]
fn an_acknowledged_write_may_go_with_its_disk_but_not_with_a_crash() {
    for (meanwhile, broken) in [(None, &[Saved][..]), (Some(FaultKind::Wipe), &NONE)] {
        let mut script = Script::new();
        script.write(0);
        script.restart(0, meanwhile);
        assert_eq!(script.end(&[]), broken);
    }
}

#[test]
fn a_sweep_must_leave_every_row_sound_and_swept_alike() {
    for ((rows_found, sound, sweeps), broken) in [
        ((100, 100, 1), &NONE[..]),
        ((0, 0, 0), &NONE),
        ((99, 99, 1), &[Whole]),
        ((100, 99, 1), &[Whole]),
        ((100, 100, 2), &[Whole]),
    ] {
        let mut script = Script::new();
        script.add(Event::Swept(Swept {
            rows: 100,
            rows_found,
            sound,
            sweeps,
            ..Swept::default()
        }));
        assert_eq!(script.end(&[]), broken);
    }
}

#[test]
fn an_undo_must_leave_every_row_sound_and_no_other() {
    let all = UNDONE_ROWS;
    for ((rows_found, sound), broken) in [
        ((all, all), &NONE[..]),
        ((all - 1, all - 1), &[Whole]),
        ((all, all - 1), &[Whole]),
        ((all + 1, all), &[Whole]),
    ] {
        let mut script = Script::new();
        script.add(Event::Undone(Undone { rows_found, sound, ..Undone::default() }));
        assert_eq!(script.end(&[]), broken);
    }
}

#[test]
fn a_clean_stop_or_a_disk_that_came_back_excuses_no_loss() {
    for spared in [FaultKind::HandedOver, FaultKind::BackInTime] {
        for (held, broken) in [(0, &[Saved][..]), (1, &NONE)] {
            let mut script = Script::new();
            let before = [script.write(0)];
            script.fault(spared, &[0]);
            script.restart(0, Some(FaultKind::Wipe));
            // The next disk's writes may still go with it.
            script.write(0);
            script.restart(0, Some(FaultKind::Wipe));
            assert_eq!(script.end(&before[..held]), broken);
        }
    }
}

#[test]
fn a_new_membership_excuses_a_loss_only_if_the_operator_names_it() {
    for (replaced, broken) in [(vec![], &[Saved][..]), (vec!["n0".into()], &NONE)] {
        let mut script = Script::new();
        script.outside.replaced = replaced;
        script.write(0);
        script.status(0, "second", 0);
        assert_eq!(script.end(&[]), broken);
    }
}

#[test]
fn a_retired_node_must_show_what_the_fleet_lacks_as_stranded() {
    for (stranded, broken) in [(0, &[Saved][..]), (1, &NONE)] {
        let mut script = Script::new();
        script.write(0);
        script.fault(FaultKind::Retire, &[0]);
        script.status(0, "second", stranded);
        assert_eq!(script.end(&[]), broken);
    }
}

#[test]
fn a_write_in_doubt_may_be_there_or_not_and_a_refused_one_may_not() {
    let no_reply = Failure::NoReply(String::new());
    let cases: [(_, &[Id], &[Promise]); 3] = [
        (no_reply.clone(), &[1], &NONE),
        (no_reply, &[], &NONE),
        (error("not_ready"), &[1], &[Saved]),
    ];
    for (failure, held, broken) in cases {
        let mut script = Script::new();
        script.write_with(0, |write| write.reply = Err(failure));
        assert_eq!(script.end(held), broken);
    }
}

#[test]
fn a_retry_must_not_run_again() {
    let mut script = Script::new();
    let id = script.write(0);
    script.write_with(0, |retry| retry.id = id);
    assert_eq!(script.end(&[id]), [Saved]);
}

#[test]
fn a_node_may_doubt_a_retrys_key_only_after_a_power_cut_that_took_the_write() {
    const BOOTED: &str = "it has yet to hear from every member since its machine booted";
    for (meanwhile, message, is_there, broken) in [
        (Some(FaultKind::PowerCut), BOOTED, false, &NONE[..]),
        (Some(FaultKind::PowerCut), BOOTED, true, &[Saved]),
        (Some(FaultKind::PowerCut), "that key is older than its memory", false, &[Saved]),
        (None, BOOTED, false, &[Saved]),
    ] {
        let mut script = Script::new();
        let id = script.write_with(0, |write| write.reply = Err(Failure::NoReply(String::new())));
        script.restart(0, meanwhile);
        let doubt =
            Failure::Error { code: "conflict".into(), message: message.into(), token: None };
        script.write_with(0, |retry| (retry.id, retry.reply) = (id, Err(doubt)));
        assert_eq!(script.end(&[id][..usize::from(is_there)]), broken);
    }
}

#[test]
fn only_a_strict_write_must_outlive_its_origin() {
    for (strict, broken) in [(true, &[Strict][..]), (false, &NONE)] {
        let mut script = Script::new();
        script.outside.destroyed = vec!["n0".into()];
        script.write_with(0, |write| write.strict = strict);
        assert_eq!(script.end(&[]), broken);
    }
}

#[test]
fn a_node_with_one_peer_in_reach_must_not_confirm() {
    for (healed, broken) in [(false, &[Strict][..]), (true, &NONE)] {
        let mut script = Script::new();
        script.fault(FaultKind::Partition, &[0, 1]);
        if healed {
            script.fault(FaultKind::Heal, &[]);
        }
        let id = script.write_with(0, |write| write.strict = true);
        assert_eq!(script.end(&[id]), broken);
    }
}

#[test]
fn a_node_shut_in_with_its_region_must_not_confirm_a_copy_in_another() {
    for (other_region, broken) in [(true, &[Strict][..]), (false, &NONE)] {
        let mut script = Script::new();
        script.fault(FaultKind::Partition, &[0, 1, 2]);
        let id =
            script.write_with(0, |write| (write.strict, write.other_region) = (true, other_region));
        assert_eq!(script.end(&[id]), broken);
    }
}

#[test]
fn a_refused_table_counts_as_divergence() {
    let mut script = Script::new();
    script.add(Event::Status(Status { diverged: true, ..Status::default() }));
    assert_eq!(script.end(&[]), [Converges]);
}

#[test]
fn a_large_transactions_rows_must_not_outlast_its_origins_next() {
    for (shown, broken) in [(&[1, 2][..], &[StaysDeleted][..]), (&[2], &NONE)] {
        let mut script = Script::new();
        let held = [0, 0].map(|node| script.write_with(node, |write| write.large = true));
        script.read_with(1, &held, |seen| seen.large = shown.iter().map(|&id| (id, 9)).collect());
        assert_eq!(script.end(&held), broken);
    }
}

#[test]
fn a_large_transactions_rows_may_wait_for_a_third_origins_delete() {
    let mut script = Script::new();
    let all = [0, 2, 0].map(|node| script.write_with(node, |write| write.large = true));
    script.read_with(1, &[1, 3], |seen| seen.large = vec![(1, 9), (3, 9)]);
    assert_eq!(script.end(&all), NONE);
}

#[test]
fn only_a_transaction_on_another_node_may_miss_an_earlier_edit() {
    for (node, broken) in [(0, &[SameWinner][..]), (1, &NONE)] {
        let mut script = Script::new();
        let first = script.edit(0, Edit::InsertIfAbsent, None);
        let [second, third] = [0, node].map(|at| script.edit(at, Edit::SetA, Some((first, first))));
        let report =
            script.report(&[first, second, third], |it| it.contest = vec![(0, third, first)]);
        assert_eq!(report.violated(), broken);
    }
}

#[test]
fn a_read_of_the_file_does_not_show_that_a_retired_node_serves_again() {
    for (retired, broken) in [(true, &NONE[..]), (false, &[Local])] {
        let mut script = Script::new();
        script.read(0, &[]);
        if retired {
            script.fault(FaultKind::Retire, &[0]);
            script.status(0, "second", 0);
        }
        script.read(0, &[]);
        script.through_the_file();
        script.write_with(0, |write| write.reply = Err(error("not_ready")));
        assert_eq!(script.end(&[]), broken);
    }
}

#[test]
fn any_part_of_a_transaction_without_the_rest_is_caught() {
    type Part = fn(&mut Seen);
    let parts: [(&[Id], Part); 4] = [
        (&[1], |seen| (seen.closed, seen.large) = (vec![(0, vec![])], vec![(1, 9)])),
        (&[], |seen| seen.once = vec![1]),
        (&[1], |seen| seen.large = vec![(1, 4)]),
        (&[1], |seen| seen.large = vec![]),
    ];
    for (held, part) in parts {
        let mut script = Script::new();
        let id = script.write_with(0, |write| write.large = true);
        script.read_with(1, held, part);
        assert_eq!(script.end(&[id]), [Whole]);
    }
}

#[test]
fn a_live_query_must_not_show_half_a_join() {
    let mut script = Script::new();
    let id = script.write(0);
    script.boundary(1, &[(id, false)], &[]);
    assert_eq!(script.end(&[id]), [Whole]);
}

#[test]
fn reads_may_go_back_with_an_old_disk_but_not_with_a_crash() {
    for (meanwhile, broken) in [(None, &[Forward][..]), (Some(FaultKind::RolledBackDisk), &NONE)] {
        let mut script = Script::new();
        let id = script.write(0);
        script.read(1, &[id]);
        script.restart(1, meanwhile);
        script.read(1, &[]);
        assert_eq!(script.end(&[id]), broken);
    }
}

#[test]
fn a_read_must_hold_its_own_nodes_writes_and_the_one_that_it_waited_for() {
    for (node, after, broken) in
        [(0, None, &[Forward][..]), (1, Some(1), &[Forward]), (1, None, &NONE)]
    {
        let mut script = Script::new();
        let id = script.write(0);
        script.ask(node, after, Ok(Seen::default()));
        assert_eq!(script.end(&[id]), broken);
    }
}

#[test]
fn a_hole_in_a_stream_is_caught_however_deep() {
    for (held, broken) in
        [(&[1, 3][..], &[Ordered][..]), (&[2, 3, 4, 5], &[Ordered]), (&[1, 2, 3, 4], &NONE)]
    {
        let mut script = Script::new();
        let all: Vec<_> = (0..5).map(|_| script.write(0)).collect();
        script.read(1, held);
        assert_eq!(script.end(&all), broken);
    }
}

#[test]
fn order_holds_across_a_restart_but_not_across_a_new_disk() {
    for (meanwhile, broken) in [(None, &[Ordered][..]), (Some(FaultKind::Wipe), &NONE)] {
        let mut script = Script::new();
        let before = script.write(0);
        script.restart(0, meanwhile);
        let after = script.write(0);
        script.read(1, &[after]);
        assert_eq!(script.end(&[before, after]), broken);
    }
}

#[test]
fn nodes_that_differ_or_are_late_or_silent_have_not_converged() {
    let cases = [
        (29, Ok(1), &NONE[..]),
        (31, Ok(1), &[Converges]),
        (1, Ok(2), &[Converges]),
        (1, Err(error("not_ready")), &[Converges]),
    ];
    for (seconds, third, broken) in cases {
        let mut script = Script::new();
        script.settle(seconds * SECOND, [Ok(1), Ok(1), third]);
        assert_eq!(script.end(&[]), broken);
    }
}

#[test]
fn a_fleet_that_ends_in_silence_gets_a_verdict() {
    let mut script = Script::new();
    script.write(0);
    script.settle(SECOND, [(); 3].map(|()| Err(error("not_ready"))));
    assert_eq!(script.judge().violated(), [Converges]);
}

#[test]
fn a_live_query_that_stays_behind_has_not_converged() {
    let mut script = Script::new();
    let id = script.write(0);
    script.boundary(1, &[(id, true)], &[]);
    script.settle(SECOND, [Ok(1), Ok(1), Ok(1)]);
    assert_eq!(script.end(&[id]), [Converges]);
}

#[test]
fn the_manuals_conflicts_have_one_right_result_each() {
    let found = Some((1, 1));
    let cases = [
        (Edit::SetA, Edit::SetB, Some((2, 3))),
        (Edit::SetBoth, Edit::SetA, Some((3, 2))),
        (Edit::Delete, Edit::UpsertA, None),
        (Edit::SetA, Edit::Delete, None),
        (Edit::DeleteAndInsert, Edit::SetB, Some((2, 3))),
    ];
    for (first, second, right) in cases {
        for shown in [None, Some((1, 1)), Some((2, 2)), Some((2, 3)), Some((3, 2))] {
            let mut script = Script::new();
            let all = [
                script.edit(0, Edit::InsertIfAbsent, None),
                script.edit(0, first, found),
                script.edit(1, second, found),
            ];
            let report = script
                .report(&all, |contents| contents.contest.extend(shown.map(|(a, b)| (0, a, b))));
            assert_eq!(report.violated(), if shown == right { &NONE[..] } else { &[SameWinner] });
        }
    }
}

#[test]
fn an_insert_must_undo_a_delete_that_its_node_knew_of_and_no_other() {
    for (knew, shows) in [(true, true), (true, false), (false, true), (false, false)] {
        let mut script = Script::new();
        let first = script.edit(0, Edit::InsertIfAbsent, None);
        let delete = script.edit(0, Edit::Delete, Some((first, first)));
        let before = if knew { vec![first, delete] } else { Vec::new() };
        script.read(1, &before);
        let again = script.edit(1, Edit::UpsertA, None);
        let row = vec![(0, again, again)];
        script.read_with(1, &[before, vec![again]].concat(), |seen| seen.contest = row.clone());
        let contest = if shows { row } else { Vec::new() };
        let broken = match (knew, shows) {
            (true, false) => &[SameWinner][..],
            (false, true) => &[SameWinner, StaysDeleted],
            _ => &NONE,
        };
        let report = script.report(&[first, delete, again], |it| it.contest = contest);
        assert_eq!(report.violated(), broken);
    }
}

#[test]
fn a_slow_clock_must_not_lose_an_edit_to_one_that_it_had_seen() {
    let mut script = Script::new();
    let first = script.edit(0, Edit::InsertIfAbsent, None);
    let second = script.write_with(1, |write| {
        let written = write.reply.as_mut().unwrap();
        (written.token, written.found) = ("2-1".into(), Some((first, first)));
    });
    let report =
        script.report(&[first, second], |contents| contents.contest = vec![(0, first, first)]);
    assert_eq!(report.violated(), [SameWinner]);
}

#[test]
fn a_row_may_show_until_its_delete_arrives_and_not_after() {
    for (held, broken) in [(&[1][..], &NONE[..]), (&[1, 2], &[StaysDeleted])] {
        let mut script = Script::new();
        let row = script.write(0);
        let deleter =
            script.write_with(0, |write| write.reply.as_mut().unwrap().deleted = vec![row]);
        script.read_with(1, held, |seen| seen.once = vec![row]);
        assert_eq!(script.end(&[row, deleter]), broken);
    }
}

#[test]
fn a_row_must_not_return_to_a_live_query() {
    let mut script = Script::new();
    let row = script.write(0);
    script.boundary(1, &[(row, true)], &[]);
    script.boundary(1, &[], &[row]);
    script.boundary(1, &[(row, true)], &[]);
    assert_eq!(script.end(&[row]), [StaysDeleted]);
}

#[test]
fn a_schema_may_lag_but_not_fork() {
    for (shown, broken) in [(&[7][..], &NONE[..]), (&[8], &[OneSchema])] {
        let mut script = Script::new();
        script.read_with(1, &[], |seen| seen.schema = Some(schema(shown)));
        assert_eq!(
            script.report(&[], |contents| contents.schema = schema(&[7, 8])).violated(),
            broken
        );
    }
}

#[test]
fn a_schema_change_must_match_its_reply() {
    let cases: [(_, &[Id], &[Promise]); 4] = [
        (Ok(()), &[7], &NONE),
        (Ok(()), &[], &[OneSchema]),
        (Err(error("no_majority")), &[7], &[OneSchema]),
        (Err(error("unknown_outcome")), &[7], &NONE),
    ];
    for (reply, applied, broken) in cases {
        let mut script = Script::new();
        script.migrate(0, 7, reply);
        assert_eq!(
            script.report(&[], |contents| contents.schema = schema(applied)).violated(),
            broken
        );
    }
}

#[test]
fn a_running_node_must_go_on_answering_and_a_killed_one_need_not() {
    for (fault, broken) in [(FaultKind::Partition, &[Local][..]), (FaultKind::Kill, &NONE)] {
        let mut script = Script::new();
        script.read(0, &[]);
        script.fault(fault, &[0]);
        script.ask(0, None, Err(error("not_ready")));
        assert_eq!(script.end(&[]), broken);
    }
}

#[test]
fn faults_that_others_made_are_judged_once_they_are_listed() {
    for (faults, broken) in [
        (&[][..], &NONE[..]),
        (&["5:kill:n0,unrecorded"], &NONE),
        (&["5:kill:n1"], &[Local]),
        (&["5:partition:n0"], &[Local]),
        (&["11:kill:n0"], &[Local]),
    ] {
        let mut script = Script::new();
        script.leave_faults_to_others();
        script.outside.fault = faults.iter().map(|it| it.parse().unwrap()).collect();
        script.read(0, &[]);
        script.now += 10 * SECOND;
        script.ask(0, None, Err(error("not_ready")));
        assert_eq!(script.end(&[]), broken, "{faults:?}");
    }
}

#[test]
fn writes_that_slow_down_when_cut_off_are_not_local() {
    let mut script = Script::new();
    script.read(0, &[]);
    let mut all = vec![script.write(0)];
    script.fault(FaultKind::Partition, &[0]);
    all.extend((0..10).map(|_| script.write_with(0, |write| write.done += SECOND / 4)));
    assert_eq!(script.end(&all), [Local]);
}

#[test]
fn a_new_disk_must_answer_with_all_that_every_peer_had() {
    for (second_peer, broken) in [(&[1][..], &[NoStaleAnswers][..]), (&[], &NONE)] {
        let mut script = Script::new();
        let id = script.write(0);
        script.read(0, &[id]);
        script.read(1, second_peer);
        script.restart(2, Some(FaultKind::Wipe));
        script.read(2, &[]);
        assert_eq!(script.end(&[id]), broken);
    }
}

#[test]
fn an_intact_node_may_answer_from_its_own_state_only_after_four_seconds() {
    for (wait, broken) in [(SECOND, &[NoStaleAnswers][..]), (4 * SECOND, &NONE)] {
        let mut script = Script::new();
        let id = script.write(0);
        script.read(0, &[id]);
        script.read(2, &[]);
        script.restart(2, None);
        script.now += wait;
        script.read(2, &[]);
        assert_eq!(script.end(&[id]), broken);
    }
}

#[test]
fn a_reply_that_makes_no_sense_is_not_passed_over() {
    let mut script = Script::new();
    script.ask(0, None, Err(Failure::Malformed("a result has no end".into())));
    assert_eq!(script.end(&[]), [Whole]);
}

#[test]
fn a_later_arrival_does_not_raise_an_earlier_ones_bar() {
    let mut script = Script::new();
    script.read(2, &[]);
    script.restart(2, None);
    script.read(2, &[]);
    let id = script.write(0);
    script.read(0, &[id]);
    script.restart(1, Some(FaultKind::Wipe));
    script.read(1, &[id]);
    assert_eq!(script.end(&[id]), NONE);
}

#[test]
fn a_later_arrival_does_not_excuse_a_stale_restart() {
    let mut script = Script::new();
    script.read(2, &[]);
    let id = script.write(0);
    script.read(0, &[id]);
    script.read(1, &[id]);
    script.restart(2, None);
    script.read(2, &[]);
    script.restart(1, Some(FaultKind::Wipe));
    script.read(1, &[id]);
    assert_eq!(script.end(&[id]), [NoStaleAnswers]);
}

#[test]
fn a_retired_node_that_restarts_is_not_yet_a_new_member_and_must_still_catch_up() {
    for (shown, broken) in [(&[1][..], &NONE[..]), (&[], &[NoStaleAnswers])] {
        let mut script = Script::new();
        script.read(2, &[]);
        script.fault(FaultKind::Retire, &[2]);
        let id = script.write(0);
        (0..2).for_each(|node| script.read(node, &[id]));
        script.status(2, "", 0);
        script.restart(2, None);
        script.read(2, shown);
        script.ask(2, None, Err(error("not_ready")));
        script.status(2, "second", 0);
        assert_eq!(script.end(&[id]), broken);
    }
}
