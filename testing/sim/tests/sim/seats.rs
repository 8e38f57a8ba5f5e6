//! Decrees and pruning go on without force while members come and go.

use meshrow_core::consensus::Refusal;
use meshrow_core::ids::SECOND;
use meshrow_sim::world::Statement::{Delete, Upsert};
use meshrow_sim::world::{Settings, World};

use crate::stage::{Stage, play, play_with};

fn brief_grace() -> Settings {
    Settings { replaced_grace: 20 * SECOND, ..Settings::default() }
}

#[test]
fn no_retirement_leaves_two_voters_of_which_one_has_yet_to_start() {
    play(3, |world| {
        let leaving = world.disk(1).member;
        world.wipe(2);
        world.boot(2);
        world.just_until(|world| {
            world.disk(0).fleet_state.voters().contains(&world.disk(2).member)
        })?;
        world.crash(2);
        let request = world.retire(0, leaving);
        assert_eq!(world.reply_to(request)?, Some(Err(Refusal::TooFewLeft)));
        world.start(2)?;
        world.must_retire(0, leaving)
    });
}

#[test]
fn no_retirement_leaves_a_majority_of_the_voters_down() {
    play(5, |world| {
        let members: Vec<_> = world.hosts().map(|host| world.disk(host).member).collect();
        world.destroy(3);
        world.destroy(4);
        let request = world.retire(0, members[1]);
        assert_eq!(world.reply_to(request)?, Some(Err(Refusal::TooFewLeft)));
        [4, 3, 1].into_iter().try_for_each(|host| world.must_retire(0, members[host]))
    });
}

#[test]
fn a_replaced_member_that_is_back_outlasts_its_grace_while_no_decree_can_readmit_it() {
    play_with(5, &brief_grace(), |world| {
        let member = world.disk(4).member;
        world.unmount(4);
        world.start(4)?;
        world.run(5 * SECOND)?;
        world.destroy(2);
        world.destroy(3);
        world.remount(4);
        world.start(4)?;
        world.run(2 * brief_grace().replaced_grace)?;
        // Its request to be readmitted comes late.
        let cut = world.isolate(&[4]);
        let write = world.commit(4, Upsert(1, 7))?;
        world.run(4 * SECOND)?;
        let request = world.force(0);
        assert!(matches!(world.reply_to(request)?, Some(Ok(_))));
        world.run(3 * SECOND)?;
        assert!(!world.disk(0).fleet_state.is_retired(member));
        world.network.heal(cut);
        world.until("spread", |world| world.disk(0).fleet_state.holds(write))
    });
}

/// To the other four, this is the same as three disks that were wiped at once.
#[test]
fn a_strict_write_survives_when_its_three_holders_run_on_empty_mount_points_past_the_grace() {
    play_with(7, &brief_grace(), |world| {
        let cut = world.isolate(&[4, 5, 6]);
        assert!(world.commit_strict(4, Upsert(1, 7))?);
        (4..7).for_each(|host| world.unmount(host));
        world.network.heal(cut);
        (4..7).try_for_each(|host| world.start(host))?;
        world.run(3 * brief_grace().replaced_grace)?;
        world.must_change_schema(4)?;
        world.converge()?;
        assert_eq!(world.holders(7).len(), 7);
        Ok(())
    });
}

#[test]
fn tombstones_go_while_nodes_keep_joining_or_restarting() {
    let join = |world: &mut World, _| {
        let host = world.add_host();
        world.boot(host);
    };
    let restart = |world: &mut World, turn: usize| {
        world.crash(turn % 5);
        world.boot(turn % 5);
    };
    for disturb in [join, restart] {
        play(5, |world| {
            world.commit(0, Upsert(1, 7))?;
            let delete = world.commit(0, Delete(1, 7))?;
            for turn in 0..14 {
                disturb(world, turn);
                world.run(5 * SECOND / 2)?;
            }
            assert!(world.disk(0).fleet_state.prune_point() >= delete.time);
            Ok(())
        });
    }
}

/// A node applies and proposes no seal while it fetches a snapshot.
#[test]
fn a_donor_that_never_finishes_an_image_holds_up_no_decree_and_pruning_only_for_a_while() {
    let settings = Settings { log_limit: 3, ..Settings::default() };
    play_with(4, &settings, |world| {
        world.until("joined", |world| world.divergence().is_none())?;
        let first = world.disk(0).fleet_state.voters()[0];
        let host = world.hosts().find(|host| world.disk(*host).member == first).unwrap();
        let other = (host + 1) % 4;
        let cut = world.isolate(&[host]);
        (0..20).try_for_each(|key| world.commit(other, Upsert(1, key)).map(drop))?;
        world.run(5 * SECOND)?;
        world.settings.transfer = 1_000_000 * SECOND;
        world.network.heal(cut);
        world.run(15 * SECOND)?;
        world.settings.transfer = settings.transfer;
        assert!(!world.holders(19).contains(&host));
        world.must_change_schema(other)?;
        world.run(120 * SECOND)?;
        world.prune(host)
    });
}

#[test]
fn a_donor_that_never_made_its_image_is_not_the_first_to_be_asked_again() {
    let settings = Settings { log_limit: 3, ..Settings::default() };
    play_with(4, &settings, |world| {
        world.until("joined", |world| world.divergence().is_none())?;
        let (cut, others) =
            (world.isolate(&[0]), world.network.cut([0].into(), [2, 3].into(), true));
        (0..20).try_for_each(|key| world.commit(1, Upsert(1, key)).map(drop))?;
        world.run(5 * SECOND)?;
        world.settings.transfer = 1_000_000 * SECOND;
        world.network.heal(cut);
        world.run(15 * SECOND)?;
        world.settings.transfer = settings.transfer;
        world.network.heal(others);
        world.run(130 * SECOND)?;
        assert!(world.holders(19).contains(&0));
        Ok(())
    });
}
