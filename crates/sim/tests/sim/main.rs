//! The simulator's quick runs, and histories that chance seldom reaches.

mod decoders;
mod forks;
mod histories;
mod latecomers;
mod seeds;
mod stage;
