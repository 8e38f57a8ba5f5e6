//! `meshrow schema apply`, on nodes that have not all heard of the same changes.

use std::io::Write;
use std::process::{Command, Stdio};

use crate::harness::{BINARY, Http, ITEMS, TestFleet};

/// Gives what it printed, as an error if it failed.
pub fn apply(node: &Http, file: &str) -> Result<String, String> {
    let mut command = Command::new(BINARY);
    command.args(["schema", "apply", "-", "--url", &node.url]).stdin(Stdio::piped());
    let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    child.stdin.take().unwrap().write_all(file.as_bytes()).unwrap();
    let output = child.wait_with_output().unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    if output.status.success() { Ok(text) } else { Err(text) }
}

#[test]
fn a_file_is_compared_with_the_agreed_schema_and_not_with_the_nodes_own() {
    let fleet = TestFleet::up(3, 1);
    fleet.converge();
    fleet.partition("n2").unwrap();
    fleet.n(1).migrate("CREATE INDEX by_value ON items (value)").ok();
    let refusal = apply(&fleet.n(2), ITEMS).unwrap_err();
    assert!(refusal.contains("no majority"), "{refusal}");
    fleet.heal().unwrap();
    let plan = apply(&fleet.n(2), ITEMS).unwrap();
    assert!(plan.contains("DROP INDEX \"by_value\""), "{plan}");
}

#[test]
fn one_file_applied_from_six_nodes_at_once_succeeds_on_all_and_takes_effect_once() {
    let fleet = TestFleet::up(6, 2);
    let file = format!("{ITEMS}; CREATE TABLE more (id PRIMARY KEY); CREATE INDEX i ON more (id)");
    let outputs = std::thread::scope(|scope| {
        let (file, nodes) = (&file, fleet.all().into_iter());
        let runs = Vec::from_iter(nodes.map(|node| scope.spawn(move || apply(&node, file))));
        Vec::from_iter(runs.into_iter().map(|run| run.join().unwrap().unwrap()))
    });
    assert_eq!(outputs.iter().filter(|it| it.contains("-- Applied")).count(), 1, "{outputs:?}");
    for node in fleet.all() {
        node.rows("SELECT * FROM more");
    }
}
