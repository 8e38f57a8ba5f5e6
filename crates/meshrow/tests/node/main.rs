//! Real `meshrow node` processes, used over HTTP as a client would.

mod access;
mod acknowledgements;
mod budgets;
mod catch_up;
mod clocks;
mod confined;
mod damage;
mod deletes;
mod disks;
mod file;
mod harness;
mod jams;
mod limits;
mod live;
mod members;
mod monitoring;
mod moving_data;
mod poison;
mod process;
mod proxy;
mod restarts;
mod schema_files;
mod shapes;
mod stranded;
mod strict;
mod unit;
