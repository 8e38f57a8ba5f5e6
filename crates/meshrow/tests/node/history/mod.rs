//! History, undo and the change feed.

mod bundles;
mod faults;
mod feed;
mod keeping;
mod listing;
mod losers;
mod repeats;
mod reservations;
mod several;
mod undo;

use std::process::Command;

use serde_json::Value;

pub use self::feed::{cursor_of, lines as feed_lines};
use crate::harness::{BINARY, Http, Reply, eventually};

/// A reply's token as history prints it.
#[track_caller]
fn stamp(reply: Reply) -> String {
    reply.token().split('.').next().unwrap().to_owned()
}

/// One field of each of these objects.
fn each(objects: &Value, field: &str) -> Value {
    objects.as_array().unwrap().iter().map(|it| it[field].clone()).collect()
}

#[track_caller]
fn history(node: &Http, params: &str) -> Value {
    node.get(&format!("/v1/history?{params}")).ok()
}

fn undo(node: &Http, token_and_params: &str) -> Reply {
    node.post(&format!("/v1/undo/{token_and_params}"), "")
}

fn force(node: &Http, token: &str) -> Reply {
    undo(node, &format!("{token}?force"))
}

/// Runs an undo until only `absent` members do not answer, by force if there are any. A link that has
/// just healed may still lose a question, and no other failure is expected.
fn repeat(node: &Http, token: &str, absent: usize) -> Value {
    let mut last = Value::Null;
    eventually("the members have answered", || {
        let reply = if absent > 0 { force(node, token) } else { undo(node, token) };
        if reply.status != 200 {
            reply.refused(409, "conflict", "needs the writes of every member");
            return false;
        }
        last = reply.ok();
        last["unasked"].as_array().unwrap().len() == absent
    });
    last
}

/// A command's exit status, and all that it prints.
fn command(node: &Http, line: &str) -> (i32, String) {
    let output =
        Command::new(BINARY).args(line.split(' ')).env("MESHROW_URL", &node.url).output().unwrap();
    (
        output.status.code().unwrap(),
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap(),
    )
}

#[track_caller]
fn assert_prints(node: &Http, line: &str, status: i32, words: &[&str]) {
    let (code, text) = command(node, line);
    assert!(code == status && words.iter().all(|it| text.contains(it)), "{code}: {text}");
}
