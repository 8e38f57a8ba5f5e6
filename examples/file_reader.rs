//! Reads a node's `data.db` directly, and opens it again whenever that has become necessary.
//!
//! ```sh
//! cargo run --example file_reader -- /var/lib/meshrow/data.db 'SELECT count(*) FROM routes'
//! ```
//!
//! SQLite never looks at a path again once it has opened it, so a connection can outlive its file. The
//! two rules in [`FileReader::read`] hold for any language, any user and any container.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use rusqlite::types::Value;
use rusqlite::{Connection, OpenFlags};

/// The device and inode numbers of `data.db` and `data.db-shm`, for each that exists.
type Files = [Option<(u64, u64)>; 2];

pub struct FileReader {
    path: PathBuf,
    open: Option<(Files, Connection)>,
}

impl FileReader {
    pub fn new(path: &Path) -> Self {
        Self { path: path.to_owned(), open: None }
    }

    /// After an error, keep what you last read and try again soon.
    pub fn read<T>(
        &mut self,
        query: impl FnOnce(&Connection) -> rusqlite::Result<T>,
    ) -> rusqlite::Result<T> {
        // First rule: look at the files before opening them, and open them again once they are others.
        let files = self.files();
        let connection = match self.open.take().filter(|(opened, _)| *opened == files) {
            Some((_, connection)) => connection,
            None => Connection::open_with_flags(&self.path, OpenFlags::SQLITE_OPEN_READ_ONLY)?,
        };
        // Second rule: keep no connection that has failed.
        let answer = query(&connection)?;
        self.open = Some((files, connection));
        Ok(answer)
    }

    /// It opens neither, since closing a descriptor would drop SQLite's locks.
    fn files(&self) -> Files {
        [self.path.clone(), self.path.with_extension("db-shm")]
            .map(|path| path.metadata().ok().map(|file| (file.dev(), file.ino())))
    }
}

fn main() -> anyhow::Result<()> {
    let mut args = std::env::args().skip(1);
    let (path, sql) = args.next().zip(args.next()).context("usage: file_reader PATH SQL")?;
    let mut reader = FileReader::new(path.as_ref());
    loop {
        match reader.read(|file| file.query_row(&sql, [], |row| row.get::<_, Value>(0))) {
            Ok(value) => println!("{value:?}"),
            Err(error) => eprintln!("{error}"),
        }
        std::thread::sleep(Duration::from_secs(1));
    }
}
