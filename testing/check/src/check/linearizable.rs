//! Linearizable tables: each request seems to take effect at one moment between its sending and its reply.
//!
//! The search for such an order is that of `porcupine-rs`, a port of Porcupine. This file says only what
//! a group of rows does when it gets one request at a time. A write whose outcome is unknown gets its reply at the end
//! of time, and one that was turned away is left out, so it must never show.

use std::{collections::BTreeMap, time::Duration};

use porcupine_rs::{CheckResult, Operation, check_operations_timeout};

use super::Finding;
use crate::{
    history::{Answer, Ask, COUNTER, Claim},
    model::Model,
};

/// The errors that the manual gives to a sound request, and a lost connection.
const EXPECTED: &str = "unreachable no_reply broke_before_commit unknown_outcome not_ready overloaded no_majority \
                        timeout 57000 40001";

/// A group's search takes milliseconds, unless very many of its writes are in doubt.
const SEARCH_TIME: Duration = Duration::from_secs(120);

#[derive(Clone)]
struct Group;

/// Each row's value and unique value.
type Rows = BTreeMap<u8, (i64, Option<u8>)>;

/// Gives nothing if a constraint refuses it.
fn run(ask: Ask, rows: &mut Rows) -> Option<Answer> {
    let mut add = |row, amount| rows.get_mut(&row).map(|it| (it.0 += amount, it.0).1);
    Some(Answer::Returned(match ask {
        Ask::Transfer { from, to, amount } => {
            let values =
                Vec::from_iter([add(to, amount), add(from, -amount)].into_iter().flatten());
            values.iter().all(|it| *it >= 0).then_some(values)?
        }
        Ask::Claim { row, value, unique } => {
            let is_taken = rows.values().any(|it| it.1 == Some(unique));
            (rows.insert(row, (value, Some(unique))).is_none() && !is_taken).then(Vec::new)?
        }
        Ask::Release { row } => Vec::from_iter(rows.remove(&row).map(|it| it.0)),
        Ask::Count => vec![rows.entry(COUNTER).and_modify(|it| it.0 += 1).or_insert((1, None)).0],
        Ask::TakeIfEven { row, value } => {
            let free = rows.get_mut(&row).filter(|it| it.0 % 2 == 0);
            Vec::from_iter(free.map(|it| (it.0 = value, value).1))
        }
        Ask::Read => {
            let tally = rows.get(&COUNTER).map_or(0, |it| it.0);
            let rows = rows.iter().map(|(row, (value, unique))| (*row, *value, *unique)).collect();
            return Some(Answer::Rows { tally, rows });
        }
    }))
}

impl porcupine_rs::Model for Group {
    type State = Rows;
    type Op = (Ask, Option<Answer>);
    type Metadata = ();

    fn init() -> Rows {
        Rows::new()
    }

    fn step(before: &Rows, (ask, given): &Self::Op) -> (bool, Rows) {
        let mut after = before.clone();
        let (answer, after) =
            run(*ask, &mut after).map_or((Answer::Refused, before.clone()), |it| (it, after));
        (given.as_ref().is_none_or(|it| *it == answer), after)
    }
}

fn is_in_doubt(claim: &Claim) -> bool {
    claim.ask != Ask::Read && claim.reply.as_ref().is_err_and(|it| it.may_have_committed())
}

fn search(claims: &[&Claim]) -> CheckResult {
    let operations = claims.iter().map(|claim| Operation::<Group> {
        client_id: None,
        call_time: claim.sent as i64,
        return_time: if is_in_doubt(claim) { i64::MAX } else { claim.done as i64 },
        op: (claim.ask, claim.reply.clone().ok()),
        metadata: None,
    });
    check_operations_timeout(&Vec::from_iter(operations), SEARCH_TIME)
}

pub fn check(model: &Model, finding: &mut Finding) {
    let mut groups: BTreeMap<u32, Vec<&Claim>> = BTreeMap::new();
    for claim in &model.claims {
        if claim.reply.is_ok() || is_in_doubt(claim) {
            groups.entry(claim.group).or_default().push(claim);
        }
        if claim
            .reply
            .as_ref()
            .is_err_and(|failure| !EXPECTED.split(' ').any(|it| it == failure.code()))
        {
            finding.violation(format_args!("an error that it should not get: {claim:?}"));
        }
    }
    for (group, claims) in &groups {
        match search(claims) {
            CheckResult::Ok => {}
            CheckResult::Illegal => finding.violation(format_args!(
                "no order of the requests to group {group} gives their replies"
            )),
            CheckResult::Unknown => finding.violation(format_args!(
                "the search for an order of the requests to group {group} ran out of time"
            )),
        }
    }
    let count = |is: fn(&Claim) -> bool| model.claims.iter().filter(|it| is(it)).count();
    finding.needs(count(|it| matches!(it.reply, Ok(Answer::Returned(_)))), "writes");
    finding.needs(count(|it| it.reply == Ok(Answer::Refused)), "refused by a constraint");
    finding.needs(count(|it| matches!(it.reply, Ok(Answer::Rows { .. }))), "reads");
    finding.note(count(|it| it.postgres && it.reply.is_ok()), "of those over PostgreSQL");
    finding.note(count(is_in_doubt), "in doubt");
    finding.note(count(|it| it.reply.is_err() && !is_in_doubt(it)), "turned away");
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::{Failure, Time};

    /// Each request is sent after the reply to the one before.
    fn passes(history: &[(Ask, Result<Answer, Failure>)]) -> bool {
        let claim = |(at, (ask, reply)): (Time, (Ask, _))| Claim {
            group: 0,
            ask,
            sent: 2 * at,
            done: 2 * at + 1,
            postgres: false,
            reply,
        };
        let claims = Vec::from_iter((0..).zip(history.iter().cloned()).map(claim));
        search(&Vec::from_iter(&claims)) == CheckResult::Ok
    }

    #[test]
    fn it_finds_two_winners_a_stale_read_half_a_write_and_a_write_that_counts_twice() {
        let claim = |row, reply| (Ask::Claim { row, value: 1, unique: 0 }, Ok(reply));
        let won = || Answer::Returned(Vec::new());
        assert!(passes(&[claim(0, won()), claim(1, Answer::Refused)]));
        assert!(!passes(&[claim(0, won()), claim(1, won())]));
        assert!(!passes(&[claim(0, Answer::Refused)]));

        let count = |to| (Ask::Count, Ok(Answer::Returned(vec![to])));
        let read =
            |tally, n| (Ask::Read, Ok(Answer::Rows { tally, rows: vec![(COUNTER, n, None)] }));
        assert!(passes(&[count(1), count(2), read(2, 2)]));
        assert!(!passes(&[count(1), count(2), read(1, 1)]));
        assert!(!passes(&[count(1), count(2), read(1, 2)]));

        let doubt = || (Ask::Count, Err(Failure::NoReply(String::new())));
        assert!(passes(&[doubt(), count(1), count(3)]));
        assert!(!passes(&[doubt(), count(2), count(4)]));
    }
}
