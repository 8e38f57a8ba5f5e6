//! Real `meshrow node` processes, used over HTTP as a client would.

mod access;
mod catch_up;
mod harness;
mod limits;
mod members;
mod monitoring;
mod process;
mod restarts;
mod shapes;
mod strict;
