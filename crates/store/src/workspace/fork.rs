//! A still as a database of its own.

use std::path::Path;
use std::sync::Arc;

use rusqlite::Connection;

use super::layer;
use crate::{Result, Still};

/// A connection to the still's pages. It copies nothing and holds no read open on the file. What it
/// writes is its own, and is kept in a nameless file in `dir`.
pub fn fork(still: Arc<Still>, dir: &Path) -> Result<Connection> {
    let (conn, overlay) = layer::connect(dir)?;
    overlay.lock().lay_over(still)?;
    // Otherwise each statement outside a transaction would read the header again.
    conn.execute_batch("PRAGMA locking_mode = EXCLUSIVE")?;
    Ok(conn)
}
