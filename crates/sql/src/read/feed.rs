//! Carries news of commits from the writer to threads that follow the database, without ever making the writer wait.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use meshrow_core::rows::{EffectReader, TableId};
use parking_lot::{Condvar, Mutex};

/// Effects that may wait for one follower. Past this it loses them, and hears only that anything may have changed.
const QUEUE_BYTES: usize = 32 << 20;
/// About what a waiting commit costs besides its effects.
const COMMIT_OVERHEAD: usize = 128;

/// Once this much waits for a follower it is woken, whichever tables those commits changed.
const UNREAD_BYTES: usize = 256 << 10;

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

    pub(crate) fn tables(&self) -> BTreeSet<TableId> {
        let mut tables = BTreeSet::new();
        for mut reader in self.effects.iter().map(|effects| EffectReader::new(effects)) {
            while let Ok(Some(effect)) = reader.read() {
                tables.insert(effect.table);
            }
        }
        tables
    }
}

/// Clones share one feed. Its condition variable is signalled at the end of each commit.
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
    /// While the follower waits for commits, the tables whose changes wake it.
    awaited: Option<Vec<TableId>>,
    /// Any commit wakes it.
    is_eager: bool,
    wake: Arc<Condvar>,
}

impl Feed {
    /// Runs `change`, which makes something visible to readers, and tells followers what.
    /// `commit` is called only if there are any.
    pub fn around<T>(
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

    pub fn end(&self, commit: impl FnOnce() -> Commit) {
        let mut state = self.0.0.lock();
        state.phase = (state.phase | 1) + 1;
        if state.queues.is_empty() {
            return;
        }
        let commit = Arc::new(commit());
        let bytes = COMMIT_OVERHEAD + commit.effects.iter().map(Bytes::len).sum::<usize>();
        let tables = std::cell::LazyCell::new(|| commit.tables());
        for queue in state.queues.values_mut() {
            queue.bytes += bytes;
            if queue.bytes > QUEUE_BYTES {
                (queue.commits, queue.bytes) = (vec![Arc::new(Commit::of_anything())], 0);
            } else {
                queue.commits.push(commit.clone());
            }
            let is_urgent = queue.is_eager
                || commit.schema
                || commit.anything
                || bytes.max(queue.bytes) > UNREAD_BYTES;
            let is_news = |awaited: &mut Vec<_>| {
                is_urgent || awaited.iter().any(|table| tables.contains(table))
            };
            if queue.awaited.take_if(is_news).is_some() {
                queue.wake.notify_one();
            }
        }
        drop(state);
        self.0.1.notify_all();
    }

    /// Wakes every follower.
    pub fn call(&self) {
        let mut state = self.0.0.lock();
        state.calls += 1;
        state.queues.values().for_each(|queue| _ = queue.wake.notify_one());
    }

    pub fn follow(&self) -> Follower {
        let mut state = self.0.0.lock();
        state.followers += 1;
        let id = state.followers;
        let wake = state.queues.entry(id).or_default().wake.clone();
        Follower { feed: self.clone(), id, calls: None, wake }
    }
}

/// One thread's place in the feed.
pub struct Follower {
    feed: Feed,
    id: u64,
    calls: Option<u64>,
    wake: Arc<Condvar>,
}

impl Follower {
    /// Waits for a call, or for a commit that may bear on these tables. Gives all the commits so
    /// far, and says whether there was a call.
    pub fn wait(&mut self, tables: Vec<TableId>, longest: Duration) -> (Vec<Arc<Commit>>, bool) {
        let mut state = self.feed.0.0.lock();
        let queue = self.queue(&mut state);
        queue.awaited = queue.commits.is_empty().then_some(tables);
        let quiet = |state: &mut State| {
            self.calls == Some(state.calls) && self.queue(state).awaited.is_some()
        };
        self.wake.wait_while_for(&mut state, quiet, longest);
        (self.take(&mut state), self.calls.replace(state.calls) != Some(state.calls))
    }

    /// Like [`wait`](Self::wait), for any commit at all.
    pub fn wait_for_any(&mut self, longest: Duration) -> Vec<Arc<Commit>> {
        self.queue(&mut self.feed.0.0.lock()).is_eager = true;
        self.wait(Vec::new(), longest).0
    }

    /// Another at the same place. It may hear of a commit twice, and out of order.
    pub(crate) fn twin(&self) -> Self {
        let twin = self.feed.follow();
        let mut state = self.feed.0.0.lock();
        let Queue { commits, bytes, .. } = self.queue(&mut state);
        let (commits, bytes) = (commits.clone(), *bytes);
        let queue = twin.queue(&mut state);
        queue.commits.extend(commits);
        queue.bytes += bytes;
        drop(state);
        twin
    }

    /// Lets commits gather for a while, unless there is a call.
    pub fn rest(&self, time: Duration) {
        let quiet = |state: &mut State| self.calls == Some(state.calls);
        self.wake.wait_while_for(&mut self.feed.0.0.lock(), quiet, time);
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
        let queue = self.queue(state);
        (queue.bytes, queue.awaited) = (0, None);
        std::mem::take(&mut queue.commits)
    }

    fn queue<'s>(&self, state: &'s mut State) -> &'s mut Queue {
        state.queues.get_mut(&self.id).expect("a follower has its queue until it is dropped")
    }
}

impl Drop for Follower {
    fn drop(&mut self) {
        self.feed.0.0.lock().queues.remove(&self.id);
    }
}

#[cfg(test)]
mod tests {
    use meshrow_core::rows::{self, Effect, Op, Value};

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
    fn only_a_commit_to_one_of_its_tables_wakes_a_follower_which_then_gets_them_all() {
        let feed = Feed::default();
        let mut follower = feed.follow();
        follower.wait(Vec::new(), Duration::ZERO);
        let is_asleep = || feed.0.0.lock().queues[&1].awaited.is_some();
        let delete_from = |table| {
            let effects =
                rows::encode([Effect::new(table, Op::Delete, vec![Value::Integer(1)], vec![])]);
            feed.end(|| Commit { effects: vec![effects.into()], ..Commit::default() });
        };
        let waiting = std::thread::spawn(move || follower.wait(vec![2], Duration::from_secs(600)));
        while !is_asleep() {
            std::thread::yield_now();
        }
        delete_from(1);
        assert!(is_asleep());
        delete_from(2);
        assert_eq!(waiting.join().unwrap().0.len(), 2);
    }

    #[test]
    fn a_follower_that_falls_far_behind_hears_that_anything_may_have_changed() {
        let feed = Feed::default();
        let mut follower = feed.follow();
        [QUEUE_BYTES / 2, QUEUE_BYTES / 2, 1].into_iter().for_each(|bytes| commit(&feed, bytes));
        let (commits, _) = follower.wait(Vec::new(), Duration::ZERO);
        assert_eq!(commits.iter().map(|commit| commit.anything).collect::<Vec<_>>(), [true, false]);
    }
}
