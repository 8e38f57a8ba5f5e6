//! The simulator's quick runs, and histories that chance seldom reaches.

mod admission;
mod clocks;
mod cloned_voters;
mod decoders;
mod dependencies;
mod doubles;
mod forks;
mod histories;
mod holders;
mod installs;
mod jams;
mod large_decrees;
mod late_writes;
mod latecomers;
mod liveness;
mod many_sides;
mod migrations;
mod relays;
mod seats;
mod seeds;
mod silence;
mod spread;
mod stage;
mod stops;
mod voters;
