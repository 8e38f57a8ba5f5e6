//! Force, used while the majority is only cut off.

use meshrow_core::consensus::Refusal;
use meshrow_core::engine::FOREIGN;
use meshrow_core::ids::{FleetId, MemberId, SECOND};
use meshrow_core::wire::{Envelope, Message};
use meshrow_sim::network::Host;
use meshrow_sim::world::Statement::Upsert;
use meshrow_sim::world::{Restore, Settings, World, address};

use crate::stage::{Outcome, Stage, play, play_with};

const MAJORITY: [Host; 3] = [0, 1, 2];
const FORCED: [Host; 2] = [3, 4];

/// Both sides change their schemas apart, and the partition heals.
fn fork(world: &mut World) -> Outcome {
    world.isolate(&FORCED);
    let request = world.force(3);
    assert!(matches!(world.reply_to(request)?, Some(Ok(_))));
    for host in [0, 3, 0, 3] {
        let request = world.change_schema(host);
        assert!(matches!(world.reply_to(request)?, Some(Ok(_))));
    }
    let sides = |world: &World| [0, 3].map(|host| world.disk(host).schema.clone());
    let before = sides(world);
    world.heal();
    world.run(20 * SECOND)?;
    assert_eq!(sides(world), before);
    assert!(world.counts.contains_key("fork: peer ignored"));
    Ok(())
}

/// No answer to the survey comes, but the voters' frames do, or only the writes that another member passes on.
#[test]
fn force_is_refused_against_voters_that_are_heard_from() {
    for is_direct in [true, false] {
        play(5, |world| {
            let asker = if is_direct { &FORCED[..] } else { &[3] };
            world.network.cut(asker.iter().copied().collect(), MAJORITY.into(), !is_direct);
            world.run(10 * SECOND)?;
            let request = world.force(3);
            for key in 0..15 {
                if !is_direct {
                    world.commit(0, Upsert(1, key))?;
                }
                world.run(SECOND)?;
            }
            let reply = world.reply_to(request)?;
            let is_refused =
                matches!(reply, Some(Err(Refusal::Alive(_) | Refusal::MajorityAnswers)));
            assert!(is_refused, "{reply:?}");
            world.must_change_schema(0)
        });
    }
}

/// Two old disks are back at the addresses of the voters that have replaced them.
#[test]
fn a_voter_does_not_seem_alive_because_another_disk_runs_at_its_address() {
    play(3, |world| {
        for host in [0, 1] {
            world.unmount(host);
            world.start(host)?;
            world.run(2 * SECOND)?;
        }
        [0, 1].into_iter().for_each(|host| world.remount(host));
        [0, 1].into_iter().for_each(|host| world.boot(host));
        world.converge()?;
        let request = world.force(0);
        assert!(matches!(world.reply_to(request)?, Some(Ok(_))));
        Ok(())
    });
}

#[test]
fn a_survey_waits_for_voters_that_seem_alive_until_they_answer_or_fall_silent() {
    for do_answer in [true, false] {
        play(5, |world| {
            world.network.cut(FORCED.into(), MAJORITY.into(), false);
            let request = world.force(3);
            world.run(5 * SECOND)?;
            if !do_answer {
                MAJORITY.into_iter().for_each(|host| drop(world.destroy(host)));
            }
            world.heal();
            let refusal = world.reply_to(request)?.expect("it answers").err();
            assert_eq!(refusal, do_answer.then_some(Refusal::MajorityAnswers));
            Ok(())
        });
    }
}

#[test]
fn the_sides_of_a_fork_stay_apart_until_either_retires_the_other() {
    for (kept, dropped) in [(&MAJORITY[..], &FORCED[..]), (&FORCED, &MAJORITY)] {
        play(5, |world| {
            fork(world)?;
            let write = world.commit(dropped[0], Upsert(1, 7))?;
            let schema = world.disk(kept[0]).schema.clone();
            for member in dropped.iter().map(|host| world.disk(*host).member).collect::<Vec<_>>() {
                world.must_retire(kept[0], member)?;
            }
            world.converge()?;
            assert_eq!(world.disk(dropped[0]).schema, schema);
            assert!(world.disk(dropped[0]).stranded.contains(&write));
            Ok(())
        });
    }
}

/// In the second history the kept side is out of reach for longer than an order is repeated.
#[test]
fn a_member_that_is_ordered_over_alone_joins_the_kept_side_while_its_old_side_runs() {
    for cut_for in [0, 660 * SECOND] {
        play(5, |world| {
            fork(world)?;
            world.commit(3, Upsert(1, 6))?;
            let write = world.commit(4, Upsert(1, 7))?;
            let [last, first] = FORCED.map(|host| world.disk(host).member);
            world.retire(0, first);
            world.just_until(|world| !world.answers(4))?;
            world.isolate(&FORCED);
            world.run(cut_for)?;
            world.heal();
            world.until("back", |world| world.answers(4))?;
            assert_eq!(world.disk(4).schema, world.disk(0).schema);
            assert!(world.disk(4).stranded.contains(&write));
            world.must_retire(0, last)
        });
    }
}

/// The last host is cut off, and retires all the others by force.
fn force_all_out(world: &mut World) -> Outcome<Vec<MemberId>> {
    world
        .until("idle", |world| world.hosts().all(|it| !world.disk(it).fleet_state.awaits_seal()))?;
    let others = Vec::from_iter((0..4).map(|host| world.disk(host).member));
    world.isolate(&[4]);
    let request = world.force(4);
    assert!(matches!(world.reply_to(request)?, Some(Ok(_))));
    others.iter().try_for_each(|member| world.must_retire(4, *member))?;
    Ok(others)
}

fn members(world: &World) -> Vec<MemberId> {
    world.living().into_iter().map(|host| world.disk(host).member).collect()
}

#[test]
fn a_side_that_was_forced_out_and_has_its_own_decrees_gives_way_only_when_it_is_told_to() {
    for (decrees, keeps_majority) in [(1, true), (1, false), (20, true), (20, false)] {
        play(5, |world| {
            let (before, others) = (members(world), force_all_out(world)?);
            (0..decrees).try_for_each(|_| world.must_change_schema(0))?;
            let write = world.commit(0, Upsert(1, 7))?;
            world.heal();
            world.run(40 * SECOND)?;
            assert_eq!(members(world), before);
            assert!(world.hosts().all(|host| world.knows_of_a_fork(host)));
            match keeps_majority {
                true => world.must_retire(0, before[4])?,
                false => others.into_iter().for_each(|member| world.overrule(4, member)),
            }
            world.converge()?;
            assert_eq!(world.disk(0).stranded.contains(&write), !keeps_majority);
            Ok(())
        });
    }
}

#[test]
fn the_word_of_a_fork_reaches_nodes_that_cannot_meet_the_other_side_and_ends_with_it() {
    for is_mended in [true, false] {
        play(5, |world| {
            force_all_out(world)?;
            world.must_change_schema(0)?;
            world.heal();
            world.network.cut([1, 2, 3].into(), [4].into(), true);
            world.until("known", |world| world.hosts().all(|host| world.knows_of_a_fork(host)))?;
            world.run(60 * SECOND)?;
            assert!(world.hosts().all(|host| world.knows_of_a_fork(host)));
            let member = world.disk(4).member;
            if is_mended {
                world.must_retire(1, member)?;
                world.heal();
                world.until("back", |world| world.answers(4) && world.disk(4).member != member)?;
                world.run(3 * SECOND)?;
            } else {
                world.destroy(4);
                world.must_retire(1, member)?;
                world.run(35 * SECOND)?;
            }
            assert!(!world.hosts().any(|host| world.knows_of_a_fork(host)));
            Ok(())
        });
    }
}

#[test]
fn sides_that_have_retired_each_other_meet_though_they_have_no_seeds() {
    play(5, |world| {
        force_all_out(world)?;
        let member = world.disk(4).member;
        world.must_retire(0, member)?;
        [0, 4].into_iter().try_for_each(|host| world.prune(host))?;
        world.settings.seeds = 0;
        world.hosts().for_each(|host| world.kill(host));
        world.run(SECOND)?;
        world.hosts().for_each(|host| world.boot(host));
        world.settings.seeds = usize::MAX;
        world.run(30 * SECOND)?;
        world.network.heal_all();
        world.run(70 * SECOND)?;
        assert!(world.hosts().all(|host| world.knows_of_a_fork(host)), "they have not met");
        world.overrule(0, member);
        world.until("back", |world| world.answers(4) && world.disk(4).member != member)
    });
}

#[test]
fn members_that_were_forced_out_and_have_no_decree_of_their_own_come_back_by_themselves() {
    play(5, |world| {
        (0..4).for_each(|host| world.kill(host));
        world.run(5 * SECOND)?;
        let request = world.force(4);
        assert!(matches!(world.reply_to(request)?, Some(Ok(_))));
        let before = members(world);
        before[..4].iter().try_for_each(|member| world.must_retire(4, *member))?;
        world.converge()?;
        assert!((0..4).all(|host| world.disk(host).member != before[host]));
        Ok(())
    });
}

#[test]
fn a_side_that_used_force_does_not_give_way_to_a_retirement_without_force() {
    play(5, |world| {
        let before = members(world);
        world.isolate(&[4]);
        let request = world.force(4);
        assert!(matches!(world.reply_to(request)?, Some(Ok(_))));
        world.must_change_schema(4)?;
        let request = world.retire_with_care(0, before[4]);
        assert!(matches!(world.reply_to(request)?, Some(Ok(_))));
        world.heal();
        world.run(40 * SECOND)?;
        assert_eq!(members(world), before);
        world.overrule(0, before[4]);
        Ok(())
    });
}

#[test]
fn a_backup_of_a_side_that_used_force_and_is_gone_overrules_no_member() {
    for has_own_decree in [true, false] {
        play(5, |world| {
            let others = force_all_out(world)?;
            if has_own_decree {
                world.must_change_schema(0)?;
                world.commit(0, Upsert(1, 7))?;
            }
            let (mut backup, restored) = (world.destroy(4).unwrap(), world.add_host());
            let gone = backup.member;
            backup.log.clear();
            world.restore(restored, backup, Restore::Detected);
            world.heal();
            world.run(60 * SECOND)?;
            assert_eq!(members(world)[..4], others);
            assert!(!world.answers(restored));
            world.must_retire(0, gone)?;
            world.commit(0, Upsert(1, 8))?;
            world.prune(0)?;
            assert_eq!(members(world)[..4], others);
            world.destroy(restored);
            Ok(())
        });
    }
}

#[test]
fn force_that_the_majority_did_not_contradict_forks_nothing() {
    play(5, |world| {
        // A seal that is still due would be the majority's contradiction.
        world.until("idle", |world| {
            world.hosts().all(|it| !world.disk(it).fleet_state.awaits_seal())
        })?;
        world.isolate(&FORCED);
        let request = world.force(3);
        assert!(matches!(world.reply_to(request)?, Some(Ok(_))));
        world.converge()?;
        assert!(!world.counts.contains_key("node: cast out"));
        assert!(world.history.forks.is_empty());
        Ok(())
    });
}

#[test]
fn force_is_refused_in_a_healthy_fleet() {
    play(3, |world| {
        let request = world.force(1);
        assert_eq!(world.reply_to(request)?, Some(Err(Refusal::MajorityAnswers)));
        Ok(())
    });
}

#[test]
fn both_sides_report_a_fork_and_stay_apart_though_one_is_over_256_decrees_ahead() {
    for (ahead, behind) in [(0, 3), (3, 0)] {
        play(5, |world| {
            world.isolate(&FORCED);
            let request = world.force(3);
            assert!(matches!(world.reply_to(request)?, Some(Ok(_))));
            [behind]
                .into_iter()
                .chain([ahead; 270])
                .try_for_each(|it| world.must_change_schema(it))?;
            let write = world.commit(behind, Upsert(1, 7))?;
            world.heal();
            world.run(20 * SECOND)?;
            assert!(world.hosts().all(|host| world.knows_of_a_fork(host)), "it went unnoticed");
            assert!(!world.disk(ahead).fleet_state.holds(write));
            let forced = FORCED.map(|host| world.disk(host).member);
            forced.into_iter().try_for_each(|member| world.must_retire(0, member))
        });
    }
}

#[test]
fn force_waits_for_a_member_that_is_no_voter_and_may_hold_the_lost_voters_last_decree() {
    play(9, |world| {
        world.until("seated", |world| world.disk(0).fleet_state.voters().len() == 7)?;
        world.run(10 * SECOND)?;
        let votes =
            |host: &Host| world.disk(0).fleet_state.voters().contains(&world.disk(*host).member);
        let (voters, others): (Vec<_>, Vec<_>) = world.hosts().partition(votes);
        let (lost, asked) = (&voters[..4], voters[6]);
        let holder = world.disk(others[0]).member;
        let gone = Vec::from_iter(lost.iter().chain(&others[1..]).map(|it| world.disk(*it).member));
        let cut = world.isolate(&[lost, &others].concat());
        world.must_change_schema(lost[0])?;
        let write = world.commit(lost[0], Upsert(1, 7))?;
        world.until("held", |world| world.disk(others[0]).fleet_state.holds(write))?;
        lost.iter().chain(&others[1..]).for_each(|host| drop(world.destroy(*host)));
        world.kill(others[0]);
        world.run(SECOND)?;
        world.network.heal(cut);

        let request = world.force_without(asked, gone.clone());
        assert_eq!(world.reply_to(request)?, Some(Err(Refusal::Unheard(vec![holder]))));
        world.start(others[0])?;
        let request = world.force_without(asked, gone);
        assert!(matches!(world.reply_to(request)?, Some(Ok(_))));
        world.until("everywhere", |world| world.holders(7) == world.living())
    });
}

/// The majority changes the schema, and writes more than its logs keep.
fn leave_behind(world: &mut World, holder: Host) -> Outcome {
    for key in 100..160 {
        world.commit(0, Upsert(1, key))?;
    }
    world.must_change_schema(0)?;
    let write = world.commit(0, Upsert(1, 7))?;
    world.until("held", |world| world.disk(holder).fleet_state.holds(write))
}

#[test]
fn force_is_refused_while_a_voter_that_waits_at_its_start_has_later_decrees() {
    play_with(5, &Settings { log_limit: 16, ..Settings::default() }, |world| {
        world.until("seated", |world| world.disk(4).fleet_state.voters().len() == 5)?;
        let lost = MAJORITY.map(|host| world.disk(host).member).to_vec();
        let cut = world.isolate(&[4]);
        leave_behind(world, 3)?;
        MAJORITY.into_iter().for_each(|host| drop(world.destroy(host)));
        world.reboot(3);
        world.run(SECOND)?;
        world.network.heal(cut);
        world.boot(3);
        world.run(15 * SECOND)?;

        let request = world.force_without(4, lost.clone());
        assert_eq!(world.reply_to(request)?, Some(Err(Refusal::Behind(address(3)))));
        world.trust(3);
        world.until("everywhere", |world| world.holders(7) == world.living())?;
        let request = world.force_without(4, lost);
        assert!(matches!(world.reply_to(request)?, Some(Ok(_))));
        Ok(())
    });
}

#[test]
fn force_is_refused_while_a_member_that_joined_unseen_has_later_decrees() {
    let settings = Settings { log_limit: 16, transfer: 20 * SECOND, ..Settings::default() };
    play_with(3, &settings, |world| {
        world.until("seated", |world| world.disk(2).fleet_state.voters().len() == 3)?;
        let lost = [0, 1].map(|host| world.disk(host).member).to_vec();
        let newcomer = world.add_host();
        let cut = world.network.cut([2].into(), [0, 1, newcomer].into(), true);
        world.start(newcomer)?;
        leave_behind(world, newcomer)?;
        [0, 1].into_iter().for_each(|host| drop(world.destroy(host)));
        world.run(SECOND)?;
        world.network.heal(cut);
        world.run(2 * SECOND)?;

        // It passes only if the snapshot comes in time.
        let request = world.force_without(2, lost);
        world.reply_to(request)?;
        world.until("everywhere", |world| world.holders(7) == world.living())
    });
}

#[test]
fn force_goes_on_with_a_member_that_waits_at_its_start_and_has_no_later_decree() {
    play(9, |world| {
        world.until("seated", |world| world.disk(0).fleet_state.voters().len() == 7)?;
        world.run(10 * SECOND)?;
        let votes =
            |host: &Host| world.disk(0).fleet_state.voters().contains(&world.disk(*host).member);
        let (voters, others): (Vec<_>, Vec<_>) = world.hosts().partition(votes);
        let lost = voters[..5].iter().map(|host| world.disk(*host).member).collect();
        voters[..5].iter().for_each(|host| drop(world.destroy(*host)));
        world.reboot(others[0]);
        world.boot(others[0]);
        world.run(10 * SECOND)?;
        assert!(!world.answers(others[0]));
        let request = world.force_without(voters[6], lost);
        assert!(matches!(world.reply_to(request)?, Some(Ok(_))));
        Ok(())
    });
}

#[test]
fn force_keeps_a_decree_that_only_a_voter_that_waits_at_its_start_has_accepted() {
    play(5, |world| {
        world.until("seated", |world| world.disk(4).fleet_state.voters().len() == 5)?;
        world.run(10 * SECOND)?;
        let lost = MAJORITY.map(|host| world.disk(host).member).to_vec();
        world.isolate(&[4]);
        world.isolate(&[2]);
        let accepted = |world: &World| world.disk(3).vote.as_ref()?.accepted().cloned();
        let (before, request) = (accepted(world), world.change_schema_at_length(0, 0));
        world.just_until(|world| {
            accepted(world).is_some_and(|it| it.schema_change().is_some() && Some(it) != before)
        })?;
        world.network.cut([0, 1].into(), [3].into(), false);
        assert!(matches!(world.reply_to(request)?, Some(Ok(_))));
        let confirmed = world.disk(0).fleet_state.schema_number();
        assert!(world.disk(3).fleet_state.schema_number() < confirmed, "it has learnt the outcome");
        MAJORITY.into_iter().for_each(|host| drop(world.destroy(host)));
        world.reboot(3);
        world.run(SECOND)?;
        world.network.heal_all();
        world.boot(3);
        world.run(15 * SECOND)?;

        let request = world.force_without(4, lost.clone());
        assert_eq!(world.reply_to(request)?, Some(Err(Refusal::Voiceless(address(3)))));
        world.trust(3);
        world.until("started", |world| world.answers(3))?;
        let request = world.force_without(4, lost);
        assert!(matches!(world.reply_to(request)?, Some(Ok(_))));
        assert_eq!(world.disk(4).fleet_state.schema_number(), confirmed);
        Ok(())
    });
}

/// The simulator takes any such warning for a violation.
#[test]
fn a_line_from_another_fleet_raises_no_warning_though_its_other_frames_do() -> Outcome {
    let world = &mut World::new(0, Settings::default(), vec![&meshrow_geo::regions()[0]; 2]);
    world.until("answering", |world| world.hosts().all(|host| world.answers(host)))?;
    let line = world.disk(1).fleet_state.line_at(1).unwrap();
    let mut send = |message| {
        world.inject(1, 0, Envelope { fleet: FleetId(7), member: MemberId(7), message }.encode());
        world.run(SECOND)
    };
    send(Message::Line(line))?;
    let warning = send(Message::AskInFull).unwrap_err().to_string();
    assert!(warning.contains(FOREIGN), "{warning}");
    Ok(())
}
