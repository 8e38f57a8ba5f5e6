//! Records how short of CPU this machine leaves the recorder, and so the nodes that it started.

use std::{
    collections::HashMap,
    fs,
    path::PathBuf,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use tokio::time::sleep;

use super::Recorder;
use crate::history::{Crowding, Event};

pub async fn run(recorder: Arc<Recorder>) {
    let mut before = threads();
    while !recorder.stopping.load(Relaxed) {
        sleep(Duration::from_secs(1)).await;
        let (now, mut ran, mut waited) = (threads(), 0, 0);
        for (thread, times) in &now {
            let earlier = before.get(thread).copied().unwrap_or_default();
            ran += times.0.saturating_sub(earlier.0);
            waited += times.1.saturating_sub(earlier.1);
        }
        recorder.log.add(Event::Crowding(Crowding { at: recorder.log.now(), ran, waited }));
        before = now;
    }
}

/// The nanoseconds for which each of this process's threads has run, and has waited to.
fn threads() -> HashMap<PathBuf, (u64, u64)> {
    let times = |thread: PathBuf| {
        let text = fs::read_to_string(thread.join("schedstat")).ok()?;
        let mut numbers = text.split(' ').flat_map(str::parse);
        Some((thread, (numbers.next()?, numbers.next()?)))
    };
    let threads = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    threads.filter_map(|entry| times(entry.path())).collect()
}
