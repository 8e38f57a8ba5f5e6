//! The alert rules and the dashboard's queries, in a real Prometheus.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use serde_json::{Value, json};

use crate::harness::{Http, Reply, StopOnDrop, TestFleet, eventually, numbers};
use crate::verdict::Hung;

const RULES: &str = include_str!("../../../../../deploy/alerts.yml");
const DASHBOARD: &str = include_str!("../../../../../deploy/dashboard.json");
/// Each time in the rules, and what a test can wait for in its place.
const SHORTER: [(&str, &str); 6] =
    [("30s", "1s"), ("1m", "2s"), ("2m", "4s"), ("3m", "6s"), ("5m", "8s"), ("2h", "10s")];

/// It scrapes each node under its name.
struct Prometheus {
    child: Child,
    http: Http,
    _dir: tempfile::TempDir,
}

impl Prometheus {
    fn hurried(fleet: &TestFleet) -> Self {
        let shorten = |rules: String, (long, short)| {
            let rules = rules.replace(&format!("for: {long}"), &format!("for: {short}"));
            rules.replace(&format!("[{long}]"), &format!("[{short}]"))
        };
        Self::watch(fleet, &SHORTER.into_iter().fold(RULES.into(), shorten), "1s")
    }

    fn watch(fleet: &TestFleet, rules: &str, interval: &str) -> Self {
        let (dir, nodes) = (tempfile::tempdir().unwrap(), fleet.nodes().unwrap());
        let targets = nodes.iter().map(|it| json!({"targets": [it.http.replace("http://", "")], "labels": {"instance": it.name}}));
        let config = json!({
            "global": {"scrape_interval": interval, "evaluation_interval": "1s"},
            "rule_files": ["rules.yml"],
            "scrape_configs": [{"job_name": "edge", "static_configs": Vec::from_iter(targets)}],
        });
        std::fs::write(dir.path().join("rules.yml"), rules).unwrap();
        std::fs::write(dir.path().join("prometheus.yml"), config.to_string()).unwrap();
        let flags = [
            "--config.file=prometheus.yml",
            "--storage.tsdb.path=data",
            "--web.listen-address=127.0.0.1:0",
        ];
        let mut child = Command::new("prometheus")
            .args(flags)
            .current_dir(&dir)
            .stderr(Stdio::piped())
            .spawn()
            .unwrap();
        let mut log = BufReader::new(child.stderr.take().unwrap()).lines().map_while(Result::ok);
        let line = log.find(|line| line.contains("Listening on") || line.contains("err=")).unwrap();
        let (_, address) = line.rsplit_once("address=").unwrap_or_else(|| panic!("{line}"));
        std::thread::spawn(|| log.count());
        let this = Self { child, http: Http::new(&format!("http://{address}")), _dir: dir };
        eventually("it has scraped every node", || {
            this.http.get("/-/ready").status == 200
                && this.query("meshrow_ready").len() == nodes.len()
        });
        this
    }

    fn query(&self, expression: &str) -> Vec<Value> {
        let request = self.http.agent.get(format!("{}/api/v1/query", self.http.url));
        Reply::of(request.query("query", expression).call()).ok()["data"]["result"]
            .as_array()
            .unwrap()
            .clone()
    }

    /// The alerts that have ever fired, each as its name and any node.
    fn fired(&self) -> BTreeSet<String> {
        let name = |it: Value| {
            let label = |name| it["metric"][name].as_str().unwrap_or_default();
            format!("{} {}", label("alertname").replace("Meshrow", ""), label("instance"))
                .trim()
                .into()
        };
        self.query("last_over_time(ALERTS{alertstate='firing'}[1h])")
            .into_iter()
            .map(name)
            .collect()
    }

    #[track_caller]
    fn await_alerts(&self, alerts: &[&str], meanwhile: impl Fn()) {
        for alert in alerts {
            eventually(&format!("{alert} fires"), || {
                meanwhile();
                self.fired().contains(*alert)
            });
        }
    }
}

impl Drop for Prometheus {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

#[test]
#[ignore = "needs prometheus on PATH"]
fn a_dead_node_and_a_frozen_one_fire_alerts() {
    let fleet = TestFleet::up(5, 1);
    let prometheus = Prometheus::hurried(&fleet);
    fleet.kill("n3").and_then(|_| fleet.pause("n4")).unwrap();
    fleet.n(0).write("INSERT INTO items VALUES (1, 1)").ok();
    prometheus.await_alerts(&["Down n3", "Down n4", "MembersDown", "PruningHeldBack"], || {});
}

#[test]
#[ignore = "needs prometheus on PATH"]
fn a_hung_engine_fires_alerts() {
    let fleet = TestFleet::up(3, 1);
    // A scrape now waits three seconds for the engine.
    let rules = RULES.replace("for: 5m", "for: 1s").replace("for: 30s", "for: 1s");
    let prometheus = Prometheus::watch(&fleet, &rules, "5s");
    let _hung = Hung::engine(&fleet.n(2));
    prometheus.await_alerts(&["Stalled n2", "NotReady n2"], || {});
}

#[test]
#[ignore = "needs prometheus on PATH"]
fn a_node_that_is_behind_fires_an_alert_with_the_cause() {
    let fleet = TestFleet::up(2, 2);
    let prometheus = Prometheus::hurried(&fleet);
    super::troubles::set_wan(&fleet, super::troubles::THIN_MBIT);
    super::troubles::write_much(&fleet.n(0));
    let alert = "ALERTS{alertname='MeshrowBehind', instance='n1', cause='large_transaction'}";
    eventually("it fires", || !prometheus.query(alert).is_empty());
}

#[test]
#[ignore = "needs prometheus on PATH"]
fn a_partition_and_the_writes_that_it_strands_fire_alerts() {
    let fleet = crate::stranded::with_n2_cut_off();
    let prometheus = Prometheus::hurried(&fleet);
    fleet.n(2).write("DELETE FROM items WHERE id = 1").ok();
    let unheard = fleet.n(0).write("DELETE FROM items WHERE id = 2").token();
    let fail = || drop(fleet.n(2).query(&format!("after={unheard}&timeout=0.01"), "SELECT 1"));
    prometheus.await_alerts(&["CutOff n2", "Stale n2", "RequestsFail n2", "Warning"], fail);
    crate::stranded::strand(&fleet, 1);
    prometheus.await_alerts(&["StrandedWrites n2"], || {});
}

#[test]
#[ignore = "needs prometheus on PATH"]
fn a_wrong_row_and_slow_links_fire_alerts_and_every_panel_of_the_dashboard_has_data() {
    let fleet = TestFleet::up(3, 3);
    let prometheus = Prometheus::hurried(&fleet);
    fleet.n(0).write("INSERT INTO items VALUES (1, 'right')").ok();
    fleet.converge();
    fleet.tamper("n2", "UPDATE items SET value = 'wrong'");
    prometheus.await_alerts(&["ContentsDiverged n2"], || {});

    fleet
        .set_links(meshrow_fleet::LinkSettings { delay_scale: Some(25.), ..Default::default() })
        .unwrap();
    let work = || {
        ["REPLACE INTO items VALUES (2, 0)", "nonsense"]
            .into_iter()
            .for_each(|sql| _ = fleet.n(0).write(sql))
    };
    prometheus.await_alerts(&["LagHigh n1"], work);
    let dashboard =
        DASHBOARD.replace("$job", "edge").replace("$node", ".*").replace("$__rate_interval", "1m");
    let dashboard: Value = dashboard.parse().unwrap();
    for panel in dashboard["panels"].as_array().unwrap() {
        for target in panel["targets"].as_array().unwrap() {
            assert!(!prometheus.query(target["expr"].as_str().unwrap()).is_empty(), "{target}");
        }
    }
}

/// A busy machine is no healthy fleet by shortened rules, so this uses them as they are.
#[test]
#[ignore = "needs prometheus on PATH, and takes eight minutes"]
fn measure_alerts_on_a_healthy_fleet_under_load_with_a_join_and_a_replaced_disk() {
    let (fleet, stop) = (TestFleet::up(4, 3), AtomicBool::new(false));
    let (prometheus, began) = (Prometheus::watch(&fleet, RULES, "5s"), Instant::now());
    std::thread::scope(|scope| {
        let _stopper = StopOnDrop(&stop);
        scope.spawn(|| {
            let (node, sql) = (
                fleet.n(0),
                format!("{} REPLACE INTO items SELECT random() % 100000, i FROM n", numbers(60)),
            );
            while !stop.load(Relaxed) {
                node.write(&sql).ok();
                std::thread::sleep(Duration::from_millis(5));
            }
        });
        std::thread::sleep(Duration::from_mins(1));
        fleet.add(1, None).and_then(|_| fleet.wipe("n3")).unwrap();
        std::thread::sleep(Duration::from_mins(7));
    });
    let rows = fleet.n(0).status()["counters"]["rows_applied"].as_f64().unwrap();
    println!("{:.0} rows/s", rows / began.elapsed().as_secs_f64());
    assert_eq!(prometheus.fired(), BTreeSet::new());
}
