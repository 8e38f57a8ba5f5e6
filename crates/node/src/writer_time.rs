//! Says where a slow writer's time goes, by looking at its threads from outside.
//!
//! Linux tells for each thread which system call it is in, and for how long it has waited for a core.
//! So the writer measures nothing, and one that hangs is accounted for too.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use meshrow_api::Cause;

const LOOKS: u32 = 20;
const WRITER: &str = "writer";
/// The threads that the writer may be waiting for.
const HELPERS: [&str; 7] =
    ["lane", "large work", "slow write", "publisher", "checkpoint", "flush", "copy"];

/// If several helpers are busy, the earliest of these counts, since some checkpoint is often syncing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Doing {
    /// On a core, or waiting for one.
    Running,
    Reading,
    Syncing,
}

struct Thread {
    dir: PathBuf,
    is_writer: bool,
}

impl Thread {
    fn read(&self, file: &str) -> String {
        fs::read_to_string(self.dir.join(file)).unwrap_or_default()
    }

    /// Its nanoseconds on a core, and waiting for one.
    fn times(&self) -> [u64; 2] {
        let text = self.read("schedstat");
        let mut numbers = text.split(' ').map(|it| it.parse().unwrap_or(0));
        [numbers.next(), numbers.next()].map(Option::unwrap_or_default)
    }
}

/// `call` is a thread's `syscall` file. `None` if the thread waits for another, or for nothing.
#[cfg(target_os = "linux")]
fn doing(call: &str) -> Option<Doing> {
    use libc::*;
    // Outside any call, it waits for a page of a mapped file.
    let reads = [-1, SYS_pread64, SYS_preadv, SYS_preadv2, SYS_readahead];
    let syncs = [SYS_fdatasync, SYS_fsync, SYS_sync_file_range, SYS_msync];
    let writes = [SYS_pwrite64, SYS_pwritev, SYS_fallocate, SYS_ftruncate];
    let word = call.split_whitespace().next()?;
    match word.parse::<c_long>() {
        Err(_) => (word == "running").then_some(Doing::Running),
        Ok(number) if reads.contains(&number) => Some(Doing::Reading),
        Ok(number) => {
            (syncs.contains(&number) || writes.contains(&number)).then_some(Doing::Syncing)
        }
    }
}

#[cfg(not(target_os = "linux"))]
fn doing(_: &str) -> Option<Doing> {
    None
}

/// Looks for that long. `None` if the threads mostly did none of these things.
pub(crate) fn watch(time: Duration) -> Option<Cause> {
    let thread = |entry: fs::DirEntry| {
        let name = fs::read_to_string(entry.path().join("comm")).ok()?;
        let is_writer = name.trim_end() == WRITER;
        (is_writer || HELPERS.contains(&name.trim_end()))
            .then(|| Thread { dir: entry.path(), is_writer })
    };
    let threads =
        Vec::from_iter(fs::read_dir("/proc/self/task").ok()?.flatten().filter_map(thread));
    let before = Vec::from_iter(threads.iter().map(Thread::times));
    let busiest = |is_writer| {
        let some = threads.iter().filter(|it| it.is_writer == is_writer);
        some.filter_map(|it| doing(&it.read("syscall"))).min()
    };
    let looks = Vec::from_iter((0..LOOKS).map(|_| {
        std::thread::sleep(time / LOOKS);
        busiest(true).or_else(|| busiest(false))
    }));
    let spent = |at: usize| {
        let each = threads.iter().zip(&before);
        each.map(|(it, before)| it.times()[at].saturating_sub(before[at])).sum()
    };
    judge(&looks, [spent(0), spent(1)])
}

fn judge(looks: &[Option<Doing>], [on_core, for_core]: [u64; 2]) -> Option<Cause> {
    let count = |kind: &&Option<Doing>| looks.iter().filter(|it| it == kind).count();
    Some(match (*looks.iter().max_by_key(count)?)? {
        // A wait is counted only once it is over, so a thread that gets no core at all shows neither time.
        Doing::Running if for_core >= on_core => Cause::Core,
        Doing::Running => Cause::Cpu,
        Doing::Reading => Cause::ColdPages,
        Doing::Syncing => Cause::Sync,
    })
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn the_cause_is_what_the_writer_was_most_often_seen_to_do() {
        let cause = |mostly: &str, times| {
            let others = ["running".into(), format!("{} 0x9", libc::SYS_fsync), String::new()];
            let calls = others.iter().map(String::as_str).chain([mostly; 3]);
            judge(&Vec::from_iter(calls.map(doing)), times)
        };
        let call = |number| format!("{number} 0x9 0x0 0x7f3c\n");
        assert_eq!(cause("running\n", [900, 100]), Some(Cause::Cpu));
        assert_eq!(cause("running\n", [100, 900]), Some(Cause::Core));
        assert_eq!(cause(&call(libc::SYS_fdatasync), [1, 9]), Some(Cause::Sync));
        assert_eq!(cause(&call(libc::SYS_pread64), [9, 1]), Some(Cause::ColdPages));
        assert_eq!(cause("-1 0x7f3c 0x55d0\n", [9, 1]), Some(Cause::ColdPages));
        assert_eq!(cause(&call(libc::SYS_futex), [9, 1]), None);
    }
}
