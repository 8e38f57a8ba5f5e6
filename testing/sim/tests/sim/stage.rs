//! Short verbs for writing a history by hand.

use meshrow_core::ids::{HlcTimestamp, MILLI, MemberId, SECOND};
use meshrow_core::rows::Value;
use meshrow_sim::network::Host;
use meshrow_sim::verdict::{Check, Violation};
use meshrow_sim::world::{Mode, Settings, Statement, World};

/// How many times a history is played.
pub const SEEDS: u64 = 8;

pub type Outcome<T = ()> = Result<T, Violation>;

/// Plays a history on several seeds, each with a settled fleet in one region, and then has the
/// simulator make its closing checks.
pub fn play(size: usize, history: impl Fn(&mut World) -> Outcome) {
    play_with(size, &Settings::default(), history);
}

pub fn play_with(size: usize, settings: &Settings, history: impl Fn(&mut World) -> Outcome) {
    (0..SEEDS).for_each(|seed| play_seed(seed, size, settings, &history));
}

pub fn play_seed(
    seed: u64,
    size: usize,
    settings: &Settings,
    history: impl FnOnce(&mut World) -> Outcome,
) {
    let trace = std::env::var("MESHROW_SIM_TRACE").map_or(0, |level| level.parse().unwrap());
    let regions = vec![&meshrow_geo::regions()[0]; size];
    let mut world = World::new(seed, Settings { trace, ..settings.clone() }, regions);
    let played =
        world.run(6 * SECOND).and_then(|()| history(&mut world)).and_then(|()| world.settle());
    played.unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
}

pub trait Stage {
    /// Commits one statement and gives its token.
    fn commit(&mut self, host: Host, statement: Statement) -> Outcome<HlcTimestamp>;
    /// Commits one statement as a strict write, and says whether it was confirmed.
    fn commit_strict(&mut self, host: Host, statement: Statement) -> Outcome<bool>;
    fn must_change_schema(&mut self, host: Host) -> Outcome;
    fn add_host(&mut self) -> Host;
    fn until(&mut self, what: &str, done: impl Fn(&World) -> bool) -> Outcome;
    /// Like `until`, but stops within a tenth of a millisecond.
    fn just_until(&mut self, done: impl Fn(&World) -> bool) -> Outcome;
    fn start(&mut self, host: Host) -> Outcome;
    fn must_retire(&mut self, host: Host, member: MemberId) -> Outcome;
    /// Waits until `host` has pruned all that is written so far.
    fn prune(&mut self, host: Host) -> Outcome;
    /// The living hosts that have the row.
    fn holders(&self, key: i64) -> Vec<Host>;
}

impl Stage for World {
    fn commit(&mut self, host: Host, statement: Statement) -> Outcome<HlcTimestamp> {
        let before = self.history.writes.len();
        self.write(host, vec![statement], Mode::Local);
        self.run(20 * MILLI)?;
        assert_eq!(self.history.writes.len(), before + 1, "n{host} took no write");
        let lineage = self.disk(host).past.lineage;
        Ok(self.history.writes.values().rfind(|write| write.lineage == lineage).unwrap().stamp)
    }

    fn commit_strict(&mut self, host: Host, statement: Statement) -> Outcome<bool> {
        let confirmed = |world: &World| world.counts.get("strict: confirmed").copied();
        let before = confirmed(self);
        self.write(host, vec![statement], Mode::Strict { other_region: false });
        self.run(4 * SECOND)?;
        Ok(confirmed(self) > before)
    }

    fn must_change_schema(&mut self, host: Host) -> Outcome {
        let request = self.change_schema(host);
        let reply = self.reply_to(request)?;
        assert!(matches!(reply, Some(Ok(_))), "{reply:?}");
        Ok(())
    }

    fn add_host(&mut self) -> Host {
        self.add_machine(&meshrow_geo::regions()[0])
    }

    fn until(&mut self, what: &str, done: impl Fn(&World) -> bool) -> Outcome {
        self.await_that(Check::Converges, 60 * SECOND, |world| {
            (!done(world)).then(|| format!("not yet {what}"))
        })
    }

    fn just_until(&mut self, done: impl Fn(&World) -> bool) -> Outcome {
        let limit = self.now() + 60 * SECOND;
        while !done(self) {
            assert!(self.now() < limit, "the moment never came");
            self.run(MILLI / 10)?;
        }
        Ok(())
    }

    fn start(&mut self, host: Host) -> Outcome {
        self.boot(host);
        self.until("answering", |world| world.answers(host))
    }

    fn must_retire(&mut self, host: Host, member: MemberId) -> Outcome {
        let request = self.retire(host, member);
        let reply = self.reply_to(request)?;
        assert!(matches!(reply, Some(Ok(_))), "{reply:?}");
        Ok(())
    }

    fn prune(&mut self, host: Host) -> Outcome {
        let now = self.disk(host).fleet_state.clock();
        self.until("pruned", |world| {
            let disk = world.disk(host);
            disk.tables.versions.is_empty()
                && (disk.fleet_state.prune_point() >= now || !disk.fleet_state.awaits_seal())
        })
    }

    fn holders(&self, key: i64) -> Vec<Host> {
        let key = (1, vec![Value::Integer(key)]);
        self.living()
            .into_iter()
            .filter(|host| self.disk(*host).tables.rows.contains_key(&key))
            .collect()
    }
}
