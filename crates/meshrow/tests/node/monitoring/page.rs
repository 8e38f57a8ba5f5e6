//! The status page in a real browser. With `SCREENSHOTS=FOLDER`, each state is saved as a picture.

use std::io::{BufRead, BufReader, Write};
use std::process::{Child, ChildStdout, Command, Stdio};

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Value, json};

use crate::grants::{As, TAIL, node_with_tokens};
use crate::harness::{Reply, TestFleet, eventually, numbers};
use crate::verdict::Hung;

/// Gives the text that is too small to read, or runs off the screen.
const UNREADABLE: &str = "[...document.body.querySelectorAll('*')].filter(it => {
    const box = it.getBoundingClientRect();
    const hasText = [...it.childNodes].some(child => child instanceof Text);
    return box.width > 0 && hasText && (box.left < 0 || box.right > screen.width || box.height < 12);
}).map(it => it.textContent)";

/// One tab of Chromium, driven through its debugging pipe.
pub struct Browser {
    child: Child,
    replies: BufReader<ChildStdout>,
    session: Option<Value>,
    _profile: tempfile::TempDir,
}

impl Browser {
    pub fn open(url: &str) -> Self {
        let (profile, mut shell) = (tempfile::tempdir().unwrap(), Command::new("sh"));
        let line = "exec chromium --headless --disable-gpu --disable-quic --no-first-run --disable-sync \
                    --disable-background-networking --disable-component-update --remote-debugging-pipe \
                    \"$@\" 3<&0 4>&1 >&2";
        shell.args(["-c", line, "sh", &format!("--user-data-dir={}", profile.path().display())]);
        shell.args(rustix::process::geteuid().is_root().then_some("--no-sandbox"));
        let mut child = shell
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::null())
            .spawn()
            .unwrap();
        let replies = BufReader::new(child.stdout.take().unwrap());
        let mut this = Self { child, replies, session: None, _profile: profile };
        let tab = this.call("Target.createTarget", json!({"url": "about:blank"}));
        let attached = this
            .call("Target.attachToTarget", json!({"targetId": tab["targetId"], "flatten": true}));
        this.session = Some(attached["sessionId"].clone());
        this.visit(url);
        this
    }

    fn call(&mut self, method: &str, params: Value) -> Value {
        let mut request = json!({"id": 1, "method": method, "params": params});
        self.session.iter().for_each(|id| request["sessionId"] = id.clone());
        write!(self.child.stdin.as_ref().unwrap(), "{request}\0").unwrap();
        let mut messages = (&mut self.replies)
            .split(0)
            .map(|it| serde_json::from_slice::<Value>(&it.unwrap()).unwrap());
        messages.find(|message| message["id"] == 1).unwrap()["result"].take()
    }

    pub fn visit(&mut self, url: &str) {
        self.call("Page.navigate", json!({"url": url}));
    }

    pub fn run(&mut self, script: &str) -> Value {
        self.call("Runtime.evaluate", json!({"expression": script, "returnByValue": true}))["result"]["value"].take()
    }

    /// Waits for these words, checks the layout on a desktop and on a phone, and gives all the text.
    #[track_caller]
    pub fn shows(&mut self, state: &str, words: &[&str]) -> String {
        let mut text = String::new();
        eventually(&format!("the page shows {words:?}"), || {
            let now = self.run("document.body.innerText").as_str().unwrap_or_default().into();
            let before = std::mem::replace(&mut text, now);
            if before != text {
                // Shown only if the test fails.
                println!("{}", text.lines().take(16).collect::<String>());
            }
            words.iter().all(|it| text.contains(it))
        });
        for width in [1280, 360] {
            let screen = json!({"width": width, "height": 800, "screenWidth": width, "screenHeight": 800, "deviceScaleFactor": 1, "mobile": width < 500});
            self.call("Emulation.setDeviceMetricsOverride", screen);
            if let Ok(folder) = std::env::var("SCREENSHOTS") {
                let picture =
                    self.call("Page.captureScreenshot", json!({"captureBeyondViewport": true}));
                let picture = BASE64_STANDARD.decode(picture["data"].as_str().unwrap()).unwrap();
                std::fs::write(format!("{folder}/{state}-{width}.png"), picture).unwrap();
            }
            assert_eq!(self.run(UNREADABLE), json!([]), "{state}, {width} pixels wide");
        }
        text
    }
}

impl Drop for Browser {
    /// Chromium ends when its pipe closes.
    fn drop(&mut self) {
        let _ = self.child.wait();
    }
}

#[test]
#[ignore = "needs chromium on PATH"]
fn an_open_page_follows_a_partition_and_a_restart_and_keeps_selected_text() {
    let fleet = TestFleet::up(3, 3);
    fleet.n(0).write(&format!("{} INSERT INTO items SELECT i, i FROM n", numbers(12_345))).ok();
    let mut browser = Browser::open(&fleet.n(0).url);
    browser.shows(
        "healthy",
        &["All 3 nodes answer", "is up to date", "idle lag, ", "items\t12345\t", "meshrow query"],
    );
    let links =
        browser.run("[...document.querySelectorAll('#regions a')].map(it => it.origin).sort()");
    assert_eq!(links, json!(std::collections::BTreeSet::from([fleet.n(1).url, fleet.n(2).url])));
    let selected =
        browser.run("getSelection().selectAllChildren(heading); getSelection().toString()");

    fleet.partition("n0").unwrap();
    fleet.n(1).write("DELETE FROM items WHERE id = 1").ok();
    let text = browser.shows("cut-off", &["2 of 3 cannot be reached", "may lack", "no majority"]);
    let first = text.split("This node").next().unwrap();
    assert!(
        ["n1", "n2"].iter().all(|it| first.contains(&fleet.node(it).unwrap().region)),
        "{text}"
    );
    assert!(!text.contains("force"), "{text}");
    assert!(
        selected.to_string().contains("ready")
            && browser.run("getSelection().toString()") == selected
    );
    browser.run("getSelection().empty()");

    fleet.kill("n0").and_then(|_| fleet.heal()).unwrap();
    browser.shows("dead", &["This node does not answer"]);
    fleet.start("n0").unwrap();
    eventually("there is a low lag beside the spike", || {
        fleet.n(1).write("REPLACE INTO items VALUES (0, 0)").ok();
        fleet.n(0).status()["lag"][1].is_object()
    });
    let text = browser.shows("back", &["All 3 nodes answer", "p99 lag, "]);
    assert!(!text.contains("does not answer"), "{text}");
}

#[test]
#[ignore = "needs chromium on PATH"]
fn the_page_of_a_node_whose_engine_hangs_does_not_vouch_for_the_fleet() {
    let fleet = TestFleet::up(2, 1);
    let mut browser = Browser::open(&fleet.n(1).url);
    browser.shows("pair", &["All 2 nodes answer"]);
    let _hung = Hung::engine(&fleet.n(1));
    browser.shows("stalled", &["Has stalled", "cannot tell"]);
}

#[test]
#[ignore = "needs chromium on PATH"]
fn a_token_opens_the_page_from_either_field_and_shows_only_its_tables() {
    let (node, _dir) = node_with_tokens();
    node.http.get("/").refused(401, "unauthorized", "as the password");
    let refused = ureq::get(&node.http.url).header("accept", "text/html").config();
    let refused = Reply::of(refused.http_status_as_error(false).build().call());
    assert!(
        refused.status == 401 && refused.body.starts_with("This page needs a valid access token")
    );
    let url = |credentials: String| node.http.url.replace("//", &format!("//{credentials}@"));
    let mut browser = Browser::open(&url(format!("anyone:proxy{TAIL}")));
    assert!(!browser.shows("limited", &["routes\t1\t"]).contains("certs"));
    As(&node.http, "ops").write("DELETE FROM routes").ok();
    browser.shows("limited", &["routes\t0\t"]);
    Browser::open(&url(format!("ops{TAIL}:"))).shows("alone", &["Has only this node", "certs"]);
}

#[test]
#[ignore = "needs chromium on PATH"]
fn the_verdicts_stay_true_while_selected_and_while_a_node_is_cut_off_or_paused() {
    let fleet = TestFleet::up(3, 3);
    let mut browser = Browser::open(&fleet.n(0).url);
    let command = format!("meshrow query --url {} ", fleet.n(0).url);
    browser.shows("healthy", &["All 3 nodes answer", &command]);
    browser.run("getSelection().selectAllChildren(verdicts)");
    fleet.partition("n2").unwrap();
    let text = browser.shows("third-cut-off", &["1 of 3 cannot be reached", "may lack"]);
    assert!(!text.contains("up to date"), "{text}");
    fleet.pause("n0").unwrap();
    browser.shows("paused", &["This node has yet to answer"]);
    fleet.resume("n0").unwrap();
}

#[test]
#[ignore = "needs chromium on PATH"]
fn the_page_tells_a_token_for_metrics_that_it_sees_no_table() {
    let (node, _dir) = node_with_tokens();
    let mut browser = Browser::open(&node.http.url.replace("//", &format!("//prom{TAIL}:@")));
    assert!(!browser.shows("metrics", &["This token cannot see any table"]).contains("CREATE"));
}
