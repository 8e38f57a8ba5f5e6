//! Meshrow's replication protocol and merge rule. Nothing here touches a socket, a clock or a
//! disk, so the node and the simulator run the same code.

pub mod author;
pub mod consensus;
pub mod control;
pub mod engine;
pub mod fleet_state;
pub mod ids;
pub mod lane;
pub mod overlay;
pub mod preview;
pub mod replica;
pub mod rows;
pub mod sorted_map;
pub mod state;
pub mod timeline;
pub mod token;
pub mod transfer;
pub mod txn;
pub mod wire;
pub mod writer;
