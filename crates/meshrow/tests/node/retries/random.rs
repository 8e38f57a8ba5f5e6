//! Counts each key's effects while one node's disk is wiped, copied, rolled back and brought back.

use std::fs;
use std::path::PathBuf;

use meshrow_client::new_key;
use serde_json::json;

use super::key_ahead_by;
use crate::harness::{TestFleet, converges, eventually};
use crate::joining::{dir, mark_of, run, take_image};

const ROUNDS: usize = 10;

struct History {
    fleet: TestFleet,
    rng: fastrand::Rng,
    keys: Vec<String>,
    /// Disks that the node has had, and copies and images of them.
    shelf: Vec<PathBuf>,
    made: usize,
    ran: usize,
}

impl History {
    /// Each run leaves a row of its own.
    fn send(&self, key: &str) -> u16 {
        let sql = format!("INSERT INTO items VALUES (random(), '{key}')");
        self.fleet.n(4).write_keyed(key, "", &sql).status
    }

    fn send_new_keys(&mut self) {
        let bare = format!("bare-{}", self.keys.len());
        let skewed = key_ahead_by(self.rng.i64(-3000..3000));
        for key in [new_key(), bare, skewed] {
            self.ran += usize::from(self.send(&key) == 200);
            self.keys.push(key);
        }
    }

    fn send_all_again(&self) {
        self.keys.iter().for_each(|key| _ = self.send(key));
    }

    fn place(&mut self) -> PathBuf {
        self.made += 1;
        self.shelf.push(self.fleet.dir().join(format!("disk-{}", self.made)));
        self.shelf[self.shelf.len() - 1].clone()
    }

    fn round(&mut self) {
        let (home, mark) = (dir(&self.fleet, "n4"), mark_of(&self.fleet.n(4)));
        match self.rng.u8(..3) {
            0 => {
                let image = self.place();
                take_image(&self.fleet, "n4", &image);
            }
            1 => {
                let copy = self.place();
                self.fleet.pause("n4").unwrap();
                run("cp", "-aT", &home, &copy);
                self.fleet.resume("n4").unwrap();
            }
            _ => {}
        }
        // The writes reach every peer, only one that then stays away, or none.
        let reach = self.rng.u8(..3);
        let side = [None, Some("n3,n4"), Some("n4")][usize::from(reach)];
        side.into_iter().for_each(|it| _ = self.fleet.partition(it).unwrap());
        self.send_new_keys();
        self.fleet.kill(if reach == 1 { "n3,n4" } else { "n4" }).unwrap();
        self.fleet.heal().unwrap();

        let (fault, boots) = (self.rng.u8(..4), self.rng.bool());
        println!("reach {reach}, fault {fault}, boots {boots}");
        if boots {
            fs::remove_file(mark).unwrap();
        }
        let other = (fault > 1 && !self.shelf.is_empty())
            .then(|| self.shelf.swap_remove(self.rng.usize(..self.shelf.len())));
        if fault == 1 || other.is_some() {
            fs::rename(&home, self.place()).unwrap();
            other.into_iter().for_each(|it| fs::rename(it, &home).unwrap());
        }
        self.fleet.start("n4").unwrap();
        self.send_all_again();
        if reach == 1 {
            self.fleet.start("n3").unwrap();
        }
        eventually("it takes a fresh key", || self.send(&new_key()) == 200);
        self.send_all_again();
    }
}

#[test]
fn no_key_takes_effect_twice_whatever_becomes_of_its_nodes_disks() {
    for seed in meshrow_seeds::seeds(0..2) {
        let (fleet, rng) = (TestFleet::up(5, 1), fastrand::Rng::with_seed(seed));
        let mut history = History { fleet, rng, keys: vec![], shelf: vec![], made: 0, ran: 0 };
        (0..ROUNDS).for_each(|_| history.round());
        // Each disk may have writes that no other has.
        for disk in std::mem::take(&mut history.shelf) {
            let home = dir(&history.fleet, "n4");
            history.fleet.stop("n4").unwrap();
            fs::remove_dir_all(&home).and_then(|()| fs::rename(disk, &home)).unwrap();
            history.fleet.start("n4").unwrap();
            history.send_all_again();
        }
        let History { fleet, ran, .. } = history;
        assert!(ran >= ROUNDS, "only {ran} keys ran");
        converges("all agree", || fleet.all().iter().all(|it| it.count() == fleet.n(0).count()));
        let twice = "SELECT value FROM items GROUP BY value HAVING count(*) > 1";
        assert_eq!(fleet.n(0).rows(twice), json!([]), "these ran twice");
    }
}
