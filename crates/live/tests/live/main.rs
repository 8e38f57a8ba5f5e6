//! Subscriptions on real databases, without a node around them.

mod harness;
mod incremental;
mod members;
mod nested;
mod property;
mod random;
mod streams;
