//! The simulator's quick runs, and histories that chance seldom reaches.

mod decoders;
mod forks;
mod histories;
mod jams;
mod latecomers;
mod promises;
mod seeds;
mod stage;
