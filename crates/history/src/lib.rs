//! Who changed what, how to undo it, and the change feed's cursor. `journal/history.md` gives the
//! reasons.
//!
//! Each node keeps a [`History`] of its own transactions only, with the values that they replaced.
//! A leader of the linearizable tables keeps its bundles too.
//! To list the fleet's history, a node asks every member. It then compares the time ranges that the
//! answers cover ([`Spans`]) with what each origin is known to have written. So missing history
//! always shows as a gap.

mod ages;
mod bounds;
mod entry;
pub mod feed;
mod files;
mod keeper;
mod leads;
mod list;
mod runs;
mod spans;
mod tally;
mod terms;
pub mod undo;

use meshrow_model::{ApiError, Code};

pub use bounds::Bounds;
pub use entry::{Entry, Held, Role, Source};
pub use keeper::History;
pub use list::{Ages, Filter, Listed};
pub use spans::{Span, Spans};

/// The error for history whose bytes cannot be read or decoded.
pub fn unreadable(error: impl std::fmt::Display) -> ApiError {
    ApiError::new(Code::Internal, format!("the history cannot be read: {error}"))
}

/// A stored value as a reply has it.
fn shown(value: &meshrow_core::rows::Value) -> meshrow_model::Value {
    use meshrow_core::rows::Value;
    match value {
        Value::Null => meshrow_model::Value::Null,
        Value::Integer(number) => meshrow_model::Value::Integer(*number),
        Value::Real(number) => meshrow_model::Value::Real(*number),
        Value::Text(text) => meshrow_model::Value::Text(String::from_utf8_lossy(text).into()),
        Value::Blob(bytes) => meshrow_model::Value::Blob(bytes.clone()),
    }
}
