//! The commands that talk to a node, through the real binary, against a running fleet.

mod convergence;

use std::io::Write;
use std::process::{Command, Stdio};

use convergence::{CONVERGE_SECONDS, converges};
use meshrow_fleet::{Fleet, Options, Verb};
use serde_json::{Value, json};

const BINARY: &str = env!("CARGO_BIN_EXE_meshrow");
const NOTES: &str = "CREATE TABLE notes (id TEXT PRIMARY KEY, body TEXT, stars INTEGER)";

struct Shell {
    fleet: Fleet,
    _dir: tempfile::TempDir,
}

struct Outcome {
    code: i32,
    out: String,
    err: String,
}

impl Outcome {
    #[track_caller]
    fn ok(self) -> String {
        assert_eq!(self.code, 0, "{}", self.err);
        self.out
    }

    #[track_caller]
    fn json(self) -> Value {
        self.ok().parse().unwrap()
    }

    /// Gives what was printed before the failure.
    #[track_caller]
    fn fails_with(self, words: &str) -> String {
        assert!(self.code == 1 && self.err.contains(words), "{}: {}", self.code, self.err);
        self.out
    }
}

fn meshrow(url: &str, args: &[&str], input: &str) -> Outcome {
    let mut command = Command::new(BINARY);
    command.args(args).env("MESHROW_URL", url);
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.spawn().unwrap();
    child.stdin.take().unwrap().write_all(input.as_bytes()).unwrap();
    let output = child.wait_with_output().unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    Outcome {
        code: output.status.code().unwrap(),
        out: text(output.stdout),
        err: text(output.stderr),
    }
}

impl Shell {
    /// What `verify` prints once the copies match.
    #[track_caller]
    fn converge(&self) -> String {
        self.run(&["verify", "--wait", &CONVERGE_SECONDS.to_string()]).ok()
    }

    fn with_nodes(nodes: usize) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let mut options = Options::new(BINARY, dir.path()).size(nodes, nodes);
        options.links.delay_scale = Some(0.0);
        Self { fleet: Fleet::up(options).unwrap(), _dir: dir }
    }

    fn on(&self, node: &str, args: &[&str]) -> Outcome {
        meshrow(&self.fleet.node(node).unwrap().http, args, "")
    }

    fn run(&self, args: &[&str]) -> Outcome {
        self.on("n0", args)
    }

    fn feed(&self, args: &[&str], input: &str) -> Outcome {
        meshrow(&self.fleet.node("n0").unwrap().http, args, input)
    }
}

#[test]
fn a_strict_write_is_read_on_another_node_by_its_token() {
    let shell = Shell::with_nodes(3);
    shell.run(&["exec", NOTES]).ok();
    let insert = "INSERT INTO notes VALUES (?, ?, ?)";
    let write = ["exec", "--strict", "-f", "json", insert, "-p", "007", "-p", "a,b", "-p", "-5"];
    let reply = shell.run(&write).json();
    let read = |format| {
        let after = reply["token"].as_str().unwrap();
        shell.on("n2", &["query", "--after", after, "-f", format, "SELECT * FROM notes"])
    };
    assert_eq!(read("json").json(), json!([{"id": "007", "body": "a,b", "stars": -5}]));
    assert_eq!(read("csv").ok(), "id,body,stars\n007,\"a,b\",-5\n");
    assert_eq!(read("table").ok(), "id   body  stars\n---  ----  -----\n007  a,b      -5\n");
}

#[test]
fn raw_csv_spells_a_blob_as_copy_reads_it() {
    let shell = Shell::with_nodes(1);
    let read = |format| shell.run(&["query", "-f", format, "SELECT x'00ff' a, x'' b"]).ok();
    assert_eq!(read("raw-csv"), "a,b\n\\x00ff,\\x\n");
    assert_eq!(read("csv"), "a,b\nx'00ff',x''\n");
}

#[test]
fn text_in_csv_is_no_formula_to_a_spreadsheet() {
    let shell = Shell::with_nodes(1);
    let sql = r#"VALUES ('=1+1'), (' @SUM(A1)'), ('-2+3'), ('+f("a")'), ('a;=1'), ('-5'), (-5)"#;
    let sql = format!(r#"SELECT column1 AS "=name" FROM ({sql})"#);
    let marked = "'=name\n'=1+1\n' @SUM(A1)\n'-2+3\n\"'+f(\"\"a\"\")\"\n\"a;=1\"\n\"-5\"\n-5\n";
    assert_eq!(shell.run(&["query", "-f", "csv", &sql]).ok(), marked);
    let raw = marked.replace(['\'', '\r'], "");
    assert_eq!(shell.run(&["query", "-f", "raw-csv", &sql]).ok(), raw);
}

#[test]
fn a_reader_that_leaves_changes_neither_the_work_nor_the_status() {
    let (shell, file) = (Shell::with_nodes(1), tempfile::NamedTempFile::new().unwrap());
    std::fs::write(&file, NOTES).unwrap();
    let unread = |args: &[&str]| {
        let (_, pipe) = std::io::pipe().unwrap();
        let mut command = Command::new(BINARY);
        command.args(args).env("MESHROW_URL", &shell.fleet.node("n0").unwrap().http);
        command.stderr(pipe.try_clone().unwrap()).stdout(pipe).status().unwrap().code()
    };
    assert_eq!(unread(&["schema", "apply", file.path().to_str().unwrap()]), Some(0));
    assert_eq!(unread(&["exec", "INSERT INTO notes VALUES ('a', 'b', 1)"]), Some(0));
    assert_eq!(shell.run(&["query", "-f", "csv", "SELECT id FROM notes"]).ok(), "id\na\n");
    assert_eq!(unread(&["exec", "INSERT INTO notes VALUES ('a', 'b', 1)"]), Some(1));
    for verb in ["query", "watch"] {
        assert_eq!(unread(&[verb, "--timeout", "20", "SELECT * FROM notes"]), Some(0));
    }
}

#[test]
fn a_lone_carriage_return_ends_a_comment_and_stays_in_a_string() {
    let shell = Shell::with_nodes(1);
    shell.run(&["exec", NOTES]).ok();
    for end in ["\r", "\n"] {
        let script = "DELETE FROM notes;\r-- it's new\rINSERT INTO notes VALUES ('a\rb', '', 1);";
        shell.feed(&["exec", "--file", "-"], &[script, end].concat()).ok();
        let query = "SELECT hex(id) AS id -- in bytes\rFROM notes";
        let rows = shell.feed(&["query", "-f", "csv", "-"], &[query, end].concat());
        assert_eq!(rows.ok(), "id\n610D62\n");
    }
}

#[test]
fn a_script_runs_whole_or_not_at_all() {
    let shell = Shell::with_nodes(1);
    shell.run(&["exec", NOTES]).ok();
    let script = "\u{feff}BEGIN;\r\nINSERT INTO notes VALUES ('a', ';', 1); -- one\r\n\
                  INSERT INTO notes VALUES ('b', NULL, 2) RETURNING id;\r\nCOMMIT";
    let clashing = script.replace("'b'", "'a'");
    shell.feed(&["exec", "--file", "-"], &clashing).fails_with("UNIQUE");
    assert_eq!(shell.feed(&["exec", "-f", "csv", "--file", "-"], script).ok(), "id\nb\n");

    let bump = ["exec", "--idempotency-key", "k", "UPDATE notes SET stars = stars + 10"];
    assert_eq!(shell.run(&bump).ok(), shell.run(&bump).ok());
    let sum = [
        "query",
        "-f",
        "csv",
        "--params",
        r#"{":n": 0.5}"#,
        "SELECT sum(stars) + :n AS s FROM notes",
    ];
    assert_eq!(shell.run(&sum).ok(), "s\n23.5\n");
}

#[test]
fn exec_drops_no_words_and_no_flags() {
    let shell = Shell::with_nodes(1);
    shell.run(&["exec", NOTES]).ok();
    let insert = "INSERT INTO notes (id) VALUES ('a')";
    for script in [
        format!("BEGIN TRANSACTION\nDELETE FROM notes; {insert}; COMMIT"),
        format!("BEGIN; {insert}; COMMIT\nDELETE FROM notes"),
        format!("BEGIN READ ONLY; {insert}; COMMIT"),
    ] {
        shell.run(&["exec", &script]).fails_with("nothing was run");
    }
    shell.run(&["exec", "--strict", "DROP TABLE notes"]).fails_with("3 members");
    shell.run(&["exec", "--other-region", "DROP TABLE notes"]).fails_with("3 members");
    let unseen = "9c07fc8c7d4859d1-7f451c2b5c275";
    shell
        .run(&["exec", "--after", unseen, "--timeout", "0.2", "DROP TABLE notes"])
        .fails_with("did not reach");
    shell.run(&["exec", &format!("BEGIN IMMEDIATE TRANSACTION; {insert}; END TRANSACTION")]).ok();
}

#[test]
fn a_stream_that_times_out_before_it_starts_has_failed() {
    let shell = Shell::with_nodes(1);
    let unseen = "9c07fc8c7d4859d1-7f451c2b5c275";
    shell
        .run(&["watch", "--after", unseen, "--timeout", "0.5", "SELECT 1"])
        .fails_with("time ran out");
    let mute = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = mute.local_addr().unwrap().to_string();
    meshrow(&url, &["changes", "--timeout", "0.5"], "").fails_with("time ran out");
}

#[test]
fn a_stream_that_has_resumed_and_has_no_news_has_not_failed() {
    let shell = Shell::with_nodes(1);
    let lines = shell.run(&["changes", "--json", "--timeout", "2"]).ok();
    let last: serde_json::Value = serde_json::from_str(lines.lines().last().unwrap()).unwrap();
    let cursor = last["resume"]["from"].as_str().unwrap();
    shell.run(&["changes", "--from", cursor, "--timeout", "2"]).ok();

    let node = shell.fleet.node("n0").unwrap().http;
    for (args, first_answer) in [(&["watch", "SELECT 1"][..], "eoq"), (&["changes"], "resume")] {
        let url = cutting_once(node.trim_start_matches("http://").to_owned(), first_answer);
        meshrow(&url, &[args, &["--timeout", "3"]].concat(), "").ok();
    }
}

/// The address of a proxy for `node`, which ends its first connection once `word` has passed.
fn cutting_once(node: String, word: &'static str) -> String {
    use std::io::{Read, copy};
    use std::net::{Shutdown, TcpListener, TcpStream};
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    std::thread::spawn(move || {
        for (count, client) in listener.incoming().enumerate() {
            let (mut client, mut server) = (client.unwrap(), TcpStream::connect(&node).unwrap());
            let mut ends = (client.try_clone().unwrap(), server.try_clone().unwrap());
            std::thread::spawn(move || copy(&mut ends.0, &mut ends.1));
            let (mut seen, mut buffer) = (String::new(), [0; 4096]);
            while (count > 0 || !seen.contains(word))
                && let Ok(size @ 1..) = server.read(&mut buffer)
                && client.write_all(&buffer[..size]).is_ok()
            {
                seen += &String::from_utf8_lossy(&buffer[..size]);
            }
            let _ = client.shutdown(Shutdown::Both);
        }
    });
    address
}

#[test]
fn mistakes_fail_with_their_cause() {
    let shell = Shell::with_nodes(1);
    shell.run(&["exec", NOTES]).ok();
    shell.run(&["query", "SELECT * FROM nope"]).fails_with("no such table");
    shell.run(&["query", "DELETE FROM notes"]).fails_with("cannot write");
    shell.run(&["query", "--after", "soon", "SELECT 1"]).fails_with("token");
    shell.run(&["exec", "/* nothing */"]).fails_with("no statement");
    shell.run(&["exec", "DROP TABLE notes; DELETE FROM notes"]).fails_with("in a transaction");
    shell.run(&["exec", "--strict", "DELETE FROM notes"]).fails_with("3 members");
    shell.run(&["member", "retire", "a/b?"]).fails_with("a/b?");
    let endless =
        "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i FROM n) SELECT max(i) FROM n";
    shell.run(&["query", "--timeout", "0.1", endless]).fails_with("time limit");
    shell.fleet.stop("n0").unwrap();
    shell.run(&["status"]).fails_with("cannot reach a node");
}

#[test]
fn a_schema_file_is_planned_and_applied_once() {
    let shell = Shell::with_nodes(1);
    let apply =
        |flags: &[&str], file: &str| shell.feed(&[&["schema", "apply", "-"], flags].concat(), file);
    assert!(apply(&["--dry-run"], NOTES).ok().starts_with("CREATE TABLE notes"));
    assert_eq!(shell.run(&["schema", "show"]).ok(), "");
    assert!(apply(&[], NOTES).ok().contains("Applied 1 step"));
    assert!(apply(&[], NOTES).ok().contains("already matches"));
    shell.run(&["exec", "INSERT INTO notes VALUES ('a', 'not json', 1)"]).ok();

    let next = NOTES.replace("stars INTEGER", "title AS (body ->> 'title')");
    let plan = apply(&[], &next).fails_with("--allow-destructive");
    assert!(plan.contains("DROP COLUMN \"stars\";  -- DESTRUCTIVE"), "{plan}");
    assert_eq!(shell.run(&["query", "-f", "csv", "SELECT stars FROM notes"]).ok(), "stars\n1\n");
    apply(&["--allow-destructive"], &next).ok();
    let rows = shell.run(&["query", "-f", "json", "SELECT * FROM notes"]).json();
    assert_eq!(rows, json!([{"id": "a", "body": "not json", "title": null}]));

    let shown = shell.run(&["schema", "show"]).ok();
    for file in [&shown, &next] {
        assert!(apply(&[], file).ok().contains("already matches"));
    }
    apply(&[], "\nCREATE TABLE t (a UNIQUE)").fails_with("line 2");
    apply(&["--allow-destructive"], "").fails_with("no statements");
}

#[test]
fn writes_that_cross_a_schema_change_end_alike_everywhere() {
    let shell = Shell::with_nodes(3);
    shell.run(&["exec", NOTES, "CREATE TABLE old (id PRIMARY KEY)"]).ok();
    shell.converge();
    shell.fleet.partition("n2").unwrap();
    shell
        .on("n2", &["exec", "INSERT INTO notes VALUES ('a', '{', 3); INSERT INTO old VALUES (1)"])
        .ok();
    let change = "ALTER TABLE notes RENAME body TO text; ALTER TABLE notes DROP stars;
        ALTER TABLE notes ADD stars INTEGER NOT NULL DEFAULT 9; ALTER TABLE notes RENAME TO memos;
        CREATE INDEX by_title ON memos (text ->> 'title');
        DROP TABLE old; CREATE TABLE old (id PRIMARY KEY)";
    shell.run(&["exec", change]).ok();
    shell.fleet.heal().unwrap();
    assert_eq!(shell.converge(), "identical on 3 nodes: 2 tables, 1 row\n");
    let rows = shell.on("n1", &["query", "-f", "json", "SELECT * FROM memos"]).json();
    assert_eq!(rows, json!([{"id": "a", "text": "{", "stars": 9}]));
}

#[test]
fn verify_names_a_node_that_differs_or_is_silent_until_it_is_retired() {
    let shell = Shell::with_nodes(3);
    shell.run(&["exec", NOTES]).ok();
    shell.converge();

    let status = shell.on("n1", &["status", "--json"]).json();
    let path = status["db_path"].as_str().unwrap();
    assert!(shell.on("n1", &["status"]).ok().contains(path));
    shell.fleet.stop("n1").unwrap();
    meshrow_store::remove_imprint(path.as_ref()).unwrap();
    let file = rusqlite::Connection::open(path).unwrap();
    file.execute("INSERT INTO notes VALUES ('behind its back', NULL, NULL)", []).unwrap();
    drop(file);
    shell.fleet.start("n1").unwrap();
    let report = shell.run(&["verify"]).fails_with("of 3 nodes");
    assert!(report.contains("n1    differs in notes") && !report.contains("n0"), "{report}");

    shell.fleet.kill("n1").unwrap();
    assert!(shell.run(&["verify"]).fails_with("1 of 3").contains("n1    did not answer"));
    assert!(shell.run(&["member", "list"]).ok().contains("\nn1 "));
    assert!(shell.run(&["member", "retire", "n1"]).ok().starts_with("retired n1"));
    assert_eq!(
        shell.run(&["member", "list", "--json"]).json()["members"].as_array().unwrap().len(),
        2
    );
    shell.converge();
}

#[test]
fn names_mean_the_members_that_had_them_when_the_command_began() {
    let shell = Shell::with_nodes(3);
    let members = || shell.run(&["member", "list", "--json"]).json()["members"].clone();
    converges("all vote", || members().as_array().unwrap().iter().all(|it| it["voter"] == true));
    shell.run(&["exec", NOTES]).ok();
    shell.converge();
    let lost = members();
    let wipe = Verb::Wipe { names: "n1,n2".into(), wait: Some(Default::default()) };
    shell.fleet.run(wipe).unwrap();
    for name in ["n1", "n2"] {
        let waits = || shell.on(name, &["query", "SELECT 1"]).err.contains("admit");
        converges("its replacement waits", waits);
    }
    let said = shell.run(&["member", "retire", "n1", "n2", "--force"]).ok();
    assert!([1, 2].iter().all(|at| said.contains(lost[at]["id"].as_str().unwrap())), "{said}");
}

#[test]
fn force_is_refused_for_a_silent_voter_that_was_not_named() {
    let shell = Shell::with_nodes(5);
    let members = || shell.run(&["member", "list", "--json"]).json()["members"].clone();
    converges("all vote", || members().as_array().unwrap().iter().all(|it| it["voter"] == true));
    shell.fleet.kill("n2,n3,n4").unwrap();
    let outcome = shell.run(&["member", "retire", "n3", "n4", "--force"]);
    assert!(outcome.code == 1 && outcome.err.contains("are silent: n2."), "{}", outcome.err);
    assert_eq!(members().as_array().unwrap().iter().filter(|it| it["voter"] == true).count(), 5);
    shell.run(&["member", "retire", "n2", "n3", "n4", "--force"]).ok();
    shell.run(&["exec", NOTES]).ok();
}

/// Waits until the retired n2 has set its write aside, and shows a later one. It may show that one
/// for a moment before, since it can get it in the same batch as its retirement.
fn await_return(shell: &Shell, later: &Value) {
    converges("n2 has set its write aside", || {
        let status = shell.on("n2", &["status", "--json"]).out.parse::<Value>();
        status.is_ok_and(|it| it["stranded"] == 1)
    });
    let after = ["query", "--after", later["token"].as_str().unwrap(), "SELECT 1"];
    converges("n2 is back", || shell.on("n2", &after).code == 0);
}

#[test]
fn a_retired_nodes_unsent_write_is_listed_and_replayed() {
    let shell = Shell::with_nodes(3);
    shell.run(&["exec", NOTES]).ok();
    shell.converge();
    assert_eq!(shell.on("n2", &["stranded", "list"]).ok(), "no stranded transactions\n");
    shell.fleet.partition("n2").unwrap();
    let write = shell
        .on("n2", &["exec", "-f", "json", "INSERT INTO notes VALUES ('a', 'unsent', 1)"])
        .json();
    shell.run(&["member", "retire", "n2"]).ok();
    let retired =
        shell.run(&["exec", "-f", "json", "INSERT INTO notes VALUES ('b', 'later', 2)"]).json();
    shell.fleet.heal().unwrap();

    await_return(&shell, &retired);
    assert!(shell.on("n2", &["stranded", "list"]).ok().contains(write["token"].as_str().unwrap()));
    assert_eq!(shell.on("n2", &["stranded", "replay"]).ok(), "replayed 1 transaction\n");
    assert_eq!(shell.on("n2", &["stranded", "discard"]).ok(), "discarded 0 transactions\n");
    assert!(shell.converge().ends_with("2 rows\n"));
}

#[test]
fn a_replay_that_leaves_writes_behind_fails() {
    let shell = Shell::with_nodes(3);
    shell.run(&["exec", NOTES]).ok();
    shell.converge();
    shell.fleet.partition("n2").unwrap();
    shell.on("n2", &["exec", "INSERT INTO notes VALUES ('a', 'older', 1)"]).ok();
    shell.run(&["member", "retire", "n2"]).ok();
    let newer =
        shell.run(&["exec", "-f", "json", "INSERT INTO notes VALUES ('a', 'newer', 2)"]).json();
    shell.fleet.heal().unwrap();
    await_return(&shell, &newer);

    let replay = |flags: &[&str]| shell.on("n2", &[&["stranded", "replay"], flags].concat());
    assert!(replay(&[]).fails_with("1 transaction left").contains("skipped"));
    let outcome: Value = replay(&["--json"]).fails_with("1 transaction left").parse().unwrap();
    assert_eq!(outcome["skipped"], 1);
    assert_eq!(replay(&["--force"]).ok(), "replayed 1 transaction\n");
}

#[test]
fn completions_name_the_commands() {
    for shell in ["bash", "zsh", "fish"] {
        assert!(meshrow("", &["completions", shell], "").ok().contains("allow-destructive"));
    }
}

#[test]
fn stored_escapes_reach_no_terminal_through_errors_or_the_schema() {
    const ESCAPE: &str = "\x1b[2J";
    let shell = Shell::with_nodes(1);
    let create = format!("CREATE TABLE rules (path TEXT PRIMARY KEY, note DEFAULT '{ESCAPE}')");
    shell.run(&["exec", &create]).ok();
    shell.run(&["exec", "INSERT INTO rules (path) VALUES ('a')"]).ok();
    let error = shell.run(&["query", "SELECT json_extract('{}', note) FROM rules"]).err;
    assert!(error.contains("[2J") && !error.contains(ESCAPE), "{error:?}");

    assert!(shell.run(&["schema", "show"]).ok().contains(ESCAPE), "a file must get it exactly");
    let show = format!("'{BINARY}' schema show --url {}", shell.fleet.node("n0").unwrap().http);
    let on_terminal = Command::new("script").args(["-qec", &show, "/dev/null"]).output().unwrap();
    let shown = String::from_utf8(on_terminal.stdout).unwrap();
    assert!(shown.contains("[2J") && !shown.contains(ESCAPE), "{shown:?}");
}

#[test]
fn a_misspelt_variable_is_refused() {
    let dir = tempfile::tempdir().unwrap();
    let init = |variable| {
        Command::new(BINARY).current_dir(&dir).arg("init").env(variable, "true").output().unwrap()
    };
    let refusal = String::from_utf8(init("MESHROW_STRCIT").stderr).unwrap();
    assert!(refusal.contains("write MESHROW_STRICT"), "{refusal}");
    assert!(init("MESHROW_SERVICE_HOST").status.success());
}

#[test]
fn a_followers_settings_found_no_fleet() {
    let dir = tempfile::tempdir().unwrap();
    let data = dir.path().join("data");
    let flags = ["--dir", data.to_str().unwrap(), "--follow", "http://127.0.0.1:7480"];
    for command in [&["init"][..], &["init", "--from-existing"], &["restore", "backup.db"]] {
        meshrow("", &[command, &flags].concat(), "").fails_with("start it with `meshrow node`");
    }
    assert!(!data.exists());
}

#[test]
fn a_lock_takes_times_with_units_and_says_why_its_command_cannot_run() {
    let (shell, dir) = (Shell::with_nodes(1), tempfile::tempdir().unwrap());
    let lock = |name, ttl, program| {
        shell.run(&["lock", name, "--ttl", ttl, "--wait", "1m", "--", program])
    };
    for (name, ttl, cause) in [("", "60", "<NAME>"), ("a", "2h", "to 3600"), ("a", "soon", "30s")] {
        let refused = lock(name, ttl, "true");
        assert!(refused.code == 2 && refused.err.contains(cause), "{}", refused.err);
    }
    lock("a", "2m", "true").ok();
    assert_eq!(
        shell.run(&["query", "--format", "json", "SELECT ttl FROM meshrow_locks"]).json()[0]["ttl"],
        120
    );
    let script = dir.path().join("script");
    std::fs::write(&script, "#!/bin/sh\r\ntrue\r\n").unwrap();
    lock("b", "2m", script.to_str().unwrap()).fails_with("CRLF");
    lock("c", "2m", "echo hello").fails_with("sh -c");
}

#[test]
fn a_schema_file_drops_no_locks() {
    let shell = Shell::with_nodes(1);
    shell.run(&["lock", "a", "--", "true"]).ok();
    let apply = || shell.feed(&["schema", "apply", "-", "--allow-destructive"], NOTES).ok();
    assert!(!apply().contains("DROP"));
    assert!(apply().contains("already matches"));
    let names = shell.run(&["query", "--format", "json", "SELECT name FROM meshrow_locks"]).json();
    assert_eq!(names[0]["name"], "a");
    shell.run(&["lock", "a", "--", "true"]).ok();
}

#[test]
fn an_import_takes_no_lock_back() {
    let shell = Shell::with_nodes(1);
    shell.run(&["exec", NOTES]).ok();
    shell.run(&["lock", "a", "--", "true"]).ok();
    let dump = shell.run(&["dump"]).ok();
    shell.run(&["lock", "a", "--", "true"]).ok();
    let locks = || shell.run(&["query", "SELECT * FROM meshrow_locks"]).ok();
    let before = locks();
    shell.feed(&["import", "-", "--replace"], &dump).ok();
    assert_eq!(locks(), before);
}

#[test]
fn no_wrong_log_level_silences_the_log() {
    let dir = tempfile::tempdir().unwrap();
    for (levels, words) in [("warning", "error: MESHROW_LOG"), ("", "founded")] {
        let mut init = Command::new(BINARY);
        let output = init.current_dir(&dir).arg("init").env("MESHROW_LOG", levels).output();
        assert!(String::from_utf8(output.unwrap().stderr).unwrap().contains(words), "{levels}");
    }
}
