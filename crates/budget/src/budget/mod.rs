//! What clients may take of the process's memory, stack, time, disk and descriptors.
//!
//! Each check looks at what the whole process uses, and not at a tally for one kind of client, so
//! no mix of requests adds up to more. Only clients' work is ever refused: what lies above their
//! ceilings is left to storage and replication. `journal/budgets.md` has the reasons. What waits for
//! slow clients also has a share of its own, past which it moves to files.

mod descriptors;
mod disk;
mod effort;
mod heap;
mod idle;
mod overtime;
mod page_file;
mod statement;
mod temporary;
mod tidy;
mod unsent;
mod work;

pub use self::descriptors::{check_files, socket_ceiling};
pub use self::disk::Appetite;
pub use self::disk::{
    Claim, EXT4, ScratchFile, always_overwrites_in_place, check_growth, free_disk,
    overwrites_in_place,
};
pub use self::disk::{check_room, is_half_unclaimed};
pub(crate) use self::effort::{NOTED_BYTES, note_value};
pub use self::effort::{
    STEPS_ALONE, STEPS_SHARED, admit_call, allowance, bound_functions, bounded, too_long,
};
pub use self::heap::{
    Reservation, check, check_rest, check_to_keep, is_exhausted, memory, reserve, reserve_for_row,
    reserve_to_encode, set_memory, token_bytes, used,
};
pub(crate) use self::heap::{count, weight};
pub use self::idle::Idle;
pub(crate) use self::overtime::is_overtime;
pub use self::overtime::watched;
pub use self::page_file::PageFile;
pub use self::statement::{STACK_BYTES, compiling, confine, unconfined};
pub use self::statement::{
    forget, is_confined, may_allocate, may_descend, optionally, refusal, reserve_for_call,
};
pub(crate) use self::temporary::limit_temporary_files;
pub use self::tidy::keep_tidy;
pub(crate) use self::unsent::Waiting;
pub use self::unsent::{
    LONG_REPLY_BYTES, Sending, TLS_BUFFER_BYTES, attached, check_long_reply, piece_bytes,
};
pub use self::work::{Quota, cpu_stopwatch, cpu_time};
