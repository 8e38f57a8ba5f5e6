//! The data directory and its writer, driven as an engine and its clients would.

mod altered;
mod audit;
mod evaluated;
mod faults;
mod host;
mod identity;
mod large;
mod overlap;
mod own_pruning;
mod previews;
mod racing;
mod released;
mod schema_changes;
mod views;
mod writes;
