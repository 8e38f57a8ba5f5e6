//! A peer's large transaction whose preview has come first, beside a twin that gets none.

use bytes::Bytes;
use fastrand::Rng;
use meshrow_core::control::{Control, Decree};
use meshrow_core::engine::{Action, Event};
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::{OriginId, TxnId};
use meshrow_core::preview::{self, Recipe};
use meshrow_core::rows::{Effect, Knew, Op, Value, encode};
use meshrow_core::txn::Txn;
use meshrow_disk::Options;
use meshrow_store::Database;
use tempfile::tempdir;

use crate::host::{Host, member_info, wait_until};
use crate::writes::everything;

const ROWS: i64 = 24_000;

fn effect(op: Op, key: i64, word: &str) -> Effect {
    let cells = Vec::from_iter((op != Op::Delete).then(|| (1, format!("{word}{key:150}").into())));
    Effect { knew: Knew::Nothing { pruned: 0 }, ..Effect::new(1, op, vec![key.into()], cells) }
}

fn any(rng: &mut Rng, key: i64, word: &str) -> Effect {
    effect([Op::Insert, Op::Update, Op::Update, Op::Delete][rng.usize(..4)], key, word)
}

/// Effects on a few of the rows that every kind of write goes for.
fn few(rng: &mut Rng, word: &str) -> Vec<Effect> {
    let keys = Vec::from_iter((0..60).map(|_| rng.i64(0..100) * 251));
    keys.into_iter().map(|key| any(rng, key, word)).collect()
}

fn packed(preview: &Txn) -> Txn {
    let rows = zstd::encode_all(&preview.rows()[..], 1).unwrap().into();
    Txn::of_rows(preview.id(), preview.stamp().time, preview.deps().to_vec(), rows)
}

/// Gives whether the preview's shadow was used. If it `is_overtaken`, that shadow has a later write already.
fn ends_as_its_twin(seed: u64, is_overtaken: bool) -> bool {
    let (dirs, rng) = ([tempdir().unwrap(), tempdir().unwrap()], &mut Rng::with_seed(seed));
    // Origins of earlier runs stand in for peers.
    let large = Host::found(dirs[0].path(), Options::default()).opened.origin;
    let small = Host::start(dirs[0].path(), Options::default()).opened.origin;
    let host = Host::start(dirs[0].path(), Options::default());
    let start = host.disk.with_fleet_state(|it| it.clock());
    let next = |origin: OriginId, time: u64, effects: Vec<Effect>| {
        let version = host.disk.with_fleet_state(|it| it.version(origin)) + 1;
        Txn::of_rows(TxnId { origin, version }, start + time, Vec::new(), encode(effects).into())
    };
    let apply = |txn: Txn| {
        host.opened.run.apply([txn.clone()]);
        wait_until("it is applied", || host.disk.with_fleet_state(|it| it.contains(txn.id())));
    };
    apply(next(small, 1, (0..ROWS).map(|key| effect(Op::Insert, key, "old")).collect()));
    let (from, earlier) = (member_info("b").address, if is_overtaken { 600 } else { 100 });
    apply(next(small, earlier, few(rng, "before the shadow")));

    let mut effects = Vec::from_iter((0..ROWS + 1000).map(|key| any(rng, key, "large")));
    effects.extend(few(rng, "twice"));
    let rows = Bytes::from(encode(effects.clone()));
    let preview = host.disk.with_fleet_state(|held| preview::of_rows(large, held, 0, rows));
    host.act(Action::Preview { from, txn: packed(&preview) });
    wait_until("it has a shadow", || host.disk.stats().previews == 1);
    apply(next(large, 200, few(rng, "passer")));
    apply(next(small, earlier + 200, few(rng, "after the shadow")));
    apply(next(small, 900, few(rng, "later")));

    effects.retain(|it| !matches!(it.key[0], Value::Integer(key) if key % 251 == 0 && rng.bool()));
    effects[5000..9000].iter_mut().step_by(251).for_each(|it| it.knew = Knew::Own);
    effects.extend(few(rng, "redone"));
    let txn = next(large, 500, effects);
    host.act(Action::Preview {
        from,
        txn: Recipe::new(&preview, txn.rows()).unwrap().for_txn(&txn),
    });
    let rebuilt = |event| if let Event::Rebuilt { txn, .. } = event { Some(txn) } else { None };
    assert!(host.expect(rebuilt) == txn);
    apply(txn.clone());

    let twin = Host::open(dirs[1].path(), Options::default());
    let last =
        host.author(Control::Join { member: twin.opened.member, member_info: member_info("b") });
    twin.opened.run.apply(everything(&host));
    let has = |txn: &Txn| twin.disk.with_fleet_state(|it| it.contains(txn.id()));
    wait_until("the twin has it all", || has(&last) && has(&txn));
    let was_used = host.disk.stats().begun_early == 1;
    drop((host, twin));
    let mut files = dirs.each_ref().map(|it| Database::open(&it.path().join("data.db")).unwrap());
    for key in 0..ROWS + 1000 {
        let [ours, twins] = files.each_mut().map(|file| {
            let (row, mut versions) = file.inspect(1, &[key.into()]).unwrap();
            // It depends on the order of merging, and counts only towards this.
            versions.life.displaced = versions.newest();
            (row, versions)
        });
        assert_eq!(ours, twins, "key {key}");
    }
    was_used
}

#[test]
fn a_merged_preview_leaves_the_rows_and_versions_that_its_transaction_does() {
    assert!(meshrow_seeds::seeds(0..3).all(|seed| ends_as_its_twin(seed, false)));
}

#[test]
fn a_preview_that_has_beaten_a_later_write_is_not_used() {
    assert!(!ends_as_its_twin(9, true));
}

fn exchange(hosts: [&Host; 2]) {
    for [from, to] in [hosts, [hosts[1], hosts[0]]] {
        let txns = everything(from);
        to.opened.run.apply(txns.clone());
        let holds_all = |held: &FleetState| txns.iter().all(|txn| held.contains(txn.id()));
        wait_until("it has them all", || to.disk.with_fleet_state(holds_all));
    }
}

#[test]
fn writes_that_lost_stay_lost_if_the_fleet_prunes_while_a_preview_waits() {
    let dirs = [tempdir().unwrap(), tempdir().unwrap()];
    let host = Host::found(dirs[0].path(), Options::default());
    let peer = Host::open(dirs[1].path(), Options::default());
    host.write("INSERT INTO t VALUES (-1, 'first')").unwrap();
    host.author(Control::Join { member: peer.opened.member, member_info: member_info("b") });
    peer.opened.run.apply(everything(&host));
    peer.start_origin();
    exchange([&host, &peer]);

    let old = peer
        .write("INSERT INTO t VALUES (-1, 0), (-2, 'back') ON CONFLICT DO UPDATE SET v = 'old'");
    let new = host.write("UPDATE t SET v = 'new'").unwrap().token;
    assert!(old.unwrap().token < new);
    host.write("INSERT INTO t VALUES (-2, 'deleted')").unwrap();
    let last = host.write("DELETE FROM t WHERE k = -2").unwrap().token;

    let (origin, from) = (peer.opened.origin, member_info("b").address);
    let rows = |first| Bytes::from(encode((first..ROWS).map(|key| effect(Op::Insert, key, ""))));
    let preview = host.disk.with_fleet_state(|held| preview::of_rows(origin, held, 0, rows(-2)));
    host.act(Action::Preview { from, txn: packed(&preview) });
    wait_until("it has a shadow", || host.disk.stats().previews == 1);

    wait_until("all may be pruned", || {
        for it in [&host, &peer] {
            it.author(Control::Report(it.disk.with_fleet_state(FleetState::report)));
        }
        let (number, seal) =
            host.disk.with_fleet_state(|it| (it.decree_number() + 1, it.next_seal()));
        seal.map(|seal| host.author(Control::Decree { number, decree: Decree::Seal(seal) }));
        exchange([&host, &peer]);
        host.disk.with_fleet_state(FleetState::prunable) >= last.time
    });
    wait_until("the peer has pruned", || peer.disk.stats().tombstones == 0);

    let (version, time) = host.disk.with_fleet_state(|it| (it.version(origin) + 1, it.clock() + 1));
    let txn = Txn::of_rows(TxnId { origin, version }, time, Vec::new(), rows(0));
    host.opened.run.apply([txn.clone()]);
    wait_until("it is applied", || host.disk.with_fleet_state(|it| it.contains(txn.id())));
    let found = ["count(*) FROM t WHERE k < 0", "count(*) FROM t WHERE v = 'new'"];
    assert_eq!(found.map(|it| host.number(&format!("SELECT {it}"))), [1, 1]);
    assert_eq!(host.disk.stats().begun_early, 1);
    let pruned = || host.readers().with(meshrow_store::pruned_in).unwrap();
    wait_until("it prunes too", || pruned() >= last.time);
}
