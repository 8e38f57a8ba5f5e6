//! No descendant of a command outlives its lock.

use std::fs::File;
use std::io::Write;
use std::os::fd::OwnedFd;

use rustix::process::{Pid, Signal, kill_process};
use rustix::pty::{OpenptFlags, ioctl_tiocgptpeer, openpt, unlockpt};
use serde_json::json;

use super::{Desk, Running};
use crate::harness::{BINARY, TestFleet, eventually};

/// Starts a worker in the command's group, one in another group, and an orphan in another session. Each
/// takes a while to stop. They all share a lock on the file `held`, which the kernel frees with the last.
const FAMILY: &str = r#"exec 9> held; flock 9; echo $PPID > guard
    work='trap "trap \"\" TERM INT QUIT HUP USR1 USR2; sleep 1; exit" TERM INT QUIT HUP USR1 USR2; echo >> ready
        for i in $(seq 1200); do sleep 0.1; done'
    env --default-signal sh -c "$work" &
    env --default-signal timeout 120 sh -c "$work" &
    (env --default-signal setsid sh -c "$work" &)
    wait"#;

fn node() -> TestFleet {
    let fleet = TestFleet::up(1, 1);
    Desk::at(&fleet.n(0)).run(&["lock", "first", "--wait=90", "--", "true"]).unwrap();
    fleet
}

/// Runs a script under a lock. A terminal, if it is wanted, is given as the side that its user types at.
fn hold(
    desk: &Desk,
    name: &str,
    ttl: &str,
    script: &str,
    has_terminal: bool,
) -> (Running, Option<File>) {
    let words = ["lock", name, "--ttl", ttl, "--wait=90", "--", "sh", "-c", script];
    if !has_terminal {
        return (desk.start(&words), None);
    }
    let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
    let keyboard = openpt(flags).unwrap();
    let line: OwnedFd =
        unlockpt(&keyboard).and_then(|()| ioctl_tiocgptpeer(&keyboard, flags)).unwrap();
    let holder = desk.command(&["setsid", "--ctty"], &words).stdin(line).spawn().unwrap();
    (Running(holder), Some(keyboard.into()))
}

fn hold_for_family(
    desk: &Desk,
    name: &str,
    ttl: &str,
    has_terminal: bool,
) -> (Running, Option<File>) {
    let holder = hold(desk, name, ttl, FAMILY, has_terminal);
    desk.await_words("ready", "\n\n\n");
    holder
}

/// Its command fails if any of the last holder's family is left.
fn next_holder(desk: &Desk, name: &str) -> Running {
    desk.start(&["lock", name, "--wait=80", "--", "flock", "--nonblock", "held", "true"])
}

#[test]
fn no_descendant_outlives_its_lock_under_any_signal_with_a_terminal_or_without() {
    let fleet = node();
    let (stopping, passed) =
        ([Signal::TERM, Signal::INT, Signal::QUIT], [Signal::HUP, Signal::USR1, Signal::USR2]);
    let signals = [stopping, passed, [Signal::KILL, Signal::STOP, Signal::ALARM]].concat();
    std::thread::scope(|scope| {
        for (signal, has_terminal) in signals.iter().flat_map(|it| [(*it, false), (*it, true)]) {
            let desk = Desk::at(&fleet.n(0));
            scope.spawn(move || {
                let name = format!("{signal:?}, with a terminal: {has_terminal}");
                let (holder, _keyboard) = hold_for_family(&desk, &name, "12", has_terminal);
                let mut next = next_holder(&desk, &name);
                holder.signal(signal);
                assert_eq!(next.status(), 0, "{name}");
            });
        }
    });
}

#[test]
fn no_descendant_outlives_a_lock_that_is_lost_or_whose_guard_is_killed_or_stopped() {
    let fleet = node();
    let lose = || fleet.n(0).write("UPDATE meshrow_locks SET holder = NULL").ok();
    for signal in [None, Some(Signal::KILL), Some(Signal::STOP)] {
        let desk = Desk::at(&fleet.n(0));
        let (mut holder, _) = hold_for_family(&desk, "job", "12", false);
        let guard = Pid::from_raw(desk.read("guard").trim().parse().unwrap()).unwrap();
        signal.into_iter().for_each(|it| kill_process(guard, it).unwrap());
        if signal != Some(Signal::KILL) {
            lose();
        }
        assert_eq!(holder.status(), if signal == Some(Signal::KILL) { 1 } else { 75 });
        assert!(!desk.is_locked("held"), "{signal:?}");
    }
}

#[test]
fn a_lock_is_held_until_what_its_command_has_left_behind_ends() {
    let fleet = node();
    let desk = Desk::at(&fleet.n(0));
    let script = "exec 9> held; flock 9; setsid timeout 120 sh -c 'until [ -e end ]; do sleep 0.1; done' & exit 3";
    let (mut holder, _) = hold(&desk, "job", "60", script, false);
    desk.await_words("log", "waiting for what it started");
    let mut next = next_holder(&desk, "job");
    desk.put("end", "");
    assert_eq!((holder.status(), next.status()), (3, 0));
}

#[test]
fn a_command_that_reads_the_terminal_ends_with_an_answer_ctrl_c_or_a_hangup() {
    let fleet = node();
    for (typed, status) in [("7\n", 7), ("\x03", 128 + 2), ("", 0)] {
        let desk = Desk::at(&fleet.n(0));
        let (mut holder, keyboard) =
            hold(&desk, "job", "60", "echo > ready; read it; exit $it", true);
        desk.await_words("ready", "\n");
        let keyboard = keyboard.filter(|_| !typed.is_empty());
        keyboard.iter().for_each(|mut it| it.write_all(typed.as_bytes()).unwrap());
        let found = holder.status();
        assert!(found == status || typed.is_empty(), "{typed:?} gives {found}");
        assert_eq!(
            fleet
                .n(0)
                .query("level=linearizable", "SELECT count(holder) FROM meshrow_locks")
                .rows(),
            json!([[0]])
        );
    }
}

#[test]
fn a_signal_that_was_ignored_at_the_start_stays_ignored() {
    let fleet = node();
    let desk = Desk::at(&fleet.n(0));
    let script =
        "trap 'exit 5' TERM; kill -HUP $$; echo > ready; for i in $(seq 1200); do sleep 0.1; done";
    let mut holder = Running(
        desk.command(&["nohup"], &["lock", "job", "--ttl=60", "--", "sh", "-c", script])
            .spawn()
            .unwrap(),
    );
    eventually("it runs", || desk.path("ready").exists() || holder.0.try_wait().unwrap().is_some());
    assert!(desk.path("ready").exists());
    [Signal::HUP, Signal::TERM].into_iter().for_each(|it| holder.signal(it));
    assert_eq!(holder.status(), 5);
}

/// Each holder's row is new and has the same count, as when free locks' rows are deleted in between.
#[test]
fn a_waiter_does_not_take_a_series_of_holders_for_one_that_has_vanished() {
    let fleet = node();
    let (node, desk) = (fleet.n(0), Desk::at(&fleet.n(0)));
    node.write("INSERT INTO meshrow_locks VALUES ('job', 'holder', 1, 4, 0)").ok();
    let mut waiter = desk.start(&["lock", "job", "--wait=6", "--", "true"]);
    eventually("the waiter ends", || {
        node.write(
            "UPDATE meshrow_locks SET holder = hex(randomblob(8)) WHERE name = 'job' AND fence = 1",
        )
        .ok();
        waiter.0.try_wait().unwrap().is_some()
    });
    assert_eq!(waiter.status(), 75);
}

#[test]
fn a_wait_ends_before_a_slow_holder_renews_and_still_frees_an_overdue_ones_lock() {
    let fleet = node();
    let desk = Desk::at(&fleet.n(0));
    let _holder = hold(&desk, "job", "3600", "echo > ready; exec sleep 200", false);
    desk.await_words("ready", "\n");
    assert_eq!(desk.start(&["lock", "job", "--wait=1", "--", "true"]).status(), 75);
    fleet.n(0).write("INSERT INTO meshrow_locks VALUES ('old', 'vanished', 1, 3, 0)").ok();
    desk.run(&["lock", "old", "--wait=1", "--", "true"]).unwrap();
}

#[test]
fn a_waiter_outlasts_a_restart_of_its_node() {
    let fleet = node();
    let desk = Desk::at(&fleet.n(0));
    fleet.kill("n0").unwrap();
    let mut waiter = desk.start(&["lock", "job", "--wait=80", "--", "true"]);
    desk.await_words("log", "cannot reach");
    fleet.start("n0").unwrap();
    assert_eq!(waiter.status(), 0);
}

/// As `kill -9 $(pidof meshrow)` does. Both are stopped first, so that neither sees the other end.
#[test]
fn no_descendant_outlives_a_kill_of_every_process_of_this_program() {
    let fleet = node();
    let desk = Desk::at(&fleet.n(0));
    let (holder, _) = hold_for_family(&desk, "job", "3600", false);
    let guard = Pid::from_raw(desk.read("guard").trim().parse().unwrap()).unwrap();
    for signal in [Signal::STOP, Signal::KILL] {
        holder.signal(signal);
        kill_process(guard, signal).unwrap();
    }
    eventually("the whole family is gone", || !desk.is_locked("held"));
}

#[test]
fn a_commands_end_is_noticed_though_sigchld_was_blocked_at_the_start() {
    let fleet = node();
    let desk = Desk::at(&fleet.n(0));
    let words = ["lock", "job", "--ttl=3600", "--", "sh", "-c", "exit 3"];
    let holder = desk.command(&["env", "--block-signal=CHLD"], &words).spawn().unwrap();
    assert_eq!(Running(holder).status(), 3);
}

#[test]
fn a_signal_reaches_a_job_under_two_locks_only_through_the_inner_one() {
    assert_signal_goes_through(&node(), "lock inner --ttl=3600");
}

#[test]
fn a_signal_reaches_a_service_under_a_lock_only_through_its_lease_run() {
    let fleet = node();
    let ddl = "CREATE TABLE t (lease TEXT PRIMARY KEY REFERENCES meshrow_leases ON DELETE CASCADE)";
    fleet.n(0).migrate(ddl).ok();
    assert_signal_goes_through(&fleet, "lease run --ttl=60");
}

/// The inner subcommand is stopped, so a signal that reaches the job meanwhile has gone round it.
fn assert_signal_goes_through(fleet: &TestFleet, subcommand: &str) {
    let desk = Desk::at(&fleet.n(0));
    desk.put(
        "job",
        "trap 'echo >> signals' USR1; echo > ready
        for i in $(seq 1200); do [ -e end ] && break; sleep 0.1; done; echo > done",
    );
    let script = format!(
        "trap 'echo > passed' USR1; {BINARY} {subcommand} -- sh job & echo $! > inner; wait; wait"
    );
    let (mut holder, _) = hold(&desk, "outer", "3600", &script, false);
    ["ready", "inner"].into_iter().for_each(|name| desk.await_words(name, "\n"));
    let inner = Pid::from_raw(desk.read("inner").trim().parse().unwrap()).unwrap();
    kill_process(inner, Signal::STOP).unwrap();
    holder.signal(Signal::USR1);
    desk.await_words("passed", "\n");
    desk.put("end", "");
    desk.await_words("done", "\n");
    let signals = desk.read("signals");
    kill_process(inner, Signal::CONT).unwrap();
    holder.status();
    assert_eq!(signals, "");
}

#[test]
fn a_job_that_signals_its_own_group_gives_its_own_status() {
    let fleet = node();
    let desk = Desk::at(&fleet.n(0));
    for (script, status) in [("kill -s KILL 0", 137), ("trap '' ALRM; kill -s ALRM 0; exit 7", 7)] {
        assert_eq!(hold(&desk, "job", "3600", script, false).0.status(), status, "{script}");
    }
}

/// Like `timeout`, this wrapper catches the signal and leads a group.
#[test]
fn a_job_gets_a_signal_that_its_wrapper_keeps_to_itself() {
    let fleet = node();
    let desk = Desk::at(&fleet.n(0));
    desk.put("job", "trap 'echo >> signals' HUP; all=$(seq 1200); echo > ready; for i in $all; do sleep 0.1; done");
    let (holder, _) =
        hold(&desk, "job", "3600", "exec setsid sh -c 'trap : HUP; sh job; :'", false);
    desk.await_words("ready", "\n");
    holder.signal(Signal::HUP);
    desk.await_words("signals", "\n");
}

/// The wrapper is stopped at first, so that the two signals cannot merge into one.
#[test]
fn known_issue_a_job_gets_a_signal_again_from_a_wrapper_that_passes_it_on() {
    let fleet = node();
    let desk = Desk::at(&fleet.n(0));
    desk.put("job", "trap 'echo >> signals' HUP; all=$(seq 1200); echo $PPID > ready; for i in $all; do sleep 0.1; done");
    let (holder, _) = hold(&desk, "job", "3600", "exec timeout 200 sh job", false);
    desk.await_words("ready", "\n");
    let wrapper = Pid::from_raw(desk.read("ready").trim().parse().unwrap()).unwrap();
    kill_process(wrapper, Signal::STOP).unwrap();
    let stat = format!("/proc/{wrapper}/stat");
    eventually("it is stopped", || std::fs::read_to_string(&stat).unwrap().contains(") T "));
    holder.signal(Signal::HUP);
    desk.await_words("signals", "\n");
    kill_process(wrapper, Signal::CONT).unwrap();
    desk.await_words("signals", "\n\n");
}

#[test]
fn known_issue_a_job_runs_on_if_the_shell_above_its_guard_is_killed_too() {
    let fleet = node();
    let desk = Desk::at(&fleet.n(0));
    let script = "exec 9> held; flock 9; echo $PPID > guard; cut -d' ' -f4 /proc/$PPID/stat > shell
        sleep 600 & echo $! > job; echo >> ready; wait";
    let (holder, _) = hold(&desk, "job", "12", script, false);
    desk.await_words("ready", "\n");
    let pid = |name| Pid::from_raw(desk.read(name).trim().parse().unwrap()).unwrap();
    for signal in [Signal::STOP, Signal::KILL] {
        kill_process(pid("shell"), signal).unwrap();
        holder.signal(signal);
        // The kernel hangs up on a stopped group that has lost its parent.
        let _ = kill_process(pid("guard"), signal);
    }
    let status = next_holder(&desk, "job").status();
    kill_process(pid("job"), Signal::KILL).unwrap();
    assert_eq!(status, 1);
}
