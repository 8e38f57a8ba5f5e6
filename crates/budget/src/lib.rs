//! Limits on the memory, disk and CPU that clients may use, and the allocator that counts them.
//!
//! | Module | Job |
//! |---|---|
//! | [`budget`] | What clients may use |
//! | [`memory`] | The allocator |
//!
//! It is a layer of `meshrow-store`, through which other crates use it.

pub mod budget;
pub mod memory;

pub use memory::give_back;
pub use memory::spool::Spool;
