//! Connections that are kept for their next use, while there is room for them.
//!
//! Taking or returning one never waits, since the thread that is in the way may have lost its core.

use std::sync::{Arc, Weak};

use parking_lot::{Mutex, MutexGuard};

static POOLS: Mutex<Vec<Weak<dyn Shed>>> = Mutex::new(Vec::new());

trait Shed: Send + Sync {
    fn shed(&self, is_wanted: bool);
}

/// Drops what has not been taken since the last call, if memory `is_wanted`.
pub(super) fn shed_all(is_wanted: bool) {
    let pools: Vec<_> = POOLS.lock().iter().filter_map(Weak::upgrade).collect();
    pools.iter().for_each(|pool| pool.shed(is_wanted));
}

pub struct Idle<T>(Box<[Slot<T>]>);

#[repr(align(64))]
struct Slot<T>(Mutex<Option<Kept<T>>>);

struct Kept<T> {
    item: T,
    is_unused: bool,
}

fn this_core() -> usize {
    #[cfg(target_os = "linux")]
    return rustix::thread::sched_getcpu();
    #[cfg(not(target_os = "linux"))]
    0
}

impl<T: Send + 'static> Idle<T> {
    pub fn new(most: usize) -> Arc<Self> {
        let pool = Arc::new(Self((0..most).map(|_| Slot(Mutex::new(None))).collect()));
        let mut pools = POOLS.lock();
        pools.retain(|pool| pool.strong_count() > 0);
        pools.push(Arc::<Self>::downgrade(&pool));
        pool
    }

    /// Each core begins at its own, so it mostly gets what its cache still has.
    fn free_slots(&self) -> impl Iterator<Item = MutexGuard<'_, Option<Kept<T>>>> {
        let (before, from) = self.0.split_at(this_core() % self.0.len());
        from.iter().chain(before).filter_map(|slot| slot.0.try_lock())
    }

    pub fn take(&self) -> Option<T> {
        self.free_slots().find_map(|mut slot| slot.take()).map(|kept| kept.item)
    }

    pub fn keep(&self, item: T) {
        if let Some(mut slot) = self.free_slots().find(|slot| slot.is_none()) {
            *slot = Some(Kept { item, is_unused: false });
        }
    }

    pub fn clear(&self) {
        let _closed = Vec::from_iter(self.0.iter().map(|slot| slot.0.lock().take()));
    }
}

impl<T: Send> Shed for Idle<T> {
    fn shed(&self, is_wanted: bool) {
        let slots = self.0.iter().map(|slot| slot.0.lock()).filter(|slot| slot.is_some());
        let must_go =
            |kept: &mut Kept<T>| std::mem::replace(&mut kept.is_unused, true) && is_wanted;
        // One stays, for a client that comes now and then.
        let _closed = Vec::from_iter(slots.skip(1).filter_map(|mut slot| slot.take_if(must_go)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count(pool: &Idle<u8>) -> usize {
        pool.0.iter().filter(|slot| slot.0.lock().is_some()).count()
    }

    #[test]
    fn nobody_waits_for_a_thread_that_has_stopped_in_the_pool() {
        let pool = Idle::new(2);
        for slot in &pool.0 {
            let _stopped = slot.0.lock();
            pool.keep(7);
            assert_eq!([pool.take(), pool.take()], [Some(7), None]);
        }
    }

    #[test]
    fn all_but_one_go_once_they_have_lain_unused_and_memory_is_wanted() {
        let pool = Idle::new(3);
        (0..4).for_each(|item| pool.keep(item));
        let after = |is_wanted| (pool.shed(is_wanted), count(&pool)).1;
        assert_eq!([true, false, true].map(after), [3, 3, 1]);
    }
}
