use meshrow_core::author::Author;
use meshrow_core::control::MemberInfo;
use meshrow_core::ids::{FleetId, OriginId};

use super::*;

fn info(port: u16) -> MemberInfo {
    MemberInfo {
        name: port.to_string(),
        region: String::new(),
        address: format!("127.0.0.1:{port}").parse().unwrap(),
        http: String::new(),
    }
}

const MEMBER: MemberId = MemberId(2);

/// A fleet in which [`MEMBER`] has yet to start.
fn joined(format: u32) -> FleetState {
    let (mut state, origin) = (FleetState::default(), OriginId(1));
    let found =
        Control::Found { fleet: FleetId(1), member: MemberId(1), member_info: info(1), format };
    state.apply(&Txn::of_control(TxnId { origin, version: 1 }, 1, Vec::new(), found));
    let join = Control::Join { member: MEMBER, member_info: info(2) };
    state.apply(&Author::new(origin).control(&state, 0, join).unwrap());
    state
}

fn start_at(time: Micros, state: &FleetState) -> Txn {
    let start = Control::Start { member: MEMBER, member_info: info(2) };
    Author::new(OriginId(time)).control(state, time, start).unwrap()
}

/// Version 0.4.0 would keep the note as the reply that refuses all unknown keys.
#[test]
fn a_first_start_has_no_note_while_an_earlier_release_may_replay_it() {
    let has_note = |state| note_of_regained(&state, MEMBER, &start_at(100, &state)).is_some();
    assert_eq!([4, 5].map(joined).map(has_note), [false, true]);
}

#[test]
fn a_rollback_loses_no_keys_from_before_the_images_latest_run_unless_on_a_branch() {
    let after_start = |time, state: &FleetState| {
        let mut next = state.clone();
        next.apply(&start_at(time, state));
        next
    };
    let early = after_start(100, &joined(5));
    let image = after_start(300, &early);
    assert_eq!(image.may_lack_writes_since(MEMBER, &after_start(400, &image)), Some(300));
    assert_eq!(image.may_lack_writes_since(MEMBER, &after_start(200, &early)), Some(200));
}

#[test]
fn a_namesakes_keys_push_out_no_reply_of_the_node() {
    for by_snapshot in [false, true] {
        let (temp, mut held) = (tempfile::tempdir().unwrap(), joined(5));
        let mut db = Database::open(&temp.path().join("data.db")).unwrap();
        create_table(&mut db).unwrap();
        let (mut author, member) = (Author::new(OriginId(3)), MemberId(3));
        let member_info = MemberInfo { name: info(2).name, ..info(3) };
        let join = Control::Join { member, member_info: member_info.clone() };
        held.apply(&start_at(100, &held));
        held.apply(&Author::new(OriginId(1)).control(&held, 0, join).unwrap());
        held.apply(&author.control(&held, 200, Control::Start { member, member_info }).unwrap());
        let key = |number: i64| Key::new(number.to_string(), &Vec::new().into()).unwrap();
        let (own, mut next, mut listed) =
            (Key::of_regained(key(0).tag()), held.clone(), used::UsedKeys::default());
        db.begin().unwrap();
        save(&mut db, &postcard::to_stdvec(&own).unwrap()).unwrap();
        for number in 1..=REPLIES_KEPT {
            let stamp = author.next_stamp(&next, 300 + number as u64).unwrap();
            let txn =
                author.rows(&next, stamp, &[], bytes::Bytes::new()).with_tag(key(number).tag());
            match by_snapshot {
                true => listed.note(&next, &txn),
                false => save(&mut db, &note_of_regained(&next, MEMBER, &txn).unwrap()).unwrap(),
            }
            next.apply(&txn);
        }
        listed.regain(MEMBER, (&held, &next), &mut db).unwrap();
        db.commit().unwrap();
        let is_known = |number| key(number).has_taken_effect(&db, &next).unwrap();
        assert_eq!([0, 1, REPLIES_KEPT, -1].map(is_known), [true, true, true, false]);
    }
}
