//! A power cut just after an undo.

use serde_json::json;

use super::volume::Volume;
use crate::harness::ITEMS;
use crate::process::Process;

#[test]
#[ignore = "needs root, to mount a disk"]
fn an_undo_that_outlives_a_power_cut_is_not_run_twice() {
    let temp = tempfile::tempdir().unwrap();
    let volume = Volume::new(temp.path());
    let dir = &volume.path.join("node");
    let node = Process::start(dir, &[]);
    node.http.await_health();
    node.http.migrate(ITEMS).ok();
    let token = node.http.write("INSERT INTO items VALUES (1, 0)").token();
    let undo = format!("/v1/undo/{token}");
    let written = node.http.post(&undo, "").token();
    volume.cut_power();
    drop(node);
    volume.remount();

    let node = Process::start(dir, &[]);
    node.http.await_health();
    assert_eq!(node.http.post(&undo, "").ok()["already_undone"], json!(written.split('.').next()));
}
