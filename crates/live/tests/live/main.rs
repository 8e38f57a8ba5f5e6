//! Subscriptions on real databases, without a node around them.

mod as_written;
mod costs;
mod crowd;
mod harness;
mod incremental;
mod indexes;
mod members;
mod nested;
mod property;
mod random;
mod streams;
