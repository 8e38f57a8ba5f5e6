//! An async client for a Meshrow node.
//!
//! ```no_run
//! use meshrow_client::{Client, MigrationOptions, QueryOptions, Statement};
//!
//! # async fn example() -> Result<(), meshrow_client::Error> {
//! let (here, there) = (Client::new("127.0.0.1:7480")?, Client::new("127.0.0.1:7483")?);
//! here.migrate(&["CREATE TABLE IF NOT EXISTS notes (id TEXT PRIMARY KEY, body TEXT)"]).await?;
//! let insert = Statement::new("INSERT INTO notes VALUES (?, ?)", ["a".into(), "hello".into()]);
//! let written = here.execute(&[insert]).await?;
//!
//! let options = QueryOptions::after(written.token);
//! let mut rows = there.query_with("SELECT body FROM notes", &options).await?;
//! while let Some(row) = rows.next().await? {
//!     println!("{}", row[0]);
//! }
//! # Ok(())
//! # }
//! ```

mod admin;
mod backup;
mod changes;
mod client;
mod error;
mod follow;
mod history;
mod lease;
mod lines;
mod progress;
mod retry;
mod rows;
mod subscription;
mod tls;

pub use backup::Backup;
pub use changes::{Changes, FeedEvent, Transaction};
pub use client::{Client, MigrationOptions, QueryOptions, WaitOptions, WriteOptions, new_key};
pub use error::Error;
pub use follow::UpstreamReply;
pub use history::{HistoryFilter, UndoOptions};
pub use lease::Lease;
pub use meshrow_api as api;
pub use meshrow_api::{ApiError, Code, Level, Params, Statement, Value, WriteReply};
pub use progress::Progress;
pub use retry::Retry;
pub use rows::Rows;
pub use subscription::{Change, Subscription, Update};
