//! How `local` judges a transaction that ran more than once, or waited for a vote.

use meshrow_check::history::{Event, Failure, Route};

use super::*;

#[test]
fn only_a_blocks_first_conflicts_end_a_request_and_only_with_peers_in_reach() {
    // The seconds that each try took.
    let cases: [(Route, &[u64], bool, &[Promise]); 6] = [
        (Route::Block, &[2, 2, 2, 2], false, &NONE),
        (Route::Block, &[2, 2, 2, 2], true, &[Local]),
        (Route::Block, &[6, 1], false, &[Local]),
        (Route::Block, &[1, 6], false, &[Local]),
        (Route::Block, &[1, 1, 1, 3, 3], false, &[Local]),
        (Route::Batch, &[3, 3], false, &[Local]),
    ];
    for (route, tries, is_cut_off, broken) in cases {
        let mut script = Script::new();
        script.read(0, &[]);
        if is_cut_off {
            script.fault(FaultKind::Partition, &[0]);
        }
        let id = script.write_with(0, |write| {
            (write.route, write.done) = (route, write.sent);
            for seconds in tries {
                write.done += seconds * SECOND;
                write.conflicts.push(write.done);
            }
            write.conflicts.pop();
        });
        assert_eq!(script.end(&[id]), broken, "{route:?} {tries:?}");
    }
}

#[test]
fn a_write_may_be_refused_only_for_its_own_nodes_undecided_migration() {
    let cases: [(_, _, _, _, &[Promise]); 6] = [
        (0, true, "unknown_outcome", "no_majority", &NONE),
        (0, true, "unknown_outcome", "not_ready", &[Local]),
        (0, true, "no_majority", "no_majority", &[Local]),
        (0, false, "unknown_outcome", "no_majority", &NONE),
        (0, false, "no_majority", "no_majority", &[Local]),
        (1, true, "unknown_outcome", "no_majority", &[Local]),
    ];
    for (node, with_row, outcome, refusal, broken) in cases {
        let mut script = Script::new();
        script.fault(FaultKind::Loss, &[]);
        script.read(0, &[]);
        script.migrate(node, 100, Err(error(outcome)));
        let Event::Migration(migration) = script.last() else { unreachable!() };
        migration.with_row = with_row;
        script.write_with(0, |write| write.reply = Err(error(refusal)));
        assert_eq!(script.end(&[]), broken, "{node} {with_row} {outcome} {refusal}");
    }
}

#[test]
fn a_write_of_nothing_may_be_refused_as_any_write_may_and_a_query_may_not() {
    let cases: [(_, _, &[Promise]); 3] =
        [(0, Via::Write, &NONE), (1, Via::Write, &[Local]), (0, Via::Http, &[Local])];
    for (node, via, broken) in cases {
        let mut script = Script::new();
        script.fault(FaultKind::Loss, &[]);
        script.read(0, &[]);
        script.migrate(node, 100, Err(error("unknown_outcome")));
        script.read(0, &[]);
        let read = script.last_read();
        (read.via, read.reply) = (via, Err(error("no_majority")));
        assert_eq!(script.end(&[]), broken, "{node} {via:?}");
    }
}

#[test]
fn a_change_to_the_claims_table_holds_up_writes_as_any_migration_does() {
    let cases: [(_, _, &[Promise]); 3] =
        [(0, "unknown_outcome", &NONE), (1, "unknown_outcome", &[Local]), (0, "bad_sql", &[Local])];
    for (node, outcome, broken) in cases {
        let mut script = Script::new();
        script.fault(FaultKind::Loss, &[]);
        script.read(0, &[]);
        script.migrate(node, 0, Err(error(outcome)));
        let Event::Migration(migration) = script.last().clone() else { unreachable!() };
        *script.last() = Event::ClaimsAltered(migration);
        script.write_with(0, |write| write.reply = Err(error("no_majority")));
        assert_eq!(script.end(&[]), broken, "{node} {outcome}");
    }
}

#[test]
fn no_write_may_be_refused_for_a_migration_before_any_fault() {
    let mut script = Script::new();
    script.read(0, &[]);
    script.migrate(0, 100, Err(error("unknown_outcome")));
    script.write_with(0, |write| write.reply = Err(error("no_majority")));
    assert_eq!(script.end(&[]), [Local]);
}

#[test]
fn a_node_that_has_taken_a_write_since_its_vote_may_refuse_no_more() {
    let silence = || Failure::NoReply(String::new());
    let cases: [(_, _, &[Promise]); 3] = [
        (error("unknown_outcome"), false, &[Local]),
        (silence(), true, &[Local]),
        (silence(), false, &NONE),
    ];
    for (outcome, is_killed, broken) in cases {
        let mut script = Script::new();
        script.fault(FaultKind::Loss, &[]);
        script.migrate(0, 100, Err(outcome.clone()));
        let Event::Migration(migration) = script.last() else { unreachable!() };
        migration.with_row = true;
        if is_killed {
            script.restart(0, None);
        }
        let id = script.write(0);
        script.read(0, &[id]);
        script.write_with(0, |write| write.reply = Err(error("no_majority")));
        assert_eq!(script.end(&[id]), broken, "{outcome:?} {is_killed}");
    }
}
