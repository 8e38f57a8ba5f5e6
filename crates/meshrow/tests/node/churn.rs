//! A fleet under load replaces its members again and again, and then grows by a third at once.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde_json::Value;

use crate::harness::{Http, StopOnDrop, TestFleet, eventually};
use crate::leaving::{assert_success, member_command};

const WRITERS: usize = 8;
const PAUSE: Duration = Duration::from_millis(40);

/// What clients were told. Each row is inserted strictly, and every other one is then deleted so.
#[derive(Default)]
struct Told {
    next_key: AtomicU64,
    inserted: Mutex<BTreeSet<u64>>,
    deleted: Mutex<BTreeSet<u64>>,
}

impl Told {
    fn write_to(&self, node: &Http) {
        let key = self.next_key.fetch_add(1, Relaxed);
        let is_confirmed =
            |sql: String| node.write_with("strict=true&timeout=5", &sql).status == 200;
        if !is_confirmed(format!("INSERT INTO items VALUES ({key}, 0)")) {
            return;
        }
        if key.is_multiple_of(2) {
            self.inserted.lock().insert(key);
        } else if is_confirmed(format!("DELETE FROM items WHERE id = {key}")) {
            self.deleted.lock().insert(key);
        }
    }
}

struct Churn<'a> {
    fleet: &'a TestFleet,
    /// The names of the nodes that clients write to, with their interfaces.
    serving: &'a Mutex<Vec<(String, Http)>>,
    rng: fastrand::Rng,
}

impl Churn<'_> {
    fn any_node(&mut self) -> Http {
        self.rng.choice(&*self.serving.lock()).unwrap().1.clone()
    }

    /// A crash may take three voters of seven, and two of a strict write's three neighbouring holders.
    fn pick(&mut self, count: usize, is_crash: bool) -> Vec<Value> {
        let mut members = self.any_node().members();
        self.rng.shuffle(&mut members);
        let mut picked = Vec::<Value>::new();
        for member in members {
            let alike = |field: &str| picked.iter().filter(|it| it[field] == member[field]).count();
            let is_too_many =
                alike("region") >= 2 || member["voter"] == true && alike("voter") >= 3;
            if picked.len() < count && !(is_crash && is_too_many) {
                picked.push(member);
            }
        }
        picked
    }

    fn replace(&mut self, count: usize, is_crash: bool, is_in_place: bool) {
        let picked = self.pick(count, is_crash);
        let field = |name| Vec::from_iter(picked.iter().map(|it| it[name].as_str().unwrap()));
        let (names, began) = (field("name"), Instant::now());
        if !is_crash {
            std::thread::scope(|scope| {
                for name in &names {
                    let node = Http::new(&self.fleet.node(name).unwrap().http);
                    scope.spawn(move || assert_success(&member_command(&node, &["leave"])));
                }
            });
        }
        self.fleet.kill(&names.join(",")).unwrap();
        self.serving.lock().retain(|it| !names.contains(&&*it.0));
        if is_crash {
            let args = [vec!["retire", "--disk-lost"], field("id")].concat();
            assert_success(&member_command(&self.any_node(), &args));
        }
        let (how, took) = (if is_crash { "crashed" } else { "left" }, began.elapsed());
        println!("{} {how}, and were retired in {took:.1?}", names.len());
        self.admit(|fleet| match is_in_place {
            true => fleet.wipe(&names.join(",")).unwrap(),
            false => fleet.add(names.len(), None).unwrap(),
        });
    }

    /// Also waits until a seal has passed all of that.
    fn admit(&mut self, start: impl FnOnce(&TestFleet) -> meshrow_fleet::Outcome) {
        let began = Instant::now();
        let started = start(self.fleet).nodes;
        for node in &started {
            Http::new(&node.http).await_health();
            self.serving.lock().push((node.name.clone(), Http::new(&node.http)));
        }
        let (took, node, size) = (began.elapsed(), self.any_node(), self.serving.lock().len());
        eventually("all are members, and seven vote", || {
            let members = node.members();
            members.len() == size && members.iter().filter(|it| it["voter"] == true).count() == 7
        });
        let now = node.members().iter().map(|it| it["last_report"].as_u64().unwrap()).max();
        eventually("pruning goes on", || node.status()["prune_point"].as_u64() >= now);
        println!("{} joined in {took:.1?}; sealed after {:.1?}", started.len(), began.elapsed());
    }
}

fn churn(nodes: usize, regions: usize, replaced: usize, rounds: usize) {
    let fleet = TestFleet::up(nodes, regions);
    let serving = fleet.nodes().unwrap().into_iter().map(|it| (it.name, Http::new(&it.http)));
    let (serving, told) = (Mutex::new(Vec::from_iter(serving)), Told::default());
    let mut churn = Churn { fleet: &fleet, serving: &serving, rng: fastrand::Rng::with_seed(1) };
    let is_over = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let _stop = StopOnDrop(&is_over);
        for _ in 0..WRITERS {
            scope.spawn(|| {
                while !is_over.load(Relaxed) {
                    let node = fastrand::choice(&*serving.lock()).unwrap().1.clone();
                    told.write_to(&node);
                    std::thread::sleep(PAUSE);
                }
            });
        }
        crate::members::await_voters(&fleet, 7);
        for round in 0..rounds {
            churn.replace(replaced, round % 2 == 1, round % 4 >= 2);
        }
        churn.admit(|fleet| fleet.add(nodes / 3, None).unwrap());
    });
    let node = churn.any_node();
    node.await_identical();
    let rows = node.rows("SELECT id FROM items");
    let keys =
        BTreeSet::from_iter(rows.as_array().unwrap().iter().map(|it| it[0].as_u64().unwrap()));
    let (inserted, deleted) = (told.inserted.into_inner(), told.deleted.into_inner());
    println!("{} strict inserts stay, and {} were deleted", inserted.len(), deleted.len());
    assert!(!inserted.is_empty() && !deleted.is_empty());
    assert_eq!(Vec::from_iter(inserted.difference(&keys)), [&0; 0], "strict writes are lost");
    assert_eq!(Vec::from_iter(deleted.intersection(&keys)), [&0; 0], "deleted rows are back");
    for (name, node) in serving.into_inner() {
        eventually("every marker goes", || node.status()["markers"] == 0);
        assert_eq!(node.status()["stranded"], 0, "{name}");
    }
}

#[test]
fn members_are_replaced_under_load_with_no_force_and_no_strict_write_lost() {
    churn(9, 3, 3, 2);
}

#[test]
#[ignore = "runs 133 nodes for several minutes"]
fn measure_a_hundred_nodes_that_replace_a_tenth_ten_times_over() {
    churn(100, 10, 10, 10);
}
