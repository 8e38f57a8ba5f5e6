//! The heap that the process uses, and how far clients' work may raise it.

use std::sync::atomic::{AtomicIsize, AtomicUsize, Ordering::Relaxed};

use meshrow_model::{ApiError, Code};
use meshrow_schema::lexer::{Token, tokens};
use rusqlite::Row;

/// Blocks under this size are counted by sampling. The sum for 256 MiB of them is good to about 2%.
const SAMPLE_BYTES: usize = 128 << 10;
/// Work of up to this size is small, and goes on while larger work is refused.
const SMALL_BYTES: usize = 64 << 10;
const MEDIUM_BYTES: usize = 4 << 20;

static USED: AtomicIsize = AtomicIsize::new(0);
static BUDGET: AtomicUsize = AtomicUsize::new(usize::MAX);

/// Sets the most memory that the process should take. Until then there is no limit.
pub fn set_memory(bytes: usize) {
    BUDGET.store(bytes, Relaxed);
}

pub fn memory() -> usize {
    BUDGET.load(Relaxed)
}

/// About how many bytes are allocated or reserved.
pub fn used() -> usize {
    USED.load(Relaxed).max(0).cast_unsigned()
}

/// What a block counts for. A small one counts as 128 KiB or as nothing, with odds that make the
/// sum right, so most allocations touch no shared counter. Its address decides, so that freeing it
/// takes back just what allocating it added.
#[inline]
pub(crate) fn weight(address: usize, bytes: usize) -> isize {
    let draw = (address as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - SAMPLE_BYTES.ilog2());
    if draw < bytes as u64 && address != 0 { bytes.max(SAMPLE_BYTES).cast_signed() } else { 0 }
}

#[inline]
pub(crate) fn count(change: isize) {
    if change != 0 {
        USED.fetch_add(change, Relaxed);
    }
}

/// The heap up to which work of this size is taken. Stacks, sockets and memory that was freed a
/// moment ago are not counted, and need the rest of the budget.
fn ceiling(size: usize) -> usize {
    let percent = match size {
        ..=SMALL_BYTES => 65,
        size if size <= MEDIUM_BYTES => 50,
        _ => 40,
    };
    memory() / 100 * percent
}

/// Whether work that takes `size` bytes in all may have `more` that are not counted yet.
pub(super) fn fits(size: usize, more: usize) -> bool {
    used().saturating_add(more) <= ceiling(size)
}

/// The error for work of `size` bytes that does not fit. If it takes most of what large work may
/// have, another try would not help.
pub(super) fn shortage(size: usize) -> ApiError {
    let budget = memory() >> 20;
    if size > ceiling(size) / 2 {
        let message =
            format!("this needs more memory than the node's budget of {budget} MiB allows");
        return ApiError::new(Code::TooLarge, message);
    }
    ApiError::new(Code::Overloaded, format!("the node is near its memory budget of {budget} MiB"))
}

/// Fails unless there is room for a client's work to take `bytes` more.
pub fn check(bytes: usize) -> Result<(), ApiError> {
    check_rest(bytes, 0)
}

/// The same, for work that will take `size` bytes in all, and has `taken` of them already.
pub fn check_rest(size: usize, taken: usize) -> Result<(), ApiError> {
    if fits(size, size.saturating_sub(taken)) { Ok(()) } else { Err(shortage(size)) }
}

/// Fails unless there is room for something that lasts as long as its client likes, such as a
/// subscription. These are refused early, so that they cannot crowd out small requests.
pub fn check_to_keep() -> Result<(), ApiError> {
    if fits(MEDIUM_BYTES, 0) { Ok(()) } else { Err(shortage(0)) }
}

/// Whether the heap has gone on growing after all work was refused.
pub fn is_exhausted() -> bool {
    used() > memory() / 100 * 70
}

/// Memory that is about to be allocated. It counts as used until this is dropped.
#[derive(Debug, Default)]
#[must_use]
pub struct Reservation(isize);

/// Like [`check`], and keeps others from being promised the same room.
pub fn reserve(bytes: usize) -> Result<Reservation, ApiError> {
    if bytes <= SMALL_BYTES {
        return check(bytes).map(|()| Reservation(0));
    }
    check(bytes)?;
    let reservation = Reservation(bytes.cast_signed());
    count(reservation.0);
    super::tidy::before_large_work();
    if fits(bytes, 0) { Ok(reservation) } else { Err(shortage(bytes)) }
}

/// Room to put `bytes` of values in a reply, where a blob's JSON takes up to four times its size,
/// and text's up to six. A small row is never refused.
pub fn reserve_to_encode(bytes: usize) -> Result<Reservation, ApiError> {
    if bytes <= SMALL_BYTES { Ok(Reservation(0)) } else { reserve(6 * bytes) }
}

/// The memory that the node's own looks at `sql` take, which list its tokens.
pub fn token_bytes(sql: &str) -> usize {
    if sql.len() <= SMALL_BYTES { 0 } else { 2 * size_of::<Token>() * tokens(sql).count() }
}

/// Like [`reserve_to_encode`], for `copies` of a row. Call it [`unconfined`](super::unconfined), since rusqlite
/// panics if SQLite is denied the memory to hand over a cell.
pub fn reserve_for_row(row: &Row<'_>, copies: usize) -> Result<Reservation, ApiError> {
    let (mut room, mut bytes) = (Reservation::default(), 0);
    for at in 0..row.as_ref().column_count() {
        if let Ok(cell) = row.get_ref_unwrap(at).as_bytes() {
            bytes += cell.len();
            drop(room);
            room = reserve_to_encode(copies * bytes)?;
        }
    }
    Ok(room)
}

impl Drop for Reservation {
    fn drop(&mut self) {
        count(-self.0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sampled_weights_add_up_to_the_blocks_sizes() {
        for bytes in [24, 100, 2048, 4096, 10_000, 100_000] {
            let blocks: Vec<Vec<u8>> =
                (0..(64 << 20) / bytes).map(|_| Vec::with_capacity(bytes)).collect();
            let sum: isize = blocks.iter().map(|block| weight(block.as_ptr().addr(), bytes)).sum();
            assert!((48 << 20..80 << 20).contains(&sum), "blocks of {bytes} weigh {sum}");
        }
    }
}
