//! The log of the steps that writes take.

use serde_json::{Deserializer, Value};

use crate::harness::ITEMS;
use crate::process::{Process, meshrow};

#[test]
fn two_nodes_log_the_steps_of_the_same_few_writes() {
    let dir = tempfile::tempdir().unwrap();
    let start = |name: &str, args: &[&str]| {
        let mut command = meshrow("node", &dir.path().join(name), args);
        command.args(["--name", name]).env("MESHROW_LOG", "info,meshrow_hops=debug");
        let node = Process::of(command);
        node.http.await_health();
        node
    };
    let origin = start("a", &[]);
    origin.http.migrate(ITEMS).ok();
    let secret = format!("--secret-file={}", dir.path().join("a/secret").display());
    let peer = start("b", &["--seed", &origin.peer, &secret]);
    for key in 0..3 * 64 {
        let token = origin.http.write(&format!("INSERT INTO items VALUES ({key}, 0)")).token();
        peer.http.rows_after(&token, "SELECT 1");
    }

    let (id, address) = (origin.http.status()["origin"].clone(), origin.peer.clone());
    let [there, here] = [peer, origin].map(|mut node| {
        node.terminate();
        let log = node.log.take().unwrap().join().unwrap();
        let lines = Deserializer::from_str(&log).into_iter::<Value>().map_while(Result::ok);
        Vec::from_iter(lines.filter(|it| it["target"] == "meshrow_hops" && it["origin"] == id))
    });
    assert!((3..=4).contains(&here.iter().filter(|it| it["message"] == "committed").count()));
    let pushed = there.iter().rfind(|it| it["from"] == address).expect("nothing was pushed");
    let steps = |lines: &[Value]| {
        let lines = lines.iter().filter(|it| it["version"] == pushed["version"]);
        let mut steps = Vec::from_iter(lines.filter_map(|it| it["message"].as_str()));
        steps.sort_unstable();
        steps.dedup();
        steps.join(" ")
    };
    assert_eq!([steps(&here), steps(&there)], ["committed sent", "committed got ready"]);
}
