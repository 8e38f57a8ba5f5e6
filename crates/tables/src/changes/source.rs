//! The files whose changes are read out, or that changes are judged against.

use std::ops::Deref;
use std::path::Path;
use std::sync::Arc;

use rusqlite::Connection;

use crate::durable::Pages;
use crate::{PageSnapshot, Result, shadows};

/// An open read of pages that never change. Its rows can be taken straight from those, which is
/// several times quicker than through SQL.
pub struct Frozen {
    conn: Connection,
    pages: Arc<dyn Pages>,
    scratch: Arc<Path>,
}

impl Frozen {
    pub fn of(still: Arc<PageSnapshot>, scratch: &Path) -> Result<Self> {
        Self::over(still, scratch)
    }

    pub(super) fn bytes(&self) -> u64 {
        self.pages.bytes()
    }

    pub fn over(pages: Arc<dyn Pages>, scratch: &Path) -> Result<Self> {
        let (conn, _) = shadows::shadow_with_pages(pages.clone(), scratch)?;
        conn.execute_batch("BEGIN")?;
        Ok(Self { conn, pages, scratch: scratch.into() })
    }

    /// A way for other threads to open reads of the same pages.
    pub fn opener(&self) -> impl Fn() -> Result<Self> + Sync + use<> {
        let (pages, scratch) = (self.pages.clone(), self.scratch.clone());
        move || Self::over(pages.clone(), &scratch)
    }
}

impl Deref for Frozen {
    type Target = Connection;

    fn deref(&self) -> &Connection {
        &self.conn
    }
}

/// A [`Frozen`] file, or any other connection.
pub struct Source<'a> {
    pub(super) conn: &'a Connection,
    pub(super) pages: Option<Arc<dyn Pages>>,
}

impl<'a> From<&'a Frozen> for Source<'a> {
    fn from(file: &'a Frozen) -> Self {
        Self { conn: file, pages: Some(file.pages.clone()) }
    }
}

impl<'a> From<&'a Connection> for Source<'a> {
    fn from(conn: &'a Connection) -> Self {
        Self { conn, pages: None }
    }
}
