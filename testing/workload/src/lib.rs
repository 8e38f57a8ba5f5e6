//! The Larkspan reference workload: the routing tables of an edge host, with its writes and reads.
//! Other [`Shape`]s draw their tables from a seed, and [`Workload`] is what all have in common.
//!
//! Everything here is a pure function of seeds. A [`Dataset`] gives the initial rows, [`Writes`]
//! and [`Reads`] are endless open-loop streams, and each [`Write`] renders either as SQL
//! ([`Write::statements`]) or as the row changes that the SQL makes (`Write::changes`).
//!
//! ```
//! use meshrow_workload::{Dataset, Host, WriteConfig, Writes};
//!
//! let data = Dataset::new(7, 10_000, Host::numbered(30, &["iad", "fra", "sin"]));
//! let load: Vec<_> = data.load(1000).map(|batch| data.load_statements(batch)).collect();
//! assert_eq!(load.len(), 10);
//! for write in Writes::new(&data, WriteConfig::new(8, 6000.0)).take(100) {
//!     assert!(write.node < 30 && !write.statements(&data).is_empty());
//! }
//! ```

mod dataset;
mod drawn;
mod larkspan;
mod mix;
mod random;
mod reads;
mod render;
mod sql;
mod tables;
mod values;
mod workload;
mod writes;

pub use dataset::{Batch, Dataset, Host};
pub use reads::{Read, ReadKind, Reads};
pub use sql::{Statement, Value};
pub use tables::{ChangeKind, RowChange, SCHEMA, Table, schema_statements};
pub use workload::{Assigned, Index, Query, Shape, TableInfo, Workload};
pub use writes::{BULK_ROWS, Burst, Traffic, Write, WriteConfig, WriteKind, Writes};
