//! Subscriptions on real databases, without a node around them.

mod harness;
mod property;
mod random;
mod streams;
