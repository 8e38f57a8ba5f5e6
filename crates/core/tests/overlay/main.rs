//! The overlay's behaviour, seen through its public interface.

mod fleet;
mod membership;
mod push;
mod strangers;
mod stress;
