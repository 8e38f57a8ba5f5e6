//! Why a directory cannot be used.

use std::io;
use std::path::PathBuf;

use meshrow_model::{ApiError, Code};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{} has been used by a node: restore into an empty directory", .0.display())]
    Occupied(PathBuf),
    #[error("{} was left half restored: run {remedy}", path.display())]
    Unfinished { path: PathBuf, remedy: &'static str },
    #[error("{} is not a usable backup: {cause}", path.display())]
    BadBackup { path: PathBuf, cause: String },
    #[error("cannot use the directory {}: {source}", path.display())]
    Unusable { path: PathBuf, source: io::Error },
    #[error("{} is in use by another Meshrow process", .0.display())]
    Locked(PathBuf),
    #[error(
        "{} leads to the log of {with}; give a copied directory a log of its own, as `cp -aL` does",
        log.display()
    )]
    SharedLog { log: PathBuf, with: String },
    #[error(
        "{} has the log of a directory that is gone. To go back to the backup, move that log's files \
         away too. To keep its later writes, start the node once and stop it, and then restore. \
         If that says that the directory has been used, run `meshrow init --from-existing` instead",
        .0.display()
    )]
    StrayLog(PathBuf),
    #[error("the data directory has format {0}, which is newer than this version of Meshrow reads")]
    NewerFormat(u32),
    #[error("{} was not made by Meshrow; move it away, or use another directory", .0.display())]
    Foreign(PathBuf),
    #[error("{} already holds a fleet's data; a fleet is founded only once", .0.display())]
    NotEmpty(PathBuf),
    #[error("{} holds no data to found a fleet from", .0.display())]
    NoData(PathBuf),
    #[error("{} belongs to a follower: give it `follow`, or use another directory", .0.display())]
    OfFollower(PathBuf),
    #[error("{} belongs to a member: a follower needs a directory of its own", .0.display())]
    OfMember(PathBuf),
    /// The files cannot all be believed.
    #[error("{0}")]
    Damaged(String),
    /// A read, write or sync failed. It may work later.
    #[error("{0}")]
    Storage(String),
}

impl Error {
    /// The same failure of a running node's files, for a second thread.
    pub(crate) fn again(&self) -> Self {
        match self {
            Self::Damaged(why) => Self::Damaged(why.clone()),
            _ => Self::Storage(self.to_string()),
        }
    }
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        Self::Storage(error.to_string())
    }
}

impl From<postcard::Error> for Error {
    fn from(error: postcard::Error) -> Self {
        Self::Damaged(format!("saved bookkeeping does not decode: {error}"))
    }
}

impl From<meshrow_log::Error> for Error {
    fn from(error: meshrow_log::Error) -> Self {
        use meshrow_log::Error::{Damaged, NewerFormat, OutOfRange};
        match error {
            NewerFormat(format) => Self::NewerFormat(format),
            Damaged(_) | OutOfRange(_) => Self::Damaged(error.to_string()),
            _ => Self::Storage(format!("writing the log failed: {error}")),
        }
    }
}

impl From<meshrow_store::Error> for Error {
    fn from(error: meshrow_store::Error) -> Self {
        match error {
            meshrow_store::Error::Damaged(why) => Self::Damaged(format!("data.db: {why}")),
            meshrow_store::Error::Storage(why) => Self::Storage(format!("data.db: {why}")),
            _ => Self::Storage(error.to_string()),
        }
    }
}

impl From<rusqlite::Error> for Error {
    fn from(error: rusqlite::Error) -> Self {
        meshrow_store::Error::from(error).into()
    }
}

impl From<Error> for ApiError {
    fn from(error: Error) -> Self {
        Self::new(Code::Internal, error)
    }
}
