//! Ordering peers' transactions for the writer.

pub(super) mod apply_lag;
pub(super) mod assembly;
pub(super) mod backpressure;
pub(super) mod inbox;
pub(super) mod together;
