//! Carries news of commits from the writer to threads that follow the database, without ever making the writer wait.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::{Condvar, Mutex};

/// Effects that may wait for one follower. Past this it loses them, and hears only that anything may have changed.
const QUEUE_BYTES: usize = 32 << 20;
/// About what a waiting commit costs besides its effects.
const COMMIT_OVERHEAD: usize = 128;

/// What one commit changed.
#[derive(Clone, Debug, Default)]
pub struct Commit {
    /// Its transactions' encoded row effects.
    pub effects: Vec<Bytes>,
    pub schema: bool,
    /// Any row may have changed, as when a snapshot is installed.
    pub anything: bool,
}

impl Commit {
    pub fn of_anything() -> Self {
        Self { effects: Vec::new(), schema: true, anything: true }
    }
}

/// Clones share one feed.
#[derive(Clone, Default)]
pub struct Feed(Arc<(Mutex<State>, Condvar)>);

#[derive(Default)]
struct State {
    /// Odd from the beginning of a commit to its end.
    phase: u64,
    /// Counts requests for the followers' attention.
    calls: u64,
    queues: HashMap<u64, Queue>,
    followers: u64,
}

#[derive(Default)]
struct Queue {
    commits: Vec<Arc<Commit>>,
    bytes: usize,
}

impl Feed {
    /// Runs `change`, which makes something visible to readers, and tells followers what.
    /// `commit` is called only if there are any.
    pub(crate) fn around<T>(
        &self,
        change: impl FnOnce() -> crate::Result<T>,
        commit: impl FnOnce() -> Commit,
    ) -> crate::Result<T> {
        self.0.0.lock().phase |= 1;
        let result = change();
        // Nobody can say what a failed change left behind.
        self.end(|| if result.is_ok() { commit() } else { Commit::of_anything() });
        result
    }

    pub(crate) fn end(&self, commit: impl FnOnce() -> Commit) {
        let mut state = self.0.0.lock();
        state.phase = (state.phase | 1) + 1;
        if state.queues.is_empty() {
            return;
        }
        let commit = Arc::new(commit());
        let bytes = COMMIT_OVERHEAD + commit.effects.iter().map(Bytes::len).sum::<usize>();
        for queue in state.queues.values_mut() {
            queue.bytes += bytes;
            if queue.bytes > QUEUE_BYTES {
                *queue = Queue { commits: vec![Arc::new(Commit::of_anything())], bytes: 0 };
            } else {
                queue.commits.push(commit.clone());
            }
        }
        drop(state);
        self.0.1.notify_all();
    }

    /// Wakes every follower.
    pub fn call(&self) {
        self.0.0.lock().calls += 1;
        self.0.1.notify_all();
    }

    pub fn follow(&self) -> Follower {
        let mut state = self.0.0.lock();
        state.followers += 1;
        let id = state.followers;
        state.queues.insert(id, Queue::default());
        Follower { feed: self.clone(), id, calls: None }
    }
}

/// One thread's place in the feed.
pub struct Follower {
    feed: Feed,
    id: u64,
    calls: Option<u64>,
}

impl Follower {
    /// Waits for commits or a call, and says whether there was a call.
    pub fn wait(&mut self, longest: Duration) -> (Vec<Arc<Commit>>, bool) {
        let (state, wake) = &*self.feed.0;
        let mut state = state.lock();
        let quiet = |state: &mut State| {
            self.calls == Some(state.calls) && state.queues[&self.id].commits.is_empty()
        };
        wake.wait_while_for(&mut state, quiet, longest);
        (self.take(&mut state), self.calls.replace(state.calls) != Some(state.calls))
    }

    /// Lets commits gather for a while, unless there is a call.
    pub fn rest(&self, time: Duration) {
        let (state, wake) = &*self.feed.0;
        wake.wait_while_for(&mut state.lock(), |state| self.calls == Some(state.calls), time);
    }

    /// Calls `snapshot` until it falls between two commits. That snapshot then holds exactly the
    /// commits given so far and those that this returns.
    pub fn between_commits<E>(
        &self,
        mut snapshot: impl FnMut() -> Result<(), E>,
    ) -> Result<Vec<Arc<Commit>>, E> {
        let (state, wake) = &*self.feed.0;
        loop {
            let phase = {
                let mut state = state.lock();
                wake.wait_while(&mut state, |state| state.phase % 2 == 1);
                state.phase
            };
            snapshot()?;
            let mut state = state.lock();
            if state.phase == phase {
                return Ok(self.take(&mut state));
            }
        }
    }

    fn take(&self, state: &mut State) -> Vec<Arc<Commit>> {
        state.queues.get_mut(&self.id).map(std::mem::take).unwrap_or_default().commits
    }
}

impl Drop for Follower {
    fn drop(&mut self) {
        self.feed.0.0.lock().queues.remove(&self.id);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn commit(feed: &Feed, bytes: usize) {
        let commit = || Commit { effects: vec![vec![0; bytes].into()], ..Commit::default() };
        feed.around(|| Ok(()), commit).unwrap();
    }

    #[test]
    fn a_snapshot_that_a_commit_overlaps_is_taken_again_and_comes_with_that_commit() {
        let feed = Feed::default();
        let (follower, mut snapshots) = (feed.follow(), 0);
        let commits = follower.between_commits(|| {
            snapshots += 1;
            if snapshots == 1 {
                commit(&feed, 1);
            }
            Ok::<_, ()>(())
        });
        assert_eq!((commits.unwrap().len(), snapshots), (1, 2));
    }

    #[test]
    fn a_follower_that_falls_far_behind_hears_that_anything_may_have_changed() {
        let feed = Feed::default();
        let mut follower = feed.follow();
        [QUEUE_BYTES / 2, QUEUE_BYTES / 2, 1].into_iter().for_each(|bytes| commit(&feed, bytes));
        let (commits, _) = follower.wait(Duration::ZERO);
        assert_eq!(commits.iter().map(|commit| commit.anything).collect::<Vec<_>>(), [true, false]);
    }
}
