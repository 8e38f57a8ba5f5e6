//! The values, statements, results and errors that storage and every client interface share.
//!
//! Nothing here depends on HTTP or on PostgreSQL's protocol.

mod error;
mod history;
mod results;
mod statement;
mod value;

pub use error::{ApiError, Code, KEY_NOT_RUN};
pub use history::{HistoryEntry, LeftAlone, TableChanges};
pub use results::*;
pub use statement::{Params, PlainStatement, Statement};
pub use value::{Value, ValueRef};
