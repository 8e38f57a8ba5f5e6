//! Health, status, the page and the metrics tell the same truth about a node in trouble.

use std::fs;

use crate::harness::{Http, TestFleet, eventually};
use crate::monitoring::metric;

/// The id of the writer's thread.
pub fn writer_of(node: &Http) -> libc::pid_t {
    let threads = fs::read_dir(format!("/proc/{}/task", node.status()["pid"])).unwrap();
    let name = |thread: &fs::DirEntry| fs::read_to_string(thread.path().join("comm"));
    let writer = threads.flatten().find(|it| name(it).is_ok_and(|name| name == "writer\n"));
    writer.unwrap().file_name().to_str().unwrap().parse().unwrap()
}

/// One thread of a node, stopped as if in a system call that does not return.
pub struct Hung(libc::pid_t);

#[allow(unsafe_code)]
impl Hung {
    fn thread(id: libc::pid_t) -> Self {
        // SAFETY: this request takes no address.
        assert_eq!(unsafe { libc::ptrace(libc::PTRACE_SEIZE, id, 0_usize, 0_usize) }, 0);
        let hung = Self(id);
        hung.stop_by(libc::PTRACE_INTERRUPT);
        hung
    }

    fn stop_by(&self, request: libc::c_uint) {
        // SAFETY: neither request takes an address, and `waitpid` needs no place for the status.
        unsafe {
            assert_eq!(libc::ptrace(request, self.0, 0_usize, 0_usize), 0);
            assert_eq!(libc::waitpid(self.0, std::ptr::null_mut(), libc::__WALL), self.0);
        }
    }

    /// The engine has the process's first thread.
    pub fn engine(node: &Http) -> Self {
        Self::thread(node.status()["pid"].to_string().parse().unwrap())
    }

    /// Stops the writer as it syncs what `write` sends it.
    pub fn writer(node: &Http, write: impl FnOnce()) -> Self {
        let hung = Self::thread(writer_of(node));
        write();
        let call = || fs::read_to_string(format!("/proc/{0}/task/{0}/syscall", hung.0)).unwrap();
        while !call().starts_with(&format!("{} ", libc::SYS_fdatasync)) {
            hung.stop_by(libc::PTRACE_SYSCALL);
        }
        hung
    }
}

#[allow(unsafe_code)]
impl Drop for Hung {
    fn drop(&mut self) {
        // SAFETY: this request takes no address.
        unsafe { libc::ptrace(libc::PTRACE_DETACH, self.0, 0_usize, 0_usize) };
    }
}

/// Checks that every report gives this state, and a reason with these words.
pub fn assert_unhealthy(node: &Http, state: &str, words: &str) {
    node.get("/v1/health").refused(503, "not_ready", words);
    let status = node.status();
    assert_eq!(status["state"], state);
    assert!(status["reason"].to_string().contains(words), "{status}");
    assert_eq!(metric(node, "meshrow_ready"), 0.);
    let (page, badge) = (node.get("/").body, format!("badge bad\">{}<", state.replace('_', " ")));
    assert!(page.contains(&badge) && page.contains(words), "{page}");
}

#[test]
fn every_report_answers_and_agrees_while_the_engine_is_stalled() {
    let fleet = TestFleet::up(2, 1);
    let node = fleet.n(1);
    let hung = Hung::engine(&node);
    eventually("health fails", || node.get("/v1/health").status == 503);
    assert_unhealthy(&node, "stalled", "engine");
    let status = node.status();
    assert_eq!(status["peers"][0]["name"], "n0");
    assert!(status["warnings"].to_string().contains("its view of the fleet is"), "{status}");
    drop(hung);
    node.await_health();
    assert_eq!(metric(&node, "meshrow_ready"), 1.);
}

#[test]
fn a_node_whose_writer_hangs_is_stalled_and_its_peers_say_how_far_behind() {
    let fleet = TestFleet::up(3, 1);
    let (peer, node) = (fleet.n(0), fleet.n(2));
    let behind = || [0, 1].map(|at| peer.status()["peers"][at]["behind"].as_u64().unwrap());
    let write = || peer.write("INSERT OR REPLACE INTO items VALUES (1, random())").ok();
    let hung = Hung::writer(&node, || drop(write()));
    // Its last report may itself have said that it was a few behind.
    eventually("its report is overdue", || {
        write();
        behind()[1] > 20
    });
    (0..500).for_each(|_| drop(write()));
    eventually("only it is behind", || matches!(behind(), [..100, (500..)]));
    eventually("it knows that", || node.status()["backlog"].as_u64() >= Some(500));
    eventually("health fails", || node.get("/v1/health").status == 503);
    assert_unhealthy(&node, "stalled", "writer");
    drop(hung);
    node.await_health();
    eventually("it has caught up", || matches!(behind(), [..100, ..100]));
}

#[test]
fn a_node_that_is_cut_off_does_not_show_its_last_lag() {
    let fleet = TestFleet::up(3, 3);
    let node = fleet.n(0);
    fleet.n(1).write("INSERT INTO items VALUES (1, 1)").ok();
    let has_lag = || {
        let status = node.status();
        status["regions"].as_array().unwrap().iter().any(|region| region["lag_ms"].is_number())
    };
    eventually("it shows the lag", || has_lag() && node.get("/").body.contains("<dt>p99 lag, "));
    fleet.partition("n0").unwrap();
    eventually("it shows only a bound", || {
        !has_lag() && node.get("/").body.contains("<dt>lag</dt><dd>up to ")
    });
}

#[test]
fn a_replaced_disk_is_a_warning_and_no_divergence() {
    let fleet = TestFleet::up(3, 1);
    fleet.wipe("n2").unwrap();
    eventually("its peers warn of it", || metric(&fleet.n(0), "meshrow_warnings") > 0.);
    let rules = include_str!("../../../../deploy/alerts.yml");
    let rule = rules.lines().skip_while(|line| !line.contains("ContentsDiverged")).nth(1).unwrap();
    let used: Vec<_> =
        rule.split([' ', '(', '[']).filter(|it| it.starts_with("meshrow_")).collect();
    assert!(!used.is_empty());
    used.iter().for_each(|name| assert_eq!(metric(&fleet.n(0), name), 0., "{name}"));
}
