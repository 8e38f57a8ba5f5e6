//! Writes that run on a private view, while peers' deletes arrive.

use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, SystemTime};

use meshrow_core::control::{Control, Decree, Migration};
use meshrow_core::engine::{Action, Event};
use meshrow_core::fleet_state::FleetState;
use meshrow_disk::{Disk, Options};
use meshrow_model::ApiError;
use meshrow_schema::Catalog;
use meshrow_store::{Input, Line, Pin, Record, Script};
use parking_lot::Mutex;
use tempfile::{TempDir, tempdir};

use crate::host::{Host, PATIENCE, block_on, member_info, wait_until};
use crate::writes::everything;

/// A value this large sends a write to a private view at once.
const LARGE: &str = "SELECT length(printf('%.*c', 2000000, 'x'))";

/// Holds a statement up until the test lets it go on.
#[derive(Debug)]
struct Pause(Sender<()>, Mutex<Receiver<()>>);

impl Input for Pause {
    fn records(&self) -> Box<dyn Iterator<Item = Result<Record, ApiError>> + '_> {
        self.0.send(()).unwrap();
        self.1.lock().recv_timeout(PATIENCE).unwrap();
        Box::new(std::iter::empty())
    }
}

fn line(sql: &str, input: Option<Box<dyn Input>>) -> Arc<Line> {
    let pin = Pin::at(SystemTime::now());
    Arc::new(Line {
        statement: sql.into(),
        made_for: None,
        caller: Default::default(),
        pin,
        input,
        copies: false,
        memo: Default::default(),
    })
}

/// Gives `run` a script of `sql`, and calls `meanwhile` once that has run on its view.
fn racing<T: Send>(
    disk: &Disk,
    sql: &[&str],
    run: impl FnOnce(&Disk, Script) -> T + Send,
    meanwhile: impl FnOnce(),
) -> T {
    let ((arrive, arrived), (go_on, wait)) = (mpsc::channel(), mpsc::channel());
    let mut new: Vec<_> = [LARGE].iter().chain(sql).map(|sql| line(sql, None)).collect();
    new.push(line("SELECT 1", Some(Box::new(Pause(arrive, Mutex::new(wait))))));
    std::thread::scope(|scope| {
        let running = scope.spawn(|| run(disk, Script { new, ..Script::default() }));
        arrived.recv_timeout(PATIENCE).unwrap();
        meanwhile();
        go_on.send(()).unwrap();
        running.join().unwrap()
    })
}

struct Pair {
    here: Host,
    peer: Host,
    _dirs: [TempDir; 2],
}

impl Pair {
    fn new() -> Self {
        let _dirs = [tempdir().unwrap(), tempdir().unwrap()];
        let here = Host::found(_dirs[0].path(), Options::default());
        let peer = Host::open(_dirs[1].path(), Options::default());
        here.author(Control::Join { member: peer.opened.member, member_info: member_info("b") });
        peer.opened.run.apply(everything(&here));
        peer.start_origin();
        Self { here, peer, _dirs }
    }

    fn peer_writes(&self, sql: &[&str]) {
        let token = sql.iter().map(|sql| self.peer.write(sql).unwrap().token).max().unwrap();
        self.here.opened.run.apply(everything(&self.peer));
        block_on(self.here.disk.wait_for(token));
    }

    fn commit(&self, sql: &[&str], meanwhile: &dyn Fn()) {
        let run =
            |disk: &Disk, script| block_on(disk.run_script(script, Duration::MAX, Vec::new()));
        racing(&self.here.disk, sql, run, meanwhile).unwrap();
    }

    fn commit_with_ddl(&self, sql: &[&str], meanwhile: &dyn Fn()) {
        let (ddl, disk) = (["CREATE INDEX by_v ON t (v)".to_owned()], &self.here.disk);
        let catalog = self.here.readers().with(|conn| Ok(Catalog::load(conn).unwrap())).unwrap();
        let change = meshrow_schema::plan(&catalog, &ddl).unwrap();
        let run = |disk: &Disk, script| disk.draft(&change, script, Duration::MAX);
        let draft = racing(&self.here.disk, sql, run, meanwhile).unwrap();
        let (number, base) =
            disk.with_fleet_state(|it| (it.decree_number() + 1, it.schema_number()));
        let (change, rows) = (change.encode().into(), draft.rows.clone());
        let decree = Decree::Migration(Box::new(Migration { base, change, key: None, rows }));
        self.here.author(Control::Decree { number, decree });
    }

    /// The rows that both hold once they have all of each other's writes.
    fn rows(&self) -> String {
        let position = self.here.disk.with_fleet_state(|fleet_state| fleet_state.position());
        self.peer.opened.run.apply(everything(&self.here));
        block_on(self.peer.disk.wait_for(position));
        let clock = |host: &Host| host.disk.with_fleet_state(|fleet_state| fleet_state.clock());
        wait_until("the peer has caught up", || clock(&self.peer) == clock(&self.here));
        let [here, peer] = [&self.here, &self.peer].map(|host| {
            let sql = "SELECT coalesce(group_concat(k || v, ' '), '') FROM t NOT INDEXED";
            host.readers().with(|conn| Ok(conn.query_row(sql, [], |row| row.get::<_, String>(0))?))
        });
        let rows = here.unwrap();
        assert_eq!(rows, peer.unwrap());
        rows
    }
}

fn inserts_lose_to_unseen_deletes(commit: fn(&Pair, &[&str], &dyn Fn())) {
    let pair = Pair::new();
    pair.peer_writes(&["INSERT INTO t VALUES (1, 'old'), (5, 'old')", "DELETE FROM t WHERE k = 1"]);
    let sql = [
        "INSERT INTO t VALUES (1, 'slow'), (2, 'slow'), (3, 'slow'), (4, 'slow'), (6, 'slow')",
        "DELETE FROM t WHERE k = 5",
        "INSERT INTO t VALUES (5, 'slow')",
    ];
    let meanwhile = [
        "INSERT INTO t VALUES (2, 'peer'), (3, 'peer'), (4, 'peer')",
        "DELETE FROM t WHERE k IN (2, 3, 5)",
        "INSERT INTO t VALUES (3, 'again')",
    ];
    commit(&pair, &sql, &|| pair.peer_writes(&meanwhile));
    assert_eq!(pair.rows(), "1slow 3again 4slow 5slow 6slow");
}

#[test]
fn a_slow_write_undoes_only_the_deletes_that_its_view_held() {
    inserts_lose_to_unseen_deletes(Pair::commit);
}

#[test]
fn the_rows_of_a_migration_undo_only_the_deletes_that_their_view_held() {
    inserts_lose_to_unseen_deletes(Pair::commit_with_ddl);
}

/// The insert knew of one of two concurrent deletes, and the other delete knew of none.
#[test]
fn a_slow_insert_outranks_a_delete_that_knew_less() {
    for commit in [Pair::commit, Pair::commit_with_ddl] {
        let pair = Pair::new();
        pair.peer_writes(&["INSERT INTO t VALUES (1, 'old')"]);
        pair.here.write("DELETE FROM t").unwrap();
        let meanwhile = || pair.peer_writes(&["DELETE FROM t"]);
        commit(&pair, &["INSERT INTO t VALUES (1, 'new')"], &meanwhile);
        assert_eq!(pair.rows(), "1new");
    }
}

/// The insert knew of the peer's delete, and the slow delete's view held none.
#[test]
fn a_slow_delete_loses_to_an_insert_that_knew_more() {
    for commit in [Pair::commit, Pair::commit_with_ddl] {
        let pair = Pair::new();
        pair.peer_writes(&["INSERT INTO t VALUES (1, 'old'), (2, 'old')"]);
        commit(&pair, &["DELETE FROM t"], &|| pair.peer_writes(&["DELETE FROM t WHERE k = 1"]));
        pair.peer_writes(&["INSERT INTO t VALUES (1, 'new')"]);
        assert_eq!(pair.rows(), "1new");
    }
}

#[test]
fn writes_pass_a_slow_one_unless_no_order_fits_and_each_runs_once_and_whole() {
    let dir = tempdir().unwrap();
    let (host, mut waiting) = (Host::found(dir.path(), Options::default()), Vec::new());
    let long = "WITH RECURSIVE n (k) AS (SELECT 1 UNION ALL SELECT k + 1 FROM n WHERE k < 400000) \
                INSERT INTO t SELECT k, 1 FROM n WHERE true ON CONFLICT DO NOTHING";
    let medium = format!("UPDATE t SET v = v + (({LARGE}) > 0) WHERE k BETWEEN 0 AND 1500");
    let meanwhile = || {
        host.write("INSERT INTO t VALUES (0, 0), (-1, 1000)").unwrap();
        // No delete can come before the long one, and no update of rows that it inserts after it.
        let medium = [&medium, "INSERT INTO t VALUES (-9, 0)", "DELETE FROM t WHERE k = -9"];
        let sql = [&medium[..], &medium, &["DELETE FROM t WHERE v = 1000"]];
        let statements = |sql: &[&str]| sql.iter().map(|it| (*it).into()).collect();
        waiting.extend(sql.map(|sql| host.disk.write(statements(sql), None)));
        host.write("INSERT INTO t VALUES (-2, 0)").unwrap();
        assert_eq!(host.rows(), 3);
    };
    let run = |disk: &Disk, script| block_on(disk.run_script(script, Duration::MAX, Vec::new()));
    let long = racing(&host.disk, &[long], run, meanwhile).unwrap().token;
    let later = Vec::from_iter(waiting.into_iter().map(|write| block_on(write).unwrap().token));
    assert!([long, later[0], later[1]].is_sorted() && long < later[2]);
    assert_eq!(host.number("SELECT sum(v) FROM t"), 403_002);
}

/// Otherwise peers could prune a tombstone before the write that must meet it.
#[test]
fn a_node_reports_no_more_as_settled_than_its_slow_write_has_seen() {
    let dir = tempdir().unwrap();
    let host = Host::found(dir.path(), Options::default());
    let settle = || {
        let report = || {
            host.act(Action::Author(Control::Report(
                host.disk.with_fleet_state(FleetState::report),
            )));
            host.expect(|event| match event {
                Event::Committed(txns) => txns.iter().find_map(|txn| match txn.control() {
                    Some(Control::Report(report)) => Some(report.settled),
                    _ => None,
                }),
                _ => None,
            })
        };
        (0..3).map(|_| report()).max().unwrap()
    };
    let before = settle();
    let seen = host.disk.with_fleet_state(FleetState::clock);
    let run = |disk: &Disk, script| block_on(disk.run_script(script, Duration::MAX, Vec::new()));
    let meanwhile = || assert!((before..=seen).contains(&settle()));
    let written = racing(&host.disk, &["INSERT INTO t VALUES (1, 1)"], run, meanwhile).unwrap();
    assert!(settle() >= written.token.time);
}

/// The write may have queued for seconds while an index was built, and must not be refused for that.
#[test]
fn a_barricade_holds_no_write_once_its_migration_is_applied() {
    let Pair { here, peer: _peer, _dirs } = Pair::new();
    let ddl = ["CREATE INDEX by_v ON t (v)"];
    let change = meshrow_schema::plan(here.readers().schema().unwrap().catalog(), &ddl).unwrap();
    let (number, base) =
        here.disk.with_fleet_state(|it| (it.decree_number() + 1, it.schema_number()));
    let _barricade = here.disk.barricade().unwrap().offer(base).unwrap();
    let write = || here.write("INSERT INTO t VALUES (1, 1)");
    assert_eq!(write().unwrap_err().code, meshrow_model::Code::NoMajority);
    let migration = Migration { base, change: change.encode().into(), key: None, rows: None };
    here.author(Control::Decree { number, decree: Decree::Migration(Box::new(migration)) });
    write().unwrap();
}

#[test]
fn a_second_slow_write_passes_the_first_unless_no_serial_order_allows_it() {
    let dir = tempdir().unwrap();
    let host = Host::found(dir.path(), Options::default());
    host.change_schema("CREATE TABLE u (k INTEGER PRIMARY KEY)");
    host.write("INSERT INTO t VALUES (1, 'a'), (2, 'b')").unwrap();
    let slowly = |sql: &str| host.disk.write(vec![LARGE.into(), sql.into()], None);
    let run = |disk: &Disk, script| block_on(disk.run_script(script, Duration::MAX, Vec::new()));
    let first = format!("UPDATE t SET v = v || (SELECT count(*) FROM u) WHERE ({LARGE})");
    let mut held = None;
    let meanwhile = || {
        held = Some(slowly("INSERT INTO u SELECT length(min(v)) FROM t"));
        block_on(slowly("UPDATE t SET v = v || '+' WHERE k = 2")).unwrap();
    };
    racing(&host.disk, &[&first], run, meanwhile).unwrap();
    block_on(held.unwrap()).unwrap();
    let sql = "SELECT group_concat(k || v, ' ') FROM t";
    let rows =
        host.readers().with(|conn| Ok(conn.query_row(sql, [], |it| it.get::<_, String>(0))?));
    assert_eq!((&*rows.unwrap(), host.number("SELECT k FROM u")), ("1a0 2b+0", 2));
}

#[test]
fn a_slow_write_lets_the_wal_start_over_and_keeps_its_view_through_own_and_peers_writes() {
    let pair = Pair::new();
    let (host, mut held) = (&pair.here, None);
    host.change_schema("CREATE TABLE blobs (k INTEGER PRIMARY KEY, v, filler)");
    host.write("INSERT INTO blobs (k, v) VALUES (1, zeroblob(100000)), (2, zeroblob(100000))")
        .unwrap();
    pair.rows();
    // SQLite counts in the WAL's header how often it has started over.
    let salt = || {
        let (mut salt, wal) = ([0; 4], host.disk.db_path().with_extension("db-wal"));
        std::fs::File::open(wal).unwrap().read_exact_at(&mut salt, 16).map(|()| salt).unwrap()
    };
    let meanwhile = || {
        // It rewrites a row that the slow write has yet to read, and uses the old pages again.
        let rewrite = "UPDATE blobs SET filler = randomblob(1e6 + random() % 1e5)";
        let start_over = |write: &dyn Fn()| {
            let (before, mut written) = (salt(), 10..400);
            wait_until("the WAL has started over", || {
                written.next().expect("the WAL has passed 400 MB");
                write();
                salt() != before
            });
        };
        start_over(&|| drop(host.write(rewrite).unwrap()));
        // This node's own writes would now rest on a delete that the slow write has not seen, and so wait.
        pair.peer_writes(&["DELETE FROM blobs WHERE k = 1"]);
        start_over(&|| pair.peer_writes(&[rewrite]));
        held = Some(host.disk.write(vec!["DELETE FROM blobs".into()], None));
    };
    let run = |disk: &Disk, mut script: Script| {
        let sql =
            format!("INSERT INTO t SELECT k, v = zeroblob(100000) FROM blobs WHERE ({LARGE})");
        script.new.push(line(&sql, None));
        block_on(disk.run_script(script, Duration::MAX, Vec::new()))
    };
    racing(&host.disk, &[], run, meanwhile).unwrap();
    block_on(held.unwrap()).unwrap();
    assert_eq!((host.rows(), host.number("SELECT sum(v) FROM t")), (2, 2));
    assert_eq!(host.number("SELECT count(*) FROM blobs"), 0);
}

#[test]
fn a_migration_builds_no_index_behind_its_barricade_that_its_statements_cannot_use() {
    let dir = tempdir().unwrap();
    let host = Host::found(dir.path(), Options::default());
    let rows = "WITH RECURSIVE n (k) AS (SELECT 1 UNION ALL SELECT k + 1 FROM n LIMIT 100000)";
    host.write(&format!("{rows} INSERT INTO t SELECT k, hex(randomblob(20)) FROM n")).unwrap();
    let schema = host.readers().schema().unwrap();
    let change = meshrow_schema::plan(schema.catalog(), &["CREATE INDEX i ON t (v)"]).unwrap();
    let is_built = |more: &str| {
        let sql =
            format!("SELECT sql NOT LIKE '%WHERE%' {more} FROM sqlite_schema WHERE name = 'i'");
        let script = Script { new: vec![line(&sql, None)], ..Script::default() };
        let mut draft = host.disk.draft(&change, script, Duration::MAX).unwrap();
        draft.results.remove(0).rows.unwrap()[0][0] == 1.into()
    };
    assert!(!is_built("") && is_built(", (SELECT min(v) FROM t INDEXED BY i)"));
}

#[test]
fn a_script_that_is_the_second_slow_write_starts_again_if_the_first_ends_sooner() {
    let dir = tempdir().unwrap();
    let (host, mut second) = (Host::found(dir.path(), Options::default()), None);
    let ((arrive, arrived), (go_on, wait)) = (mpsc::channel(), mpsc::channel());
    let pause = line("SELECT 1", Some(Box::new(Pause(arrive, Mutex::new(wait)))));
    let new = vec![line(LARGE, None), pause, line("INSERT INTO t VALUES (2, 0)", None)];
    let run = |disk: &Disk, script| disk.run_script(script, Duration::MAX, Vec::new());
    let meanwhile = || {
        second = Some(run(&host.disk, Script { new, ..Script::default() }));
        arrived.recv_timeout(PATIENCE).unwrap();
    };
    let first = ["INSERT INTO t VALUES (1, 0)"];
    racing(&host.disk, &first, |disk, script| block_on(run(disk, script)), meanwhile).unwrap();
    (0..2).for_each(|_| _ = go_on.send(()));
    block_on(second.unwrap()).unwrap();
    assert_eq!(host.rows(), 2);
}
