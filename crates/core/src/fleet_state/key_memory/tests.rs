use super::*;
use crate::author::Author;
use crate::control::MemberInfo;
use crate::ids::{FleetId, OriginId};

const NOW: Micros = 10 * BARE_KEY_LIFE;
const FIRST: MemberId = MemberId(2);

fn info(name: &str) -> MemberInfo {
    let address = ([127, 0, 0, 1], u16::from(name.as_bytes()[0])).into();
    MemberInfo { name: name.into(), region: String::new(), address, http: String::new() }
}

fn at(now: Micros) -> Option<Micros> {
    Some(now)
}

/// Admits the member if it is new, and gives its start.
fn start_of(state: &mut FleetState, member: MemberId, name: &str, time: Micros) -> Txn {
    let join = Control::Join { member, member_info: info(name) };
    state.apply(&Author::new(OriginId(1)).control(state, 0, join).unwrap());
    let start = Control::Start { member, member_info: info(name) };
    Author::new(OriginId(time)).control(state, time, start).unwrap()
}

fn start(
    state: &mut FleetState,
    memory: &mut KeyMemory,
    (member, name): (MemberId, &str),
    time: Micros,
    is_latest: bool,
) {
    let start = start_of(state, member, name, time);
    memory.start(&start, is_latest, time, state);
    state.apply(&start);
}

/// The node `b` has started as `FIRST`.
fn fleet() -> (FleetState, KeyMemory) {
    let (mut state, mut memory) = (FleetState::default(), KeyMemory::default());
    state.apply(&Author::new(OriginId(1)).found(1, FleetId(1), MemberId(1), info("a")));
    start(&mut state, &mut memory, (FIRST, "b"), 100, false);
    (state, memory)
}

#[test]
fn a_new_disk_under_an_old_name_runs_only_keys_that_are_younger_and_not_from_the_future() {
    let (mut state, first) = fleet();
    assert_eq!(first.judge(None, at(101), &state), Ok(()));
    assert_eq!(first.judge(Some(99), at(NOW), &state), Err(Unjudged::TooOld));
    let mut memory = KeyMemory::default();
    start(&mut state, &mut memory, (MemberId(3), "b"), NOW, false);
    let judge = |made, now| memory.judge(made, at(now), &state);
    assert_eq!(judge(Some(NOW - 1), NOW + 5), Err(Unjudged::Lost(1)));
    assert_eq!(judge(Some(NOW + 1), NOW + 5), Ok(()));
    assert_eq!(judge(Some(NOW + 6), NOW + 5), Err(Unjudged::Ahead(1)));
    assert_eq!(judge(None, NOW + BARE_KEY_LIFE - 1), Err(Unjudged::Lost(1)));
    assert_eq!(judge(None, NOW + BARE_KEY_LIFE), Ok(()));
}

#[test]
fn a_boot_leaves_a_doubt_that_a_restart_keeps_and_a_copy_has_lost_keys() {
    let (mut state, mut memory) = fleet();
    start(&mut state, &mut memory, (FIRST, "b"), NOW, true);
    assert_eq!(memory.judge(None, at(NOW), &state), Ok(()));
    for (time, is_latest) in [(NOW + 10, false), (NOW + 20, true)] {
        start(&mut state, &mut memory, (FIRST, "b"), time, is_latest);
        assert_eq!(
            memory.judge(None, at(time), &state),
            Err(Unjudged::Doubted { kept_schema: true })
        );
        assert_eq!(memory.judge(Some(NOW + 10), at(time), &state), Ok(()));
    }
    start(&mut state, &mut memory, (MemberId(3), "b"), NOW + 30, false);
    assert_eq!(memory.judge(Some(NOW + 29), at(NOW + 30), &state), Err(Unjudged::Lost(1)));
}

#[test]
fn only_a_schema_from_before_every_boot_in_doubt_counts_as_kept() {
    // The schema comes before the first boot, with it, or between the two.
    for (noted, kept_schema) in [(NOW - 1, true), (NOW, false), (NOW + 1, false)] {
        let (mut state, mut memory) = fleet();
        (memory.doubted, memory.schema.1) = (NOW, noted);
        assert_eq!(memory.judge(None, at(NOW + 5), &state), Err(Unjudged::Doubted { kept_schema }));
        start(&mut state, &mut memory, (FIRST, "b"), NOW + 10, false);
        assert_eq!(
            memory.judge(None, at(NOW + 15), &state),
            Err(Unjudged::Doubted { kept_schema })
        );
    }
}

#[test]
fn a_key_from_before_a_boot_is_refused_for_good_even_by_a_lone_node() {
    let (mut state, mut memory) = fleet();
    state.members.remove(&MemberId(1));
    for (time, is_latest) in [(NOW, false), (NOW + 10, true)] {
        let start = Control::Start { member: FIRST, member_info: info("b") };
        let start = Author::new(OriginId(time)).control(&state, time, start).unwrap();
        memory.start(&start, is_latest, time, &state);
        let judge = |made| memory.judge(made, at(2 * NOW), &state);
        assert_eq!(
            [Some(NOW - 1), Some(NOW), None].map(judge),
            [Err(Unjudged::Booted { kept_schema: true }), Ok(()), Ok(())]
        );
    }
}

#[test]
fn a_key_from_before_a_starts_stamp_does_not_run_though_the_clock_was_set_back() {
    for member in [FIRST, MemberId(3)] {
        let (mut state, mut memory) = fleet();
        let start = start_of(&mut state, member, "b", NOW + 3600 * SECOND);
        memory.start(&start, false, NOW, &state);
        assert!(memory.judge(Some(NOW + 20 * SECOND), at(NOW + 30 * SECOND), &state).is_err());
    }
}

#[test]
fn a_memory_that_0_6_0_saved_is_read() {
    let saved = postcard::to_stdvec(&(FIRST, "b", 1_u64, 2_u64, 3_u64)).unwrap();
    let expected = KeyMemory { lost: 1, doubted: 2, oldest: 3, ..KeyMemory::whole(FIRST, "b") };
    assert_eq!(postcard::from_bytes(&saved), Ok(expected));
}

#[test]
fn only_what_ran_under_the_nodes_name_takes_keys_from_its_memory() {
    let (held, memory) = fleet();
    for (member, name, is_own) in
        [(FIRST, "b", true), (MemberId(3), "b", true), (MemberId(3), "c", false)]
    {
        let mut next = held.clone();
        let start = start_of(&mut next, member, name, NOW);
        assert_eq!(memory.is_displaced_by(&start, None, &next), is_own && member != FIRST);
        next.apply(&start);
        assert_eq!(memory.is_passed_by(&held, &next, true), is_own);
    }
}

#[test]
fn a_name_that_a_member_has_given_up_is_no_new_name() {
    let (mut state, mut first) = fleet();
    let before = state.clone();
    start(&mut state, &mut first, (FIRST, "c"), NOW, true);
    let mut merged = before;
    merged.merge_starts(&state);
    assert_eq!(merged.since_6, state.since_6);
    let mut memory = KeyMemory::default();
    start(&mut state, &mut memory, (MemberId(3), "b"), NOW + 1, false);
    assert_eq!(memory.judge(None, at(NOW + BARE_KEY_LIFE), &state), Err(Unjudged::Lost(2)));
}

#[test]
fn without_the_time_only_a_bare_key_runs_and_only_on_a_disk_that_has_lost_none() {
    let (mut state, first) = fleet();
    assert_eq!(first.judge(None, None, &state), Ok(()));
    assert_eq!(first.judge(Some(NOW), None, &state), Err(Unjudged::Timeless));
    let mut memory = KeyMemory::default();
    start(&mut state, &mut memory, (MemberId(3), "b"), NOW, false);
    assert_eq!(memory.judge(None, None, &state), Err(Unjudged::Timeless));
}

#[test]
fn the_fleet_knows_that_a_disk_has_restarted_even_once_it_has_forgotten_the_member() {
    let (mut state, mut memory) = fleet();
    start(&mut state, &mut memory, (FIRST, "b"), NOW, false);
    let assert_known = |state: &FleetState| assert_eq!(state.last_start_of(FIRST), NOW);
    assert_known(&state);
    state.decreed.retired.insert(FIRST, 1);
    state.keep_last_starts(NOW);
    state.members.remove(&FIRST);
    assert_known(&state);
    state.decreed.retired.clear();
    state.forget_starts();
    assert_known(&state);
    assert!(state.last_start_of(MemberId(1)) < NOW);
}
