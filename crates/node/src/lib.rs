//! A running node.
//!
//! [`run`] starts three groups of threads. The calling thread hosts the protocol engine and the
//! peer transport, `meshrow_disk` owns the writer, and a few more serve clients. Every client
//! interface goes through one [`Node`] handle, which checks readiness (the *gate*) and enforces the
//! limits.
//!
//! | Module | Job |
//! |---|---|
//! | `run`, `config` | Start-up, shutdown and settings |
//! | `host` | The engine's event loop |
//! | `follower` | What a follower has in its place |
//! | `node` | Each operation that a client can ask for. Begin with `write` and `read` |
//! | `http` | The HTTP routes, which call [`Node`] |
//! | `dns` | The DNS port |
//! | `threads`, `listen` | The threads and sockets that serve clients |
//! | `access`, `users` | Authenticating clients |
//! | `secret`, `ticket` | Authenticating peers |

mod access;
mod activity;
mod budget;
mod certificate;
mod clock;
mod config;
mod dns;
mod follower;
mod gate;
mod host;
mod http;
mod lag;
mod listen;
pub mod log_queue;
mod node;
mod prompt;
pub mod record;
mod requests;
mod restore;
mod run;
mod secret;
mod seeds;
mod text_file;
mod threads;
mod ticket;
mod usage;
mod users;
mod vitals;
mod writer_time;

pub use access::{Access, AccessOptions};
pub use activity::{Activities, Listed, Visitor};
pub use budget::make_room_for_files;
pub use config::{Config, LogFormat, Options};
pub use follower::{Follow, Order, READ_ONLY};
pub use listen::{Arrival, keep_place};
pub use meshrow_disk::{Reading, check_backup};
pub use meshrow_store::{Caller, Role};
pub use node::{Except, Node, ReadOptions, StoppedLast, UndoOptions, WaitOptions, WriteOptions};
pub use requests::RequestKind;
pub use restore::restore_as_new_fleet;
pub use run::{init, init_from_existing, restore, run};
pub use seeds::Seed;
pub use text_file::decode_text;
pub use threads::{block_in_place, bring_along};
pub use users::User;
pub use vitals::{Vital, exit_when_a_part_dies};
