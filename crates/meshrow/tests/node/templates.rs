//! `meshrow template`, against real nodes.

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::PathBuf;
use std::process::{Child, Command};

use tempfile::TempDir;

use crate::harness::{BINARY, Http, TestFleet, eventually, numbers};

const LIST: &str = "{% for it in sql('SELECT id, value FROM items ORDER BY value DESC') %}\
                    {{ it.id }}={{ it.value }} {% endfor %}\n";

struct Folder {
    dir: TempDir,
    url: String,
    running: Option<Child>,
}

impl Folder {
    fn with(node: &Http, files: &[(&str, &str)]) -> Self {
        let folder =
            Self { dir: tempfile::tempdir().unwrap(), url: node.url.clone(), running: None };
        files.iter().for_each(|(name, text)| fs::write(folder.path(name), text).unwrap());
        folder
    }

    fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap_or_default()
    }

    fn command(&self, args: &[&str]) -> Command {
        let mut command = Command::new(BINARY);
        command.args(["template", "--url", &self.url]).args(args).current_dir(&self.dir);
        command.stderr(fs::File::create(self.path("log")).unwrap());
        command
    }

    fn start(&mut self, args: &[&str]) {
        self.running = Some(self.command(args).spawn().unwrap());
    }

    fn once(&self, job: &str) -> Result<(), String> {
        let is_done = self.command(&["--once", job]).status().unwrap().success();
        if is_done { Ok(()) } else { Err(self.read("log")) }
    }

    fn await_text(&self, name: &str, text: &str) {
        eventually(&format!("{name} is {text:?}"), || self.read(name) == text);
    }

    fn await_log(&self, words: &str) {
        eventually(&format!("the log has {words:?}"), || self.read("log").contains(words));
    }
}

impl Drop for Folder {
    fn drop(&mut self) {
        eprintln!("{}", self.read("log"));
        self.running.iter_mut().for_each(|it| drop(it.kill().and_then(|()| it.wait())));
    }
}

#[test]
fn a_file_follows_its_querys_order_and_outlasts_an_outage_and_a_bad_row() {
    let fleet = TestFleet::up(1, 1);
    let node = fleet.n(0);
    node.write("INSERT INTO items VALUES (1, 'a'), (2, 'c')").ok();
    let mut folder = Folder::with(&node, &[("in", LIST)]);
    folder.start(&["in:out:cat out >> seen"]);
    folder.await_text("seen", "2=c 1=a \n");
    node.write("INSERT INTO items VALUES (3, 'b; touch $(echo hit)')").ok();
    folder.await_text("seen", "2=c 1=a \n2=c 3=b; touch $(echo hit) 1=a \n");
    node.write("DELETE FROM items WHERE id > 1").ok();
    folder.await_text("out", "1=a \n");

    for (value, words) in [("'x' || char(10) || 'y'", "line break"), ("NULL", "is NULL")] {
        node.write(&format!("UPDATE items SET value = {value}")).ok();
        folder.await_log(words);
        assert_eq!(folder.read("out"), "1=a \n");
    }
    fleet.kill("n0").unwrap();
    folder.await_log("cannot reach");
    assert_eq!(folder.read("out"), "1=a \n");
    fleet.start("n0").unwrap();
    node.await_health();
    node.write("UPDATE items SET value = 'z'").ok();
    eventually("the command has run once for each text", || {
        folder.read("seen").ends_with("1=a \n1=a \n1=z \n")
    });
    assert!(!folder.path("hit").exists());
}

#[test]
fn all_files_show_one_moment_when_their_command_runs_also_with_queries_that_depend_on_rows() {
    let fleet = TestFleet::up(2, 1);
    let (writer, node) = (fleet.n(0), fleet.n(1));
    writer.write("INSERT INTO items VALUES (0, 1), (1, 1)").ok();
    let nested = "{% for it in sql('SELECT value FROM items WHERE id = 0') %}\
                  {{ sql('SELECT value FROM items WHERE id = ?', it.value)[0].value }}{% endfor %}";
    let total = "{{ sql('SELECT coalesce(sum(id), 0) AS sum FROM items')[0].sum }}";
    let mut folder = Folder::with(&node, &[("nested", nested), ("total", total)]);
    let record = "echo $(cat a)/$(cat b) >> seen";
    folder.start(&[&format!("nested:a:{record}"), &format!("total:b:{record}")]);
    for step in 2..=100 {
        let statements = [
            "DELETE FROM items WHERE id > 0".into(),
            format!("INSERT INTO items VALUES ({step}, {step})"),
            format!("UPDATE items SET value = {step} WHERE id = 0"),
        ];
        writer.post("/v1/transactions", serde_json::json!(statements)).ok();
        if step % 10 == 0 {
            eventually("it has caught up", || {
                folder.read("seen").ends_with(&format!("{step}/{step}\n"))
            });
        }
    }
    let seen = folder.read("seen");
    let pairs = Vec::from_iter(seen.lines().map(|it| it.split_once('/').unwrap()));
    assert!(pairs.iter().all(|(a, b)| a == b), "{seen}");
    let steps = pairs.iter().map(|it| it.0.parse::<u32>().unwrap_or(0));
    assert!(steps.is_sorted_by(|a, b| a < b), "{seen}");
    assert_eq!(folder.read("log"), "");
}

#[test]
fn a_command_that_fails_or_hangs_runs_again_and_a_missing_table_is_waited_for() {
    let fleet = TestFleet::up(1, 1);
    let node = fleet.n(0);
    let mut folder = Folder::with(&node, &[("in", "{{ sql('SELECT * FROM later') | length }}")]);
    let command = "test -e mended && exec cp out loaded; test -e hangs && exec sleep 600; false";
    folder.start(&["--command-timeout=2", &format!("in:out:{command}")]);
    folder.await_log("no such table: later");
    node.migrate("CREATE TABLE later (id PRIMARY KEY)").ok();
    folder.await_log("failed with exit status: 1");
    fs::write(folder.path("hangs"), "").unwrap();
    folder.await_log("took over 2s");
    fs::write(folder.path("mended"), "").unwrap();
    folder.await_text("loaded", "0");
}

#[test]
fn reloads_keep_their_least_interval() {
    let fleet = TestFleet::up(1, 1);
    let node = fleet.n(0);
    let mut folder = Folder::with(&node, &[("in", LIST)]);
    folder.start(&["--min-interval=0.5", "in:out:date +%s.%N >> times"]);
    let mut id = 0;
    eventually("it has reloaded four times", || {
        id += 1;
        node.write(&format!("INSERT INTO items VALUES ({id}, 0)")).ok();
        folder.read("times").matches('\n').count() >= 4
    });
    let times =
        Vec::from_iter(folder.read("times").lines().take(4).map(|it| it.parse::<f64>().unwrap()));
    assert!(times.is_sorted_by(|a, b| b - a >= 0.5), "{times:?}");
}

#[test]
fn one_rendering_keeps_the_files_mode_and_link_and_escapes_by_its_extension() {
    let fleet = TestFleet::up(1, 1);
    let node = fleet.n(0);
    node.write("INSERT INTO items VALUES (1, '<\"a\">' || char(10))").ok();
    let value = "sql('SELECT value FROM items WHERE id = ?', 1)[0].value";
    let (plain, safe) =
        (format!("\u{feff}{{{{ {value} }}}}\r\n"), format!("{{{{ {value} | safe }}}}"));
    let rows = "{{ sql('SELECT * FROM items') }}";
    let folder =
        Folder::with(&node, &[("plain", &plain), ("safe", &safe), ("rows", rows), ("key.pem", "")]);
    fs::set_permissions(folder.path("key.pem"), fs::Permissions::from_mode(0o640)).unwrap();
    symlink("key.pem", folder.path("link")).unwrap();
    for (input, output, text) in [
        ("plain", "out.html", "&lt;&quot;a&quot;&gt;\n\n"),
        ("plain", "out.yml", "\"<\\\"a\\\">\\n\"\n"),
        ("safe", "link", "<\"a\">\n"),
    ] {
        folder.once(&format!("{input}:{output}")).unwrap();
        assert_eq!(folder.read(output), text);
    }
    folder.once("rows:out.json").unwrap();
    let json: serde_json::Value = folder.read("out.json").parse().unwrap();
    assert_eq!(json, serde_json::json!([{"id": 1, "value": "<\"a\">\n"}]));
    let mode = |name| fs::symlink_metadata(folder.path(name)).unwrap().permissions().mode();
    assert_eq!(["key.pem", "out.json", "link"].map(mode), [0o100_640, 0o100_644, 0o120_777]);
}

#[test]
fn each_mistake_is_named_and_leaves_the_file_alone() {
    let fleet = TestFleet::up(1, 1);
    let node = fleet.n(0);
    node.write(&format!("{} INSERT INTO items SELECT i, i FROM n", numbers(70))).ok();
    let each =
        "{% for it in sql('SELECT id FROM items') %}{{ sql('SELECT ?', it.id) }}{% endfor %}";
    for (template, job, words) in [
        ("\n{% for %}", "in:out", "(in in:out:2)"),
        ("{{ sql('SELECT id FROM items')[0].idd }}", "in:out", "undefined"),
        ("a\n{{ sql('SELECT id FROM items')[0].idd }}\nb", "in:out", "[0].idd }}"),
        ("{{ sql('SELECT nope FROM items') }}", "in:out", "no such column: nope"),
        ("{{ sql('DELETE FROM items') }}", "in:out", "DELETE FROM items"),
        ("{{ sql('SELECT id, id FROM items') }}", "in:out", "two columns are called id"),
        ("{{ sql('SELECT ?', [1]) }}", "in:out", "an argument of its own"),
        (each, "in:out", "over 64 different queries"),
        ("", "in", "name a template and a file"),
        ("", "in:in", "is a template"),
        ("", "missing:out", "cannot read missing"),
        ("", "in:missing/out", "cannot write missing/out"),
        ("old", "in:out:exit 3", "exit status: 3"),
    ] {
        let folder = Folder::with(&node, &[("in", template), ("out", "old")]);
        let error = folder.once(job).unwrap_err();
        assert!(error.contains(words) && folder.read("out") == "old", "{template}: {error}");
    }
    assert_eq!(node.count(), 70);
}

#[test]
fn a_file_follows_a_followers_rows_through_a_schema_change() {
    let (fleet, dir) = (TestFleet::up(1, 1), tempfile::tempdir().unwrap());
    let member = fleet.n(0);
    let follower = crate::process::Process::start(dir.path(), &["--follow", &member.url]);
    member.write("INSERT INTO items VALUES (1, 'a')").ok();
    let mut folder = Folder::with(&follower.http, &[("in", LIST)]);
    follower.http.await_health();
    folder.start(&["in:out"]);
    folder.await_text("out", "1=a \n");
    member.migrate("ALTER TABLE items ADD COLUMN rank INT").ok();
    member.write("INSERT INTO items VALUES (2, 'c', 0)").ok();
    folder.await_text("out", "2=c 1=a \n");
}
