//! Gives a thread the small blocks that it freed last, which are still in the processor's cache.
//!
//! mimalloc goes through all the blocks of a page before it reuses one. A request's hundred
//! allocations would each miss the cache, and push something useful out of it.

use std::cell::Cell;
use std::ptr;

use libmimalloc_sys as mi;

/// Every block has this alignment, since its size is a multiple of it.
pub(super) const ALIGN: usize = 16;
const CLASSES: usize = 24;
const LARGEST: usize = Class(CLASSES - 1).bytes();
/// A thread keeps at most this many blocks of a class, and this many bytes of them.
const KEPT: (usize, usize) = (32, 8 << 10);

/// One of mimalloc's own block sizes: each multiple of 16 up to 128, and then four for each doubling.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Class(usize);

impl Class {
    /// The smallest that has room for `bytes`.
    #[inline]
    pub fn of(bytes: usize) -> Option<Self> {
        let last = bytes.wrapping_sub(1);
        match last {
            ..128 => Some(Self(last / 16)),
            128..LARGEST => {
                let shift = last.ilog2() as usize - 2;
                Some(Self(4 * shift - 16 + (last >> shift)))
            }
            _ => None,
        }
    }

    #[inline]
    pub const fn bytes(self) -> usize {
        if self.0 < 8 { 16 * (self.0 + 1) } else { (5 + self.0 % 4) << (self.0 / 4 + 3) }
    }
}

/// Free blocks, each of which begins with the address of the next.
struct Stack {
    top: Cell<*mut u8>,
    room: Cell<usize>,
}

/// Frees the thread's blocks when it ends.
struct Owner;

thread_local! {
    static STACKS: [Stack; CLASSES] =
        const { [const { Stack { top: Cell::new(ptr::null_mut()), room: Cell::new(0) } }; CLASSES] };
    static OWNER: Owner = const { Owner };
}

impl Drop for Owner {
    fn drop(&mut self) {
        release();
    }
}

impl Stack {
    #[inline]
    fn pop(&self) -> Option<*mut u8> {
        let block = Some(self.top.get()).filter(|block| !block.is_null())?;
        // SAFETY: `give` wrote the address there, and nobody has had the block since.
        self.top.set(unsafe { block.cast::<*mut u8>().read() });
        self.room.update(|room| room + 1);
        Some(block)
    }

    fn empty(&self) {
        while let Some(block) = self.pop() {
            // SAFETY: it came from mimalloc, and is free.
            unsafe { mi::mi_free(block.cast()) }
        }
        self.room.set(0);
    }
}

/// A block of at least the class's size, or null.
#[inline]
pub(super) fn take(class: Class) -> *mut u8 {
    // SAFETY: any size may be asked for.
    let fresh = || unsafe { mi::mi_malloc(class.bytes()).cast() };
    STACKS.with(|stacks| stacks[class.0].pop()).unwrap_or_else(fresh)
}

/// # Safety
/// The block is from mimalloc, is aligned to [`ALIGN`], has at least the class's size, and is not used again.
#[inline]
pub(super) unsafe fn give(class: Class, block: *mut u8) {
    STACKS.with(|stacks| {
        let stack = &stacks[class.0];
        // SAFETY: by the caller's promise.
        unsafe {
            if stack.room.get() == 0 && !make_room(stack, class) {
                return mi::mi_free(block.cast());
            }
            block.cast::<*mut u8>().write(stack.top.replace(block));
        }
        stack.room.update(|room| room - 1);
    });
}

/// There is none in a thread that is ending.
#[cold]
fn make_room(stack: &Stack, class: Class) -> bool {
    let is_owned = OWNER.try_with(|_| ()).is_ok();
    stack.empty();
    stack.room.set(if is_owned { KEPT.0.min(KEPT.1 / class.bytes()) } else { 0 });
    is_owned
}

/// Frees the blocks that this thread keeps.
pub(super) fn release() {
    STACKS.with(|stacks| stacks.iter().for_each(Stack::empty));
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::thread;

    use super::*;

    #[test]
    fn each_size_gets_the_smallest_class_that_fits_and_an_aligned_block_of_just_that_size() {
        assert!(Class::of(0).is_none() && Class::of(LARGEST + 1).is_none());
        for bytes in 1..=LARGEST {
            let class = Class::of(bytes).unwrap();
            assert!(bytes <= class.bytes() && (class.0 == 0 || bytes > Class(class.0 - 1).bytes()));
            let block = take(class);
            assert!(block.addr().is_multiple_of(ALIGN));
            // SAFETY: the block was just taken.
            unsafe {
                assert_eq!(mi::mi_usable_size(block.cast()), class.bytes());
                give(class, block);
                assert_eq!(take(class), block);
                give(class, block);
            }
        }
    }

    #[test]
    fn blocks_that_grow_shrink_and_change_threads_keep_their_contents() {
        let (send, receive) = mpsc::sync_channel::<Vec<u8>>(100);
        let churn = |seed, send: mpsc::SyncSender<_>| {
            let mut rng = fastrand::Rng::with_seed(seed);
            for _ in 0..2000 {
                let mut bytes = vec![0; rng.usize(..3000)];
                assert!(bytes.iter().all(|byte| *byte == 0));
                bytes.fill(rng.u8(..));
                bytes.resize(rng.usize(1..3000), bytes.first().copied().unwrap_or(1));
                bytes.shrink_to_fit();
                send.send(bytes).unwrap();
            }
        };
        for (seed, send) in (0..).zip(vec![send; 8]) {
            thread::spawn(move || churn(seed, send));
        }
        let is_whole = |bytes: &Vec<u8>| bytes.iter().all(|byte| *byte == bytes[0]);
        assert_eq!(receive.iter().filter(is_whole).count(), 16_000);
    }
}
