//! Answers DNS questions from the rows of `dns_records`.
//!
//! Each row becomes a [`Record`], a [`Zone`] keeps those in order, and [`answer`] turns one message
//! into its reply. The node supplies the rows and the sockets.

mod answer;
mod record;
mod zone;

pub use answer::{Way, answer};
pub use record::Record;
pub use zone::Zone;

/// The query whose rows [`Record::of`] reads.
pub const QUERY: &str = "SELECT name, type, value, ttl FROM dns_records";
