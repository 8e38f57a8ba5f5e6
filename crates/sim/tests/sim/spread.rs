//! `wait` and `stale_seconds` say what is so, and say it soon.

use meshrow_core::ids::{MILLI, SECOND};
use meshrow_sim::world::Statement::Upsert;

use crate::stage::{Stage, play};

#[test]
fn a_wait_ends_once_every_member_has_the_write_and_otherwise_names_the_others() {
    play(9, |world| {
        let cut = world.isolate(&[4]);
        world.commit(0, Upsert(1, 7))?;
        world.await_spread(0);
        world.run(4 * SECOND)?;
        let (reached, _) = world.history.spread.last_wait.take().unwrap();
        assert_eq!((reached.is_enough, reached.missing), (false, vec![world.disk(4).member]));

        world.network.heal(cut);
        world.run(5 * SECOND)?;
        world.commit(0, Upsert(1, 8))?;
        let began = world.now();
        world.await_spread(0);
        world.run(SECOND)?;
        let (reached, at) = world.history.spread.last_wait.take().unwrap();
        assert!(reached.is_enough && reached.members == 9 && at < began + 50 * MILLI);
        Ok(())
    });
}

#[test]
fn only_the_side_without_a_majority_grows_stale() {
    play(9, |world| {
        world.run(6 * SECOND)?;
        let voters = world.disk(0).ledger.voters().to_vec();
        let is_voter = |host: &usize| voters.contains(&world.disk(*host).member);
        let (voting, others): (Vec<_>, Vec<_>) = world.hosts().partition(is_voter);
        let minority = [voting[0], others[0]];
        let (dead, _cut) = (voting[1], world.isolate(&minority));
        world.crash(dead);
        for _ in 0..20 {
            world.commit(others[1], Upsert(1, 7))?;
            world.run(SECOND)?;
        }
        for host in world.hosts().filter(|host| *host != dead) {
            let stale = world.staleness(host).unwrap();
            assert!(if minority.contains(&host) {
                stale > 20 * SECOND
            } else {
                stale < 3 * SECOND
            });
        }
        Ok(())
    });
}
