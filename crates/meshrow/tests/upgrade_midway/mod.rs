//! What else can happen to a fleet during its upgrade: wipes, retirements, a fork, and going back.

use std::path::PathBuf;

use super::*;

fn fourth_release() -> PathBuf {
    std::env::var_os("MESHROW_FOURTH").expect("MESHROW_FOURTH is not set").into()
}

/// A fleet whose nodes can each be started with another program.
struct Mixed {
    fleet: Fleet,
    nodes: Vec<Http>,
    program: PathBuf,
    _dir: tempfile::TempDir,
}

impl Mixed {
    /// It has the table `items`, and all the voters that it can have.
    fn up(released: &Path, size: usize, regions: usize) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let program = dir.path().join("meshrow");
        point(&program, released);
        let options = Options::new(&program, dir.path().join("fleet")).size(size, regions);
        let fleet = Fleet::up(options).unwrap();
        let nodes: Vec<_> = fleet.nodes().unwrap().iter().map(|it| Http::new(&it.http)).collect();
        let token = nodes[0].migrate(ITEMS).token();
        for node in &nodes {
            node.rows_after(&token, "SELECT * FROM items");
            await_voters(node, size.min(7));
        }
        Self { fleet, nodes, program, _dir: dir }
    }

    fn restart(&self, index: usize, binary: impl AsRef<Path>) {
        point(&self.program, binary.as_ref());
        let name = format!("n{index}");
        self.fleet.stop(&name).and_then(|_| self.fleet.start(&name)).unwrap();
        self.nodes[index].await_health();
    }

    /// Does not wait for the node.
    fn launch(&self, index: usize, binary: impl AsRef<Path>) {
        point(&self.program, binary.as_ref());
        self.fleet.run(Verb::Start { names: format!("n{index}"), wait: Duration::ZERO }).unwrap();
    }

    fn kill_and_upgrade(&self, indexes: &[usize]) {
        for index in indexes {
            self.fleet.kill(&format!("n{index}")).unwrap();
            self.launch(*index, BINARY);
        }
        indexes.iter().for_each(|index| self.nodes[*index].await_health());
    }

    /// Does not wait for the node.
    fn wipe(&self, index: usize, binary: impl AsRef<Path>) {
        point(&self.program, binary.as_ref());
        let (names, wait) = (format!("n{index}"), Some(Duration::ZERO));
        self.fleet.run(Verb::Wipe { names, wait }).unwrap();
    }
}

fn await_voters(node: &Http, count: usize) {
    eventually("all seats are taken", || {
        node.members().iter().filter(|it| it["voter"] == true).count() == count
    });
}

fn await_new_format(nodes: &[Http]) {
    for node in nodes {
        eventually("the fleet writes the new format", || node.status()["format"] == FORMAT);
    }
}

/// Creates a table with one row.
fn add_table(node: &Http, name: &'static str) -> &'static str {
    node.migrate(&format!("CREATE TABLE {name} (id INTEGER PRIMARY KEY)")).ok();
    node.write(&format!("INSERT INTO {name} VALUES (1)")).ok();
    name
}

#[test]
#[ignore = "needs the fourth release's program"]
fn schema_changes_retirements_and_wipes_on_either_side_survive_the_upgrade() {
    let released = fourth_release();
    let mixed = Mixed::up(&released, 9, 3);
    let Mixed { fleet, nodes, .. } = &mixed;
    let keyed = || nodes[3].write_keyed("once", "", "INSERT INTO items VALUES (-1, 0)").token();

    let (stop, mut tables) = (&AtomicBool::new(false), Vec::new());
    let expected: Expected = std::thread::scope(|scope| {
        let stopper = StopOnDrop(stop);
        // These keep their disks.
        let clients =
            [0, 2, 3, 4, 5].map(|at| scope.spawn(move || write_until(stop, &nodes[at], at as u64)));
        let first = keyed();

        // Most nodes run the old program.
        mixed.kill_and_upgrade(&[0, 1]);
        tables.push(add_table(&nodes[0], "new_minority"));
        tables.push(add_table(&nodes[2], "old_majority"));
        nodes[2].write("DELETE FROM old_majority").ok();
        nodes[2].write("INSERT INTO old_majority VALUES (1)").ok();
        fleet.stop("n8").unwrap();
        nodes[2].post("/v1/members/n8/retire", "").ok();
        await_voters(&nodes[2], 7);
        mixed.wipe(7, &released);
        nodes[7].await_health();
        eventually("the old disk is replaced", || nodes[7].members().len() == 8);
        await_voters(&nodes[2], 7);
        mixed.wipe(1, BINARY);

        // Most run the new one.
        mixed.kill_and_upgrade(&[2, 3, 4]);
        mixed.wipe(6, &released);
        nodes[6].await_health();
        nodes[6].write("INSERT INTO items VALUES (-2, 0)").ok();
        tables.push(add_table(&nodes[3], "new_majority"));
        tables.push(add_table(&nodes[5], "old_minority"));
        assert_eq!(keyed(), first);
        assert!(nodes[2..8].iter().all(|node| node.status()["format"] == 4));

        mixed.kill_and_upgrade(&[6, 5, 7]);
        nodes[..8].iter().for_each(Http::await_health);
        drop(stopper);
        clients.into_iter().flat_map(|client| client.join().unwrap()).collect()
    });

    nodes[0].await_identical();
    for node in &nodes[..8] {
        assert_eq!(node.rows("SELECT id FROM items WHERE id < 0"), json!([[-2], [-1]]));
        assert_holds(node, &expected);
        for table in &tables {
            assert_eq!(node.rows(&format!("SELECT id FROM {table}")), json!([[1]]));
        }
        eventually("the old members are replaced", || node.members().len() == 8);
    }
    // As status advises.
    let warnings = nodes[0].status()["warnings"].to_string();
    let is_id = |word: &&str| word.len() == 16 && u64::from_str_radix(word, 16).is_ok();
    for id in warnings.split([' ', '`']).filter(is_id) {
        nodes[0].post(&format!("/v1/members/{id}/retire?force=true"), "").ok();
    }
    await_new_format(&nodes[..8]);
    for node in &nodes[..8] {
        eventually("the markers go", || node.status()["markers"] == 0);
        assert_holds(node, &expected);
    }
    assert_eq!(nodes[3].rows("SELECT id FROM items WHERE id < 0"), json!([[-2], [-1]]));
    add_table(&nodes[6], "upgraded");
}

/// The fourth release's first try can time out, if the node was cut off during a vote.
pub fn force_out_the_others(n2: &Http) {
    let force = ["member", "retire", "n0", "n1", "--force", "--url", &n2.url];
    let run = || std::process::Command::new(BINARY).args(force).output().unwrap();
    let mut output = run();
    if String::from_utf8_lossy(&output.stderr).contains("nothing changed: no majority") {
        output = run();
    }
    assert!(output.status.success(), "{output:?}");
}

/// Forks a fleet of the fourth release, and upgrades these nodes. Then n0 orders n2 to give way.
/// Also returns n2's member.
fn fork_and_order(upgraded: &[usize]) -> (Mixed, String) {
    let mixed = Mixed::up(&fourth_release(), 3, 1);
    let Mixed { fleet, nodes, .. } = &mixed;
    let loser = nodes[2].status()["member"].as_str().unwrap().to_owned();
    fleet.partition("n2").unwrap();
    force_out_the_others(&nodes[2]);
    // Force against n2 would be the order already.
    nodes[0].migrate("CREATE TABLE more (id INTEGER PRIMARY KEY)").ok();
    let token = nodes[0].write("INSERT INTO items VALUES (1, 0)").token();
    nodes[1].rows_after(&token, "SELECT * FROM more");
    nodes[2].write("INSERT INTO items VALUES (2, 0)").ok();
    upgraded.iter().for_each(|index| mixed.restart(*index, BINARY));
    if upgraded.contains(&2) {
        await_new_format(&nodes[2..]);
    }
    fleet.heal().unwrap();
    eventually("it knows of the fork", || {
        nodes[0].status()["warnings"].to_string().contains("forked")
    });
    nodes[0].post(&format!("/v1/members/{loser}/retire?force=true"), "").ok();
    (mixed, loser)
}

fn mend_a_fork(upgraded: &[usize]) {
    let (mixed, loser) = fork_and_order(upgraded);
    assert_mends(&mixed, &loser, upgraded);
}

fn assert_mends(mixed: &Mixed, loser: &str, upgraded: &[usize]) {
    let nodes = &mixed.nodes;
    eventually("the other side has given way", || {
        let members = nodes[0].members();
        members.len() == 3 && members.iter().all(|it| it["id"] != loser)
    });
    nodes[2].await_health();
    let assert_mended = || {
        for node in nodes {
            assert_eq!(node.rows("SELECT id FROM items"), json!([[1]]));
        }
        assert_eq!(nodes[2].status()["stranded"], 1);
    };
    assert_mended();
    (0..3).filter(|index| !upgraded.contains(index)).for_each(|it| mixed.restart(it, BINARY));
    await_new_format(nodes);
    nodes[0].await_identical();
    assert_mended();
}

#[test]
#[ignore = "needs the fourth release's program"]
fn an_order_to_give_way_reaches_a_node_of_the_fourth_release() {
    mend_a_fork(&[0]);
}

#[test]
#[ignore = "needs the fourth release's program"]
fn an_order_to_give_way_from_a_half_upgraded_side_reaches_one_with_a_newer_format() {
    mend_a_fork(&[0, 2]);
}

#[test]
#[ignore = "needs the fourth release's program"]
fn an_order_to_give_way_mends_a_fork_from_before_the_upgrade() {
    mend_a_fork(&[0, 2, 1]);
}

#[test]
#[ignore = "needs the fourth release's program"]
fn an_order_from_the_fourth_release_moves_a_side_with_a_newer_format() {
    let (mixed, loser) = fork_and_order(&[2]);
    let (ordered, mut stays) = (Instant::now(), true);
    eventually("it has had its time", || {
        let reply = mixed.nodes[2].query("", "SELECT id FROM items");
        stays = reply.status == 200 && reply.rows() == json!([[2]]);
        !stays || ordered.elapsed() > Duration::from_secs(10)
    });
    assert!(!stays, "the order has had no effect");
    assert_mends(&mixed, &loser, &[2]);
}

/// A fleet of the fourth release that has evicted n3. Then n0 and n1 are upgraded.
fn half_upgraded_after_an_eviction() -> Mixed {
    let mixed = Mixed::up(&fourth_release(), 4, 1);
    let token = mixed.nodes[0].post("/v1/members/n3/evict", "").token();
    mixed.nodes[1..3].iter().for_each(|it| drop(it.rows_after(&token, "SELECT 1")));
    (0..2).for_each(|index| mixed.restart(index, BINARY));
    let token = mixed.nodes[0].migrate("CREATE TABLE more (id INTEGER PRIMARY KEY)").token();
    mixed.nodes[1..3].iter().for_each(|it| drop(it.rows_after(&token, "SELECT 1")));
    mixed
}

#[test]
#[ignore = "needs the fourth release's program"]
fn after_an_eviction_members_that_the_fourth_release_forced_out_and_that_passed_no_decree_stop() {
    let Mixed { fleet, nodes, .. } = &half_upgraded_after_an_eviction();
    fleet.partition("n2").unwrap();
    force_out_the_others(&nodes[2]);
    fleet.heal().unwrap();
    for node in &nodes[..2] {
        eventually("it stops answering", || node.query("", "SELECT 1").status == 503);
    }
}

#[test]
#[ignore = "needs the fourth release's program"]
fn after_an_eviction_a_retired_node_that_only_the_fourth_release_turns_away_stops_answering() {
    let Mixed { fleet, nodes, .. } = &half_upgraded_after_an_eviction();
    fleet.partition("n0").unwrap();
    eventually("it is retired", || nodes[2].post("/v1/members/n0/retire", "").status == 200);
    fleet.kill("n1").and_then(|_| fleet.heal()).unwrap();
    eventually("it stops answering", || nodes[0].query("", "SELECT 1").status == 503);
}

#[test]
#[ignore = "needs the fourth release's program"]
fn a_file_that_the_previous_release_compacted_lists_its_schema_as_its_peers_do() {
    let mixed = Mixed::up(&fourth_release(), 3, 1);
    let nodes = &mixed.nodes;
    nodes[0].migrate("CREATE INDEX by_value ON items (value)").ok();
    let token = nodes[0].migrate("CREATE TABLE later (id INTEGER PRIMARY KEY)").token();
    nodes[0].post("/v1/compact", "").ok();
    (0..3).for_each(|index| mixed.restart(index, BINARY));
    await_new_format(nodes);
    let [one, other] =
        [0, 1].map(|at| nodes[at].rows_after(&token, "SELECT name FROM sqlite_schema"));
    assert_eq!(one, other, "the orders differ");
}

/// The last time, the fleet has switched its format, and the old program applies decrees of the new one.
#[test]
#[ignore = "needs the fourth release's program"]
fn a_node_that_goes_back_to_the_previous_release_stays_its_member_and_takes_tokens_afterwards() {
    let previous = &*fourth_release();
    let mixed = Mixed::up(previous, 5, 1);
    let Mixed { fleet, nodes, .. } = &mixed;
    let member = nodes[4].status()["member"].clone();
    for binary in [BINARY.as_ref(), previous, BINARY.as_ref()] {
        mixed.restart(4, binary);
        assert_eq!(nodes[4].status()["member"], member);
    }
    let token = nodes[4].migrate("CREATE TABLE more (id INTEGER PRIMARY KEY)").token();
    nodes[0].rows_after(&token, "SELECT * FROM more");
    let token = nodes[4].write("INSERT INTO items VALUES (1, 0)").token();
    nodes[0].rows_after(&token, "SELECT * FROM items");

    fleet.stop("n4").unwrap();
    (0..4).for_each(|index| mixed.restart(index, BINARY));
    await_new_format(&nodes[..1]);
    nodes[0].migrate("ALTER TABLE items ADD COLUMN note").ok();
    mixed.launch(4, previous);
    let data = fleet.node("n4").unwrap().dir.join("data.db");
    eventually("the previous release has applied the change", || {
        // It drops this fleet's summaries, so only a push makes it pull what it lacks.
        nodes[0].write("UPDATE items SET value = value + 1").ok();
        let flags = rusqlite::OpenFlags::SQLITE_OPEN_READ_ONLY;
        let file = rusqlite::Connection::open_with_flags(&data, flags);
        file.is_ok_and(|it| it.prepare("SELECT note FROM items").is_ok())
    });
    mixed.kill_and_upgrade(&[4]);
    let token = nodes[0].write("INSERT INTO items VALUES (2, 0, 0)").token();
    assert_eq!(nodes[4].rows_after(&token, "SELECT count(*) FROM items"), json!([[2]]));
    assert_eq!(nodes[4].status()["member"], member);
}
