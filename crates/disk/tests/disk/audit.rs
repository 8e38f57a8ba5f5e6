//! What comparing rows with a peer costs.

use meshrow_core::control::{Admission, Candidate, Control, Decree, MemberInfo};
use meshrow_core::engine::{Action, Channel, Event, State};
use meshrow_core::ids::{MemberId, OriginId};
use meshrow_disk::Options;

use crate::host::{Host, member_info};

/// Hands the next frame of one disk's audit to the other's, and gives its length.
fn relay(from: &Host, to: &Host) -> usize {
    let payload = from.expect(|event| match event {
        Event::Carry { channel: Channel::Audit, payload, .. } => Some(payload),
        _ => None,
    });
    let (from, length) = (peers_member_info().address, payload.len());
    to.act(Action::Deliver { from, channel: Channel::Audit, payload });
    length
}

fn peers_member_info() -> MemberInfo {
    MemberInfo { address: "127.0.0.1:2".parse().unwrap(), ..member_info("b") }
}

#[test]
fn a_node_that_does_not_know_yet_that_it_is_behind_is_not_shown_the_rows_that_it_will_pull() {
    const MISSED: usize = 2_000_000;
    let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [behind, ahead] = dirs.each_ref().map(|dir| Host::found(dir.path(), Options::default()));
    let candidate = Candidate {
        member: MemberId(2),
        member_info: peers_member_info(),
        origin: OriginId(2),
        has_data: false,
    };
    let decree = Decree::Admit(vec![Admission { candidate, replaces: Vec::new() }]);
    let number = behind.disk.with_fleet_state(|fleet_state| fleet_state.decree_number() + 1);
    behind.author(Control::Decree { number, decree });
    for k in 0..100 {
        ahead.write(&format!("INSERT INTO t VALUES ({k}, randomblob({}))", MISSED / 100)).unwrap();
    }
    for host in [&ahead, &behind] {
        host.opened.run.perform(Action::State(State::Ready));
    }
    // The sums, the list of keys, and two looks at what made those rows.
    let answers = [(); 4].map(|()| {
        relay(&behind, &ahead);
        relay(&ahead, &behind)
    });
    assert!(answers[1] > 100 * 8, "the rows were not listed: {answers:?}");
    assert!(answers.iter().sum::<usize>() < MISSED / 100, "{answers:?} bytes");
    assert_eq!((behind.rows(), behind.disk.stats().refused.len()), (0, 0));
}
