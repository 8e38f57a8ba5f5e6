//! The processes below this one, as `/proc` shows them.

use std::fs;

use rustix::process::{Pid, Signal, getpid, kill_process};

pub struct Process {
    pub id: Pid,
    pub group: Option<Pid>,
    /// It has ended, and nobody has collected its status yet.
    pub is_zombie: bool,
    pub is_guard: bool,
    parent: Option<Pid>,
}

impl Process {
    fn read(id: Pid) -> Option<Self> {
        let stat = fs::read(format!("/proc/{id}/stat")).ok()?;
        // The program's name comes first, in brackets, and may hold any bytes.
        let mut fields = str::from_utf8(stat.rsplit(|it| *it == b')').next()?).ok()?.split(' ');
        let is_zombie = fields.nth(1)? == "Z";
        let (parent, group) = (parse(fields.next()?), parse(fields.next()?));
        let is_guard = stat.starts_with(format!("{id} ({}) ", super::guard::NAME).as_bytes());
        Some(Self { id, group, is_zombie, is_guard, parent })
    }
}

fn parse(id: &str) -> Option<Pid> {
    Pid::from_raw(id.parse().ok().filter(|it| *it > 0)?)
}

/// Whether `/proc` numbers the processes as this one's system calls do.
pub fn are_visible() -> bool {
    fs::read_link("/proc/self").is_ok_and(|it| it.to_str().and_then(parse) == Some(getpid()))
}

/// All of them, each parent before its children. It leaves out `spared`, and all below those.
pub fn all_but(spared: &[Pid]) -> Vec<Process> {
    let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
    let ids = entries.filter_map(|it| parse(it.file_name().to_str()?));
    let mut others =
        Vec::from_iter(ids.filter(|it| !spared.contains(it)).filter_map(Process::read));
    let (mut found, mut parent, mut done) = (Vec::new(), Some(getpid()), 0);
    while parent.is_some() {
        found.extend(others.extract_if(.., |it| it.parent == parent));
        parent = found.get(done).map(|it: &Process| it.id);
        done += 1;
    }
    found
}

/// Kills them, and says whether any was still running. One may fork meanwhile, so repeat it.
///
/// A parent goes first, or a shell would see its job end, and run its next line.
pub fn kill_all_but(spared: &[Pid]) -> bool {
    let all = all_but(spared);
    for process in &all {
        let _ = kill_process(process.id, Signal::KILL);
    }
    all.iter().any(|it| !it.is_zombie)
}
