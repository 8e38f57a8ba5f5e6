//! The manual's references list exactly what the program has.

use std::collections::BTreeSet;
use std::process::Command;

use crate::grants::{As, node_with_tokens};
use crate::harness::eventually;

#[test]
fn the_reference_lists_every_metric() {
    let (node, _dir) = node_with_tokens();
    let ops = As(&node.http, "ops");
    // A metric with labels appears only once it has counted something.
    ops.query("SELECT nothing");
    for counted in ["rows_written_total", "request_errors_total"] {
        eventually(counted, || ops.get("/metrics").body.contains(counted));
    }
    let text = ops.get("/metrics").body;
    let served = text.lines().filter_map(|line| line.strip_prefix("# TYPE ")?.split(' ').next());
    assert_lists(include_str!("../../../../docs/reference/metrics.md"), served);
}

#[test]
fn the_reference_lists_every_setting() {
    let help = help(&["node"]);
    let first_words = help.lines().filter_map(|line| line.trim().split([' ', '[']).next());
    let flags = first_words.filter(|word| word.starts_with("--"));
    assert_lists(include_str!("../../../../docs/reference/settings.md"), flags);
}

#[test]
fn the_reference_lists_every_command() {
    let help = help(&[]);
    let lines = help.lines().skip_while(|line| *line != "Commands:").skip(1);
    let commands =
        lines.map_while(|line| line.split_whitespace().next()).filter(|it| *it != "help");
    let page = include_str!("../../../../docs/reference/commands.md");
    assert_lists(page.split("\n## ").next().unwrap(), commands);
}

#[test]
fn the_manual_lists_every_alert() {
    let rules = include_str!("../../../../deploy/alerts.yml");
    let alerts = rules.lines().filter_map(|line| line.trim().strip_prefix("- alert: "));
    let page = include_str!("../../../../docs/operating/monitor.md");
    assert_lists(page.split_once("## Alerts").unwrap().1, alerts);
}

fn help(command: &[&str]) -> String {
    let output = Command::new(env!("CARGO_BIN_EXE_meshrow")).args(command).arg("-h").output();
    String::from_utf8(output.unwrap().stdout).unwrap()
}

/// Compares `names` with all that stands in backticks in the first column of the page's tables.
fn assert_lists<'a>(page: &'a str, names: impl Iterator<Item = &'a str>) {
    let cells = page.lines().filter_map(|line| line.strip_prefix('|')?.split('|').next());
    let listed: BTreeSet<_> = cells.flat_map(|cell| cell.split('`').skip(1).step_by(2)).collect();
    let names: BTreeSet<_> = names.collect();
    assert!(!names.is_empty());
    let (lacking, extra) = (&names - &listed, &listed - &names);
    assert!(listed == names, "the manual lacks {lacking:?}, and should not have {extra:?}");
}
