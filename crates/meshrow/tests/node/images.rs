//! Disk images that are cloned or restored, and voters that restart or lose files together.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant};

use meshrow_fleet::{Cut, Verb};
use serde_json::json;

use crate::harness::{BINARY, Http, TestFleet, await_reports, eventually};
use crate::joining::{await_reason, await_warning, dir, launch, mark_of, run, secret, take_image};
use crate::members::await_voters;
use crate::process::{Process, any_peer_port, meshrow};

fn members(fleet: &TestFleet) -> Vec<serde_json::Value> {
    fleet.all().iter().map(|node| node.status()["member"].clone()).collect()
}

#[test]
fn a_clone_that_reboots_before_it_meets_the_fleet_leaves_the_original_alone() {
    let fleet = TestFleet::up(3, 1);
    await_voters(&fleet, 3);
    let (before, image) = (members(&fleet), fleet.dir().join("image"));
    // Peers would refuse an image that lacks the original's later reports, so they get none.
    let (from, to) = (vec!["n2".into()], vec!["n0".into(), "n1".into()]);
    fleet.cut(Cut { from, to, ..Cut::default() }).unwrap();
    take_image(&fleet, "n2", &image);
    let secret = secret(&fleet);
    let start_alone = |peer: &str| {
        let mut command = Command::new(BINARY);
        command.args(["node", "--name=n3", "--http=127.0.0.1:0", &secret, "--peer", peer, "--dir"]);
        command.arg(&image).arg("--trust-disk");
        let clone = Process::of(command);
        eventually("it answers alone", || clone.http.query("", "SELECT 1").status == 200);
        clone
    };
    fleet.pause("n0,n1,n2").unwrap();
    let peer = start_alone(&any_peer_port()).peer.clone();
    let clone = start_alone(&peer);
    fleet.resume("n0,n1,n2").unwrap();
    eventually("there is a fourth member", || fleet.n(0).members().len() == 4);
    clone.http.await_health();
    fleet.heal().unwrap();
    eventually("the original knows of it", || fleet.n(2).members().len() == 4);
    assert_eq!(members(&fleet), before);
}

#[test]
fn a_restored_image_does_not_count_its_own_seat() {
    let fleet = TestFleet::up(5, 1);
    await_voters(&fleet, 5);
    let (node, home, image) = (fleet.n(4), dir(&fleet, "n4"), fleet.dir().join("image"));
    node.write("INSERT INTO items VALUES (1, 'deleted')").ok();
    fleet.converge();
    take_image(&fleet, "n4", &image);
    fleet.partition("n2,n3").unwrap();
    node.write_with("strict=true&timeout=90", "DELETE FROM items").ok();
    fleet.kill("n0,n1,n4").and_then(|_| fleet.heal()).unwrap();
    fs::remove_dir_all(&home).and_then(|()| fs::rename(&image, &home)).unwrap();
    launch(&fleet, "n4");
    sleep(Duration::from_secs(5));
    assert_ne!(node.query("", "SELECT * FROM items").status, 200);
    await_reason(&node, "was rolled back");
    launch(&fleet, "n0,n1");
    node.await_health();
    assert_eq!(node.count(), 0);
}

#[test]
fn a_fleet_that_cannot_decide_since_a_voter_restarted_while_another_was_down_says_so() {
    for size in [2, 3] {
        let (fleet, down) = (TestFleet::up(size, 1), format!("n{}", size - 1));
        await_voters(&fleet, size);
        fleet.kill(&format!("n0,{down}")).and_then(|_| fleet.start("n0")).unwrap();
        for node in &fleet.all()[..size - 1] {
            await_warning(node, &format!("meshrow member retire {down} --force"));
        }
        fleet.start(&down).unwrap();
        for node in fleet.all() {
            eventually("it ends", || !node.status()["warnings"].to_string().contains("--force"));
        }
    }
}

#[test]
fn a_voter_that_is_healthy_after_a_restart_can_spare_the_next_while_another_is_down() {
    // Between regions, recovering votes takes longer than the next restart does.
    let fleet = TestFleet::up(5, 5);
    await_voters(&fleet, 5);
    fleet.kill("n4").unwrap();
    for index in 0..2 {
        let name = format!("n{index}");
        fleet.kill(&name).unwrap();
        launch(&fleet, &name);
        fleet.n(index).await_health();
    }
    fleet.n(2).migrate("CREATE TABLE later (id INTEGER PRIMARY KEY)").ok();
}

#[test]
fn voters_that_swap_addresses_at_a_boot_leave_no_seat_with_their_former_members() {
    let fleet = TestFleet::up(5, 1);
    await_voters(&fleet, 5);
    let (former, marks) = (members(&fleet).split_off(3), [3, 4].map(|it| mark_of(&fleet.n(it))));
    fleet.kill("n3,n4").unwrap();
    marks.iter().for_each(|mark| fs::remove_file(mark).unwrap());
    let swapped = [("n3", "n4"), ("n4", "n3")].map(|(name, other)| {
        let mut command = Command::new(BINARY);
        command.args(["node", "--name", name, "--http=127.0.0.1:0", &secret(&fleet), "--peer"]);
        command.arg(fleet.node(other).unwrap().peer.to_string());
        command.arg("--seed").arg(fleet.node("n0").unwrap().peer.to_string());
        command.arg("--dir").arg(dir(&fleet, name));
        Process::of(command)
    });
    swapped.iter().for_each(|it| it.http.await_health());
    eventually("the new members have the seats", || {
        let mut voters = fleet.n(0).members();
        voters.retain(|it| it["voter"] == true);
        voters.len() == 5 && voters.iter().all(|it| !former.contains(&it["id"]))
    });
}

#[test]
fn all_voters_stay_members_when_each_has_its_data_file_replaced_by_a_copy() {
    let fleet = TestFleet::up(3, 1);
    await_voters(&fleet, 3);
    let before = members(&fleet);
    fleet.n(0).write_with("strict=true&timeout=90", "INSERT INTO items VALUES (1, 0)").ok();
    for is_killed in [false, true] {
        if is_killed { fleet.kill("n0,n1,n2") } else { fleet.stop("n0,n1,n2") }.unwrap();
        for name in ["n0", "n1", "n2"] {
            let (file, copy) = (dir(&fleet, name).join("data.db"), fleet.dir().join("copy"));
            run("cp", "-T", &file, &copy);
            fs::rename(copy, file).unwrap();
        }
        fleet.start("n0,n1,n2").unwrap();
        fleet.all().iter().for_each(Http::await_health);
        fleet.n(1).migrate(&format!("ALTER TABLE items ADD COLUMN is_{is_killed}")).ok();
        assert_eq!((&members(&fleet), fleet.n(2).count()), (&before, 1));
    }
}

#[test]
fn a_fleet_of_two_decides_again_when_its_voter_reboots_while_the_other_disk_is_wiped() {
    let fleet = TestFleet::up_with(2, 1, &["--replaced-grace-seconds=1"]);
    fleet.n(0).write("INSERT INTO items VALUES (1, 'kept')").ok();
    fleet.kill("n0").unwrap();
    fleet.run(Verb::Wipe { names: "n1".into(), wait: Some(Duration::ZERO) }).unwrap();
    launch(&fleet, "n0");
    let node = fleet.n(1);
    node.await_health();
    assert_eq!(node.rows("SELECT value FROM items"), json!([["kept"]]));
    node.migrate("ALTER TABLE items ADD COLUMN note").ok();
    node.write("DELETE FROM items").ok();
    eventually("the marker goes", || node.status()["markers"] == 0);
}

#[test]
fn a_pair_decides_after_any_shutdown_or_power_cut_and_only_with_both_nodes() {
    let fleet = TestFleet::up(2, 1);
    await_voters(&fleet, 2);
    let (voter, marks) = (fleet.n(0), fleet.all().iter().map(mark_of).collect::<Vec<_>>());
    let boot = || {
        marks.iter().for_each(|mark| fs::remove_file(mark).unwrap());
        launch(&fleet, "n0,n1");
        fleet.all().iter().for_each(Http::await_health);
    };
    fleet.stop("n1").and_then(|_| fleet.stop("n0")).unwrap();
    boot();
    voter.migrate("CREATE TABLE after_shutdown (id INTEGER PRIMARY KEY)").ok();
    fleet.kill("n0,n1").unwrap();
    boot();
    voter.migrate("CREATE TABLE after_power_cut (id INTEGER PRIMARY KEY)").ok();

    fleet.stop("n1").unwrap();
    let change = json!(["CREATE TABLE later (id INTEGER PRIMARY KEY)"]);
    voter.post("/v1/migrations?timeout=2", &change).refused(503, "no_majority", "n1");
    voter.write("INSERT INTO items VALUES (1, 'rows go on')").ok();
    fleet.kill("n0").unwrap();
    boot();
    voter.post("/v1/migrations", &change).ok();
}

#[test]
fn a_first_voters_clone_that_boots_alone_does_not_call_itself_fresh() {
    let fleet = TestFleet::up(2, 1);
    await_voters(&fleet, 2);
    let image = fleet.dir().join("image");
    take_image(&fleet, "n0", &image);
    fleet.pause("n0,n1").unwrap();
    let clone = Process::start(&image, &["--name=n0", "--trust-disk", &secret(&fleet)]);
    eventually("it answers alone", || clone.http.query("", "SELECT 1").status == 200);
    clone.http.get("/v1/health?max_stale=3600").refused(503, "not_ready", "since it started");
    fleet.resume("n0,n1").unwrap();
}

#[test]
fn a_fleet_that_returns_from_a_power_cut_without_a_voter_says_so_until_its_place_is_filled() {
    let fleet = TestFleet::up(4, 1);
    await_voters(&fleet, 4);
    let marks: Vec<_> = fleet.all().iter().map(mark_of).collect();
    fleet.kill("n0,n1,n2,n3").unwrap();
    marks.iter().for_each(|mark| fs::remove_file(mark).unwrap());
    fleet.start("n0,n1,n2").unwrap();
    await_warning(&fleet.n(0), "meshrow member retire n3 --force");
    fs::remove_dir_all(dir(&fleet, "n3")).unwrap();
    fleet.start("n3").unwrap();
    fleet.n(0).migrate("CREATE TABLE later (id INTEGER PRIMARY KEY)").ok();
}

#[test]
fn a_fleet_returns_from_a_power_cut_that_costs_one_disk_of_three() {
    let fleet = TestFleet::up_with(3, 1, &["--wait-for-voters"]);
    await_voters(&fleet, 3);
    let marks: Vec<_> = fleet.all().iter().map(mark_of).collect();
    fleet.kill("n0,n1,n2").unwrap();
    marks.iter().for_each(|mark| fs::remove_file(mark).unwrap());
    fs::remove_dir_all(dir(&fleet, "n2")).unwrap();
    launch(&fleet, "n0,n1,n2");
    fleet.all().iter().for_each(Http::await_health);
    fleet.n(0).migrate("CREATE TABLE later (id INTEGER PRIMARY KEY)").ok();
}

#[test]
fn a_clone_that_boots_while_its_original_is_away_costs_it_no_write() {
    for is_killed in [false, true] {
        let fleet = TestFleet::up(3, 1);
        await_voters(&fleet, 3);
        let (original, image) = (fleet.n(2), fleet.dir().join("image"));
        let member = original.status()["member"].clone();
        fleet.partition("n2").unwrap();
        take_image(&fleet, "n2", &image);
        let token = original.write("INSERT INTO items VALUES (1, 'unsent')").token();
        if is_killed { fleet.kill("n2") } else { fleet.pause("n2") }.unwrap();
        let clone = Process::start(&image, &["--name=clone", &secret(&fleet)]);
        clone.http.await_health();
        assert_ne!(clone.http.status()["member"], member);
        fleet.heal().unwrap();
        if is_killed { fleet.start("n2") } else { fleet.resume("n2") }.unwrap();
        assert_eq!(clone.http.rows_after(&token, "SELECT value FROM items"), json!([["unsent"]]));
        assert_eq!(original.status()["member"], member);
    }
}

#[test]
fn the_first_voters_clone_passes_for_a_move_and_its_original_goes_on_deciding() {
    let fleet = TestFleet::up(2, 1);
    await_voters(&fleet, 2);
    let image = fleet.dir().join("image");
    take_image(&fleet, "n0", &image);
    let before = members(&fleet);
    fleet.pause("n0").unwrap();
    let clone = Process::start(&image, &["--name=clone", &secret(&fleet)]);
    clone.http.await_health();
    assert!(!before.contains(&clone.http.status()["member"]));
    fleet.resume("n0").unwrap();
    await_voters(&fleet, 3);
    assert_eq!(members(&fleet), before);
    let token = fleet.n(0).migrate("CREATE TABLE later (id INTEGER PRIMARY KEY)").token();
    clone.http.await_health();
    assert_eq!(clone.http.rows_after(&token, "SELECT count(*) FROM later"), json!([[0]]));
}

fn retire_by_force(on: &Http, who: &str) {
    let path = format!("/v1/members/{who}/retire?force=true");
    eventually("it is retired", || on.post(&path, "").status == 200);
}

/// Has `n2`, which is cut off, take the other two for gone.
fn fork_off(n2: &Http) {
    let path = "/v1/members/n0/retire?force=true&gone=n1";
    eventually("it decides alone", || n2.post(path, "").status == 200);
    retire_by_force(n2, "n1");
}

#[test]
fn a_fork_whose_sides_have_retired_each_other_is_reported_and_the_operator_picks_one() {
    let fleet = TestFleet::up(3, 1);
    await_voters(&fleet, 3);
    let (kept, forced) = (fleet.n(0), fleet.n(2));
    let member = forced.status()["member"].as_str().unwrap().to_owned();
    fleet.partition("n2").unwrap();
    fork_off(&forced);
    forced.write("INSERT INTO items VALUES (1, 'stranded')").ok();
    kept.migrate("CREATE TABLE kept (id INTEGER PRIMARY KEY)").ok();
    retire_by_force(&kept, "n2");
    // An order to give way that waits for a connection ends with its process.
    fleet.kill("n0,n2").and_then(|_| fleet.heal()).and_then(|_| fleet.start("n0,n2")).unwrap();
    await_warning(&kept, &format!("retire {member} --force"));
    for side in [&kept, &forced] {
        await_warning(side, "to keep this node's side");
        assert_eq!(side.get("/v1/verify").json()["identical"], false);
    }
    retire_by_force(&kept, &member);
    eventually("it is back", || forced.query("", "SELECT * FROM kept").status == 200);
    assert_eq!(forced.status()["stranded"], 1);
    kept.await_identical();
}

#[test]
fn a_majority_that_was_forced_out_keeps_its_side_until_the_operator_names_its_members() {
    let fleet = TestFleet::up(3, 1);
    await_voters(&fleet, 3);
    let (majority, forced) = ([fleet.n(0), fleet.n(1)], fleet.n(2));
    fleet.partition("n2").unwrap();
    fork_off(&forced);
    forced.migrate("CREATE TABLE chosen (id INTEGER PRIMARY KEY)").ok();
    let token = majority[0].migrate("CREATE TABLE own (id INTEGER PRIMARY KEY)").token();
    fleet.heal().unwrap();
    for (name, node) in ["n0", "n1"].into_iter().zip(&majority) {
        await_warning(node, "to keep this node's side");
        assert_eq!(node.rows_after(&token, "SELECT count(*) FROM own"), json!([[0]]));
        retire_by_force(&forced, name);
        eventually("it has given way", || node.query("", "SELECT * FROM chosen").status == 200);
    }
}

/// Leaves n2 cut off with the table `chosen`, and the others with the table `own`.
fn fork_with_two_schemas(fleet: &TestFleet) {
    fleet.partition("n2").unwrap();
    fork_off(&fleet.n(2));
    fleet.n(2).migrate("CREATE TABLE chosen (id INTEGER PRIMARY KEY)").ok();
    let token = fleet.n(0).migrate("CREATE TABLE own (id INTEGER PRIMARY KEY)").token();
    fleet.n(1).rows_after(&token, "SELECT * FROM own");
}

fn order_over(fleet: &TestFleet, index: usize) {
    await_warning(&fleet.n(2), "to keep this node's side");
    retire_by_force(&fleet.n(2), fleet.n(index).status()["member"].as_str().unwrap());
    eventually("it has given way", || {
        fleet.n(index).query("", "SELECT * FROM chosen").status == 200
    });
}

#[test]
fn a_forked_node_that_waits_after_a_boot_can_be_ordered_to_give_way() {
    let fleet = TestFleet::up(3, 1);
    await_voters(&fleet, 3);
    fork_with_two_schemas(&fleet);
    let mark = mark_of(&fleet.n(0));
    fleet.kill("n0,n1").and_then(|_| fleet.heal()).unwrap();
    fs::remove_file(mark).unwrap();
    launch(&fleet, "n0");
    order_over(&fleet, 0);
}

/// As [`fork_with_two_schemas`], after n3's eviction. The sides have met, and n0 warns of that. All
/// nodes read their ticket from `ticket`.
fn fork_after_an_eviction(ticket: &Path) -> TestFleet {
    let fleet = TestFleet::up_with(4, 1, &[&format!("--ticket-file={}", ticket.display())]);
    await_voters(&fleet, 4);
    let node = fleet.n(0);
    let token = node.post("/v1/members/n3/evict", "").token();
    fleet.n(2).rows_after(&token, "SELECT 1");
    fork_with_two_schemas(&fleet);
    fleet.heal().unwrap();
    answers_until_it_warns(&node);
    fleet
}

fn answers_until_it_warns(node: &Http) {
    eventually("it warns of the fork", || {
        assert_eq!(
            node.query("", "SELECT * FROM own").status,
            200,
            "the majority has stopped answering"
        );
        node.get("/v1/status").body.contains("to keep this node's side")
    });
}

fn ticket_of(issuer: &Http) -> String {
    issuer.post("/v1/tickets", "").ok()["ticket"].as_str().unwrap().into()
}

fn hand_ticket(fleet: &TestFleet, path: &Path, ticket: &str, names: &str) {
    fs::write(path, ticket).unwrap();
    fleet.kill(names).and_then(|_| fleet.start(names)).unwrap();
}

#[test]
fn after_an_eviction_a_majority_that_was_forced_out_gives_way_only_to_an_order() {
    let dir = tempfile::tempdir().unwrap();
    let ticket = dir.path().join("ticket");
    let fleet = fork_after_an_eviction(&ticket);
    hand_ticket(&fleet, &ticket, &ticket_of(&fleet.n(2)), "n0,n1");
    await_warning(&fleet.n(2), "to keep this node's side");
    for index in [0, 1] {
        answers_until_it_warns(&fleet.n(index));
        order_over(&fleet, index);
    }
}

#[test]
fn after_an_eviction_sides_that_have_retired_each_other_both_warn() {
    let fleet = TestFleet::up(4, 1);
    await_voters(&fleet, 4);
    let token = fleet.n(0).post("/v1/members/n3/evict", "").token();
    fleet.n(2).rows_after(&token, "SELECT 1");
    fork_with_two_schemas(&fleet);
    eventually("it is retired", || fleet.n(0).post("/v1/members/n2/retire", "").status == 200);
    // Without n1, it is n0 that meets the other side.
    fleet.kill("n1,n2").and_then(|_| fleet.heal()).and_then(|_| fleet.start("n2")).unwrap();
    await_warning(&fleet.n(0), "to keep this node's side");
    fleet.start("n1").unwrap();
    for side in [fleet.n(2), fleet.n(0)] {
        await_warning(&side, "to keep this node's side");
        assert_eq!(side.get("/v1/verify").json()["identical"], false);
    }
}

#[test]
fn a_node_that_has_not_met_the_other_side_of_a_fork_warns_too() {
    let fleet = TestFleet::up(3, 1);
    await_voters(&fleet, 3);
    fork_with_two_schemas(&fleet);
    fleet.kill("n2").and_then(|_| fleet.heal()).unwrap();
    fleet.cut(Cut { from: vec!["n1".into()], to: vec!["n2".into()], ..Cut::default() }).unwrap();
    fleet.start("n2").unwrap();
    await_warning(&fleet.n(0), "to keep this node's side");
    fleet.n(1).rows_after(&fleet.n(0).write("INSERT INTO items VALUES (1, 1)").token(), "SELECT 1");
    await_warning(&fleet.n(1), "to keep this node's side");
}

#[test]
fn an_order_to_give_way_is_obeyed_while_stamps_are_ahead() {
    let fleet = TestFleet::up(5, 1);
    await_voters(&fleet, 5);
    let (kept, forced, bystander) = (fleet.n(0), fleet.n(3), fleet.n(4));
    fleet.converge();
    fleet.partition("n1").and_then(|_| fleet.kill("n1")).unwrap();
    fleet.skew("n1", 7_200_000).and_then(|_| fleet.start("n1")).unwrap();
    eventually("it writes", || fleet.n(1).write("REPLACE INTO items VALUES (1, 1)").status == 200);
    fleet.skew("n1", 0).and_then(|_| fleet.heal()).unwrap();
    fleet.converge();
    await_warning(&forced, "stamps are");
    eventually("n1 has recovered its vote", || {
        fleet.partition("n3,n4").unwrap();
        let probe = r#"["CREATE TABLE IF NOT EXISTS probe (id INT PRIMARY KEY)"]"#;
        let has_passed = kept.post("/v1/migrations?timeout=5", probe).status == 200;
        fleet.heal().unwrap();
        fleet.converge();
        has_passed
    });
    fleet.partition("n3,n4").unwrap();
    let path = "/v1/members/n0/retire?force=true&gone=n1,n2";
    eventually("it decides alone", || forced.post(path, "").status == 200);
    let token = forced.migrate("CREATE TABLE lost (id INTEGER PRIMARY KEY)").token();
    bystander.rows_after(&token, "SELECT 1");
    kept.migrate("CREATE TABLE kept (id INTEGER PRIMARY KEY)").ok();
    let loser = bystander.status()["member"].as_str().unwrap().to_owned();
    // While n3 runs unretired, n4 can wait for its transactions, or join its side again.
    fleet.kill("n3").and_then(|_| fleet.heal()).unwrap();
    [&kept, &bystander].into_iter().for_each(|it| await_warning(it, "to keep this node's side"));
    eventually("it has given way", || {
        kept.post(&format!("/v1/members/{loser}/retire?force=true"), "");
        bystander.query("", "SELECT * FROM kept").status == 200
    });
}

/// It answers 400 if it has taken n3's snapshot, and 503 if it waits for n3's transaction.
#[test]
fn a_node_that_is_ordered_to_give_way_neither_waits_for_its_old_side_nor_rejoins_it() {
    let fleet = TestFleet::up(5, 1);
    await_voters(&fleet, 5);
    let (kept, forced, ordered) = (fleet.n(0), fleet.n(3), fleet.n(4));
    let loser = ordered.status()["member"].as_str().unwrap().to_owned();
    fleet.converge();
    fleet.partition("n3,n4").unwrap();
    let path = "/v1/members/n0/retire?force=true&gone=n1,n2";
    eventually("it decides alone", || forced.post(path, "").status == 200);
    ["n1", "n2"].into_iter().for_each(|name| retire_by_force(&forced, name));
    let token = forced.migrate("CREATE TABLE lost (id INTEGER PRIMARY KEY)").token();
    ordered.rows_after(&token, "SELECT 1");
    ordered.write("INSERT INTO items VALUES (1, 'stranded')").ok();
    kept.migrate("CREATE TABLE kept (id INTEGER PRIMARY KEY)").ok();
    fleet.heal().unwrap();
    await_warning(&kept, "to keep this node's side");
    eventually("it has left its side", || {
        kept.post(&format!("/v1/members/{loser}/retire?force=true"), "");
        ordered.query("", "SELECT * FROM lost").status != 200
            || !ordered.get("/v1/status?brief").body.contains(&loser)
    });
    let (left, mut status) = (Instant::now(), 0);
    eventually("it has had its time", || {
        status = ordered.query("", "SELECT * FROM kept").status;
        status == 200 || left.elapsed() > Duration::from_secs(15)
    });
    assert_eq!(status, 200, "it has not joined the kept side");
    assert_eq!(ordered.status()["stranded"], 1);
}

#[test]
fn after_an_eviction_the_side_that_was_forced_out_can_be_kept() {
    let dir = tempfile::tempdir().unwrap();
    let ticket = dir.path().join("ticket");
    let fleet = fork_after_an_eviction(&ticket);
    let (ours, theirs) = (ticket_of(&fleet.n(0)), ticket_of(&fleet.n(2)));
    hand_ticket(&fleet, &ticket, &theirs, "n0,n1");
    hand_ticket(&fleet, &ticket, &ours, "n2");
    answers_until_it_warns(&fleet.n(0));
    retire_by_force(&fleet.n(0), "n2");
    eventually("it has given way", || fleet.n(2).query("", "SELECT * FROM own").status == 200);
}

#[test]
fn an_eviction_on_one_side_of_a_fork_shuts_out_only_the_evicted() {
    let fleet = TestFleet::up(3, 1);
    await_voters(&fleet, 3);
    fork_with_two_schemas(&fleet);
    fleet.n(2).post("/v1/members/n1/evict", "").ok();
    fleet.heal().unwrap();
    await_reason(&fleet.n(1), "evicted");
    answers_until_it_warns(&fleet.n(0));
}

#[test]
fn a_node_that_is_restored_from_a_backup_of_a_lost_fork_leaves_the_fleet_alone() {
    for has_own_decree in [true, false] {
        let fleet = TestFleet::up(3, 1);
        await_voters(&fleet, 3);
        let (kept, forced, before) = (fleet.n(0), fleet.n(2), members(&fleet));
        let (home, backup) = (dir(&fleet, "n2"), fleet.dir().join("fork.db").display().to_string());
        fleet.partition("n2").unwrap();
        fork_off(&forced);
        forced.migrate("CREATE TABLE forked (id INTEGER PRIMARY KEY)").ok();
        let saved = Command::new(BINARY).args(["backup", "--url", &forced.url, &backup]).status();
        assert!(saved.unwrap().success());
        fleet.kill("n2").and_then(|_| fleet.heal()).unwrap();
        if has_own_decree {
            kept.migrate("CREATE TABLE own (id INTEGER PRIMARY KEY)").ok();
        }
        let token = kept.write("INSERT INTO items VALUES (1, 'kept')").token();

        fs::remove_dir_all(&home).unwrap();
        assert!(meshrow("restore", &home, &[&backup]).status().unwrap().success());
        launch(&fleet, "n2");
        await_reason(&forced, "a side of the fleet that used force");
        await_reports(&[fleet.n(0), fleet.n(1)]);
        kept.migrate("CREATE TABLE later (id INTEGER PRIMARY KEY)").ok();
        fleet.run(Verb::Wipe { names: "n2".into(), wait: Some(Duration::ZERO) }).unwrap();
        forced.await_health();
        for node in fleet.all() {
            assert_eq!(node.rows_after(&token, "SELECT value FROM items"), json!([["kept"]]));
            assert_eq!(node.query("", "SELECT * FROM forked").status, 400);
        }
        assert_eq!(members(&fleet)[..2], before[..2]);
    }
}

#[test]
fn no_node_of_the_side_that_was_chosen_last_obeys_the_other_sides_earlier_order() {
    let fleet = TestFleet::up(3, 1);
    await_voters(&fleet, 3);
    let (kept, bystander, forced) = (fleet.n(0), fleet.n(1), fleet.n(2));
    let member = bystander.status()["member"].clone();
    fleet.partition("n2").unwrap();
    fork_off(&forced);
    kept.migrate("CREATE TABLE kept (id INTEGER PRIMARY KEY)").ok();
    let loser = forced.status()["member"].as_str().unwrap().to_owned();
    retire_by_force(&kept, &loser);
    eventually("the other node knows", || bystander.members().len() == 2);
    fleet.heal().unwrap();
    // The order may have been lost with its connection.
    eventually("the forced side is back", || {
        kept.post(&format!("/v1/members/{loser}/retire?force=true"), "");
        forced.query("", "SELECT * FROM kept").status == 200
    });
    bystander.await_health();
    assert_eq!(bystander.status()["member"], member);
}

#[test]
fn voters_that_are_all_killed_decide_and_admit_without_one_that_stays_down() {
    let fleet = TestFleet::up(5, 1);
    await_voters(&fleet, 5);
    let decide = |name: &str| {
        let ddl = format!("CREATE TABLE IF NOT EXISTS {name} (id INTEGER PRIMARY KEY)");
        eventually("the voters decide", || fleet.n(0).migrate(&ddl).status == 200);
    };
    decide("before");
    fleet.kill("n0,n1,n2,n3,n4").and_then(|_| fleet.start("n0,n1,n2,n3")).unwrap();
    decide("after");
    fleet.add(1, None).unwrap();
    fleet.n(5).await_health();
}

#[test]
fn nodes_that_boot_from_images_together_do_not_vouch_for_each_other() {
    let fleet = TestFleet::up(9, 3);
    await_voters(&fleet, 7);
    let marks = [2, 5, 8].map(|index| (format!("n{index}"), mark_of(&fleet.n(index))));
    let before = members(&fleet);
    // The images are of one moment, so none shows that another is old.
    fleet.pause("n2,n5,n8").unwrap();
    let restored = marks.map(|(name, mark)| {
        let image = fleet.dir().join(format!("image-{name}"));
        take_image(&fleet, &name, &image);
        (mark, dir(&fleet, &name), image)
    });
    for index in [2, 5, 8] {
        fleet.n(index).write(&format!("INSERT INTO items VALUES ({index}, 'later')")).ok();
    }
    fleet.converge();
    fleet.kill("n2,n5,n8").and_then(|_| fleet.partition("n2,n5,n8")).unwrap();
    for (mark, home, image) in restored {
        fs::remove_file(mark).and_then(|()| fs::remove_dir_all(&home)).unwrap();
        fs::rename(image, home).unwrap();
    }
    let node = fleet.n(2);
    // The second start is a mere restart, which must not count as proof.
    for _ in 0..2 {
        fleet.kill("n2,n5,n8").unwrap();
        launch(&fleet, "n2,n5,n8");
        await_reason(&node, "to vouch for it");
        node.write("INSERT INTO items VALUES (10, 'apart')").refused(503, "not_ready", "");
    }
    fleet.heal().unwrap();
    eventually("it has the fleet's history", || {
        node.query("", "SELECT value FROM items WHERE id = 2").body.contains("later")
    });
    node.await_health();
    node.write_with("strict=true&timeout=90", "INSERT INTO items VALUES (7, 'kept')").ok();
    assert_eq!(members(&fleet), before);
}

#[test]
fn images_of_different_moments_take_no_write_and_all_rejoin() {
    let fleet = TestFleet::up(9, 3);
    await_voters(&fleet, 7);
    let restored = [2, 5, 8].map(|index| {
        let (node, name) = (fleet.n(index), format!("n{index}"));
        let (mark, image) = (mark_of(&node), fleet.dir().join(format!("image-{name}")));
        take_image(&fleet, &name, &image);
        node.write(&format!("INSERT INTO items VALUES ({index}, 'later')")).ok();
        fleet.converge();
        (mark, dir(&fleet, &name), image)
    });
    fleet.kill("n2,n5,n8").and_then(|_| fleet.partition("n2,n5,n8")).unwrap();
    for (mark, home, image) in restored {
        fs::remove_file(mark).and_then(|()| fs::remove_dir_all(&home)).unwrap();
        fs::rename(image, home).unwrap();
    }
    launch(&fleet, "n2,n5,n8");
    // The newest image shows the others what they lost, and nothing shows that to it.
    await_reason(&fleet.n(2), "rolled back");
    await_reason(&fleet.n(5), "rolled back");
    let newest = fleet.n(8);
    await_reason(&newest, "to vouch for it");
    newest.write("INSERT INTO items VALUES (10, 'apart')").refused(503, "not_ready", "");
    fleet.heal().unwrap();
    let is_whole = |node: &Http| {
        let reply = node.query("", "SELECT id FROM items WHERE value = 'later' ORDER BY id");
        reply.status == 200 && reply.rows() == json!([[2], [5], [8]])
    };
    eventually("all have the fleet's history", || fleet.all().iter().all(is_whole));
    newest.await_health();
    newest.write_with("strict=true&timeout=90", "INSERT INTO items VALUES (7, 'kept')").ok();
}
