//! The change feed, which reads the log as a peer's pull does. It costs nothing while nobody follows it.

mod cursor;
mod lines;

pub use cursor::{Cursor, Gap, Goal, Step};
pub use lines::{Audience, Lines, put_line};
