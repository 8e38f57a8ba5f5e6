//! What tokens cover, and what a new member must hold.

use super::*;

#[test]
fn a_read_after_a_token_must_hold_all_that_its_write_found() {
    for (changes, shown) in [(true, true), (true, false), (false, true), (false, false)] {
        let mut script = Script::new();
        let found = script.write(2);
        let id = if changes {
            script.read(0, &[found]);
            script.write(0)
        } else {
            script.change_nothing(0, &[found], Via::Write)
        };
        let own = &[id][..usize::from(changes)];
        script.read(1, &[&[found][..usize::from(shown)], own].concat());
        script.last_read().after = Some(id);
        assert_eq!(
            script.end(&[&[found], own].concat()),
            if shown { &NONE[..] } else { &[Forward] }
        );
    }
}

#[test]
fn what_a_strict_write_found_must_outlive_its_origin() {
    for (via, broken) in [(Via::StrictWrite, &[Strict][..]), (Via::Write, &NONE)] {
        let mut script = Script::new();
        script.outside.destroyed = vec!["n0".into()];
        let found = script.write(0);
        script.change_nothing(1, &[found], via);
        assert_eq!(script.end(&[]), broken);
    }
    let mut script = Script::new();
    script.outside.destroyed = vec!["n0".into()];
    let found = script.write(0);
    script.read(1, &[found]);
    let strict = script.write_with(1, |write| write.strict = true);
    assert_eq!(script.end(&[strict]), [Strict]);
}

#[test]
fn a_cut_off_node_may_confirm_a_write_of_nothing_only_if_it_found_nothing_new() {
    for (is_new, broken) in [(true, &[Strict][..]), (false, &NONE)] {
        let mut script = Script::new();
        let mut held = vec![script.write(0)];
        script.fault(FaultKind::Partition, &[0]);
        held.extend(is_new.then(|| script.write(0)));
        script.change_nothing(0, &held, Via::StrictWrite);
        assert_eq!(script.end(&held), broken);
    }
}

#[test]
fn a_write_made_after_a_token_shows_nowhere_before_its_cause() {
    for (changes, shown) in [(true, true), (true, false), (false, true), (false, false)] {
        let mut script = Script::new();
        let cause = script.write(0);
        let token = if changes { cause } else { script.change_nothing(0, &[cause], Via::Write) };
        let effect = script.write_with(1, |write| write.after = Some(token));
        script.read(2, &[]);
        script.read(2, &[cause, effect][usize::from(!shown)..]);
        assert_eq!(script.end(&[cause, effect]), if shown { &NONE[..] } else { &[Ordered] });
    }
}

#[test]
fn a_schema_change_and_its_row_show_together() {
    for (rows, broken) in [(vec![7], &NONE[..]), (vec![], &[Whole])] {
        let mut script = Script::new();
        script.migrate(0, 7, Ok(()));
        if let Event::Migration(change) = script.last() {
            change.with_row = true;
        }
        let report = script.report(&[], |it| it.schema = Schema { rows, ..schema(&[7]) });
        assert_eq!(report.violated(), broken);
    }
}

#[test]
fn a_reply_that_changes_no_schema_still_speaks_for_the_agreed_one() {
    let first = Some((7, "first".to_owned()));
    let cases: [(_, Result<&str, _>, &[Id], &[Promise]); 6] = [
        (None, Ok(""), &[7], &NONE),
        (None, Ok(""), &[], &[OneSchema]),
        (None, Err(error("no_majority")), &[], &NONE),
        (first.clone(), Ok("first"), &[7], &NONE),
        (first.clone(), Ok("second"), &[7], &[OneSchema]),
        (first, Err(error("bad_sql")), &[7], &[OneSchema]),
    ];
    for (repeats, reply, shown, broken) in cases {
        let mut script = Script::new();
        script.migrate(0, 7, Ok(()));
        let ((sent, done), reply) = (script.span(), reply.map(String::from));
        script.add(Event::Echo(Echo { node: 1, sent, done, repeats, reply }));
        script.read_with(1, &[], |seen| seen.schema = Some(schema(shown)));
        assert_eq!(script.report(&[], |it| it.schema = schema(&[7])).violated(), broken);
    }
}

#[test]
fn a_new_member_must_hold_what_every_majority_did_and_needs_one_in_reach() {
    for (shown, is_shut_in, broken) in [
        (true, false, &NONE[..]),
        (false, false, &[NoStaleAnswers]),
        (true, true, &[NoStaleAnswers]),
    ] {
        let mut script = Script::new();
        script.add(Event::Status(Status { voters: 3, ..Status::default() }));
        let id = script.write(0);
        script.read(0, &[id]);
        script.read(1, &[]);
        if is_shut_in {
            script.fault(FaultKind::Partition, &[1, 2]);
        }
        script.restart(2, Some(FaultKind::Wipe));
        script.read(2, &[id][..usize::from(shown)]);
        assert_eq!(script.end(&[id]), broken);
    }
}

#[test]
fn a_wait_must_list_each_member_that_lacks_the_write_and_must_not_round_its_share() {
    for (members, missing, percent, broken) in [
        (3, &["n1"][..], 50, &NONE[..]),
        (3, &["n1"], 90, &[Forward]),
        (10, &["n1"], 90, &[Forward]),
        (3, &[], 50, &[Forward]),
    ] {
        let mut script = Script::new();
        let [known, token] = [1, 0].map(|node| script.write(node));
        script.read(0, &[known, token]);
        let ((sent, done), missing) =
            (script.span(), missing.iter().map(|&it| it.into()).collect());
        let wait = Wait { node: 0, token, percent, sent, done, is_enough: true, members, missing };
        script.add(Event::Wait(wait));
        script.read(1, &[known]);
        assert_eq!(script.end(&[known, token]), broken);
    }
}

#[test]
fn a_voter_that_was_not_recorded_may_have_lacked_a_write() {
    for (unseen_voters, broken) in [(0, &[NoStaleAnswers][..]), (1, &NONE)] {
        let mut script = Script::new();
        script.add(Event::Status(Status { voters: 3, unseen_voters, ..Status::default() }));
        let id = script.write(0);
        (0..2).for_each(|node| script.read(node, &[id]));
        script.now += 2 * SECOND;
        let (sent, done) = script.span();
        script.add(Event::Staleness(Staleness { node: 2, sent, done, stale: SECOND }));
        script.read(2, &[]);
        assert_eq!(script.end(&[id]), broken);
    }
}

#[test]
fn a_node_that_is_behind_or_cut_off_must_not_call_itself_fresh() {
    for (is_cut_off, stale) in [(true, 1), (true, 3), (false, 1), (false, 3)] {
        let mut script = Script::new();
        script.add(Event::Status(Status { voters: 3, ..Status::default() }));
        script.now += 5 * SECOND;
        let id = script.write(0);
        (0..2).for_each(|node| script.read(node, &[id]));
        if is_cut_off {
            script.fault(FaultKind::Partition, &[2]);
        }
        script.now += 2 * SECOND;
        let (sent, done) = script.span();
        script.add(Event::Staleness(Staleness { node: 2, sent, done, stale: stale * SECOND }));
        script.read(2, &[id][..usize::from(is_cut_off)]);
        assert_eq!(script.end(&[id]), if stale == 1 { &[NoStaleAnswers] } else { &NONE[..] });
    }
}

#[test]
fn the_token_of_a_boundary_covers_the_rows_that_came_and_those_that_went() {
    for (has_row, has_delete) in [(true, true), (true, false), (false, true)] {
        let mut script = Script::new();
        let [gone, row] = [0, 2].map(|node| script.write(node));
        let deleter = script.write_with(0, |write| {
            write.reply.iter_mut().for_each(|written| written.deleted = vec![gone]);
        });
        script.boundary(0, &[(gone, true)], &[]);
        script.boundary(0, &[(row, true)], &[gone]);
        let token = script.token_of_boundary();
        let held = [Some(gone), has_row.then_some(row), has_delete.then_some(deleter)];
        let once = [(!has_delete).then_some(gone), has_row.then_some(row)];
        let held: Vec<_> = held.into_iter().flatten().collect();
        script.read_with(1, &held, |seen| seen.once = once.into_iter().flatten().collect());
        script.last_read().after = Some(token);
        let report = script.report(&[gone, row, deleter], |it| it.once = vec![row]);
        assert_eq!(report.violated(), if has_row && has_delete { &NONE[..] } else { &[Forward] });
    }
}
