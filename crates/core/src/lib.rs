//! Meshrow's replication protocol and merge rule. Nothing here touches a socket, a clock or a disk,
//! so the node and the simulator run the same code.
//!
//! Read `docs/internals/architecture.md` first, and then these modules:
//!
//! | Module | Job |
//! |---|---|
//! | [`txn`], [`control`], [`wire`] | Transactions, and the messages that carry them |
//! | [`rows`] | Row changes, and the CRDT that merges them |
//! | [`fleet_state`] | The version vector, the members and the GC watermark (*prune point*) |
//! | [`engine`] | The state machine that ties the protocol together |
//! | [`overlay`] | Failure detection and broadcast |
//! | [`transfer`] | Sending snapshots |
//! | [`consensus`] | Paxos, for changes to the schema and the members |
//! | [`term`], [`bundle`] | The protocol of linearizable tables |
//! | [`lease`] | Leases, and rows that expire |
//! | [`writer`] | Scheduling and batching the writer's jobs |
//! | [`replica`] | Crash recovery, and installing a snapshot |
//! | [`follow`] | Read-only copies that are not members |
//!
//! The comments use the manual's words, and these:
//!
//! - A *run*, or *origin*, is one member's process from a start to a stop. Its first transaction is
//!   its *start*.
//! - A run has *ended* once its member has started again or been retired. It is *closed* once a
//!   seal has fixed its last transaction.
//! - A member's *line* is its runs in order. A *branch* is a run that lacks part of the run before
//!   it, because its disk was rolled back or cloned.
//! - A node *holds* a transaction once it has synced and applied it. A *summary* is a version
//!   vector of what it holds.
//! - A *late* write comes from an ended run or from a branch. Peers may refuse it.
//! - An *image* is an older copy of a disk. In the code for snapshots, it is the data that a
//!   snapshot sends.
//! - The *mark* is a high-water mark in the machine's memory. It shows whether the disk has been
//!   rolled back.
//! - A *seat* is a member's place among the voters.
//! - A *chore* is periodic maintenance that no client asked for.
//! - An *expelled* node must discard its tables, take a snapshot and join as a new member.
//! - The *host* is the program around the engine: the real node, or a simulator.

pub mod author;
pub mod bundle;
pub mod consensus;
pub mod control;
pub mod engine;
pub mod fleet_state;
pub mod follow;
pub mod ids;
pub mod lane;
pub mod lease;
pub mod mapped;
pub mod overlay;
pub mod preview;
pub mod replica;
pub mod reservation;
pub mod rows;
pub mod sorted_map;
pub mod state;
pub mod term;
pub mod threshold;
pub mod timeline;
pub mod token;
pub mod transfer;
pub mod txn;
pub mod wire;
pub mod writer;
