use std::io;

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// An edit that fails may be half done, so its pages must be rolled back.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("page {page} is damaged: {why}")]
    Damaged { page: u32, why: &'static str },
    /// From the source of pages, or from a sort's temporary file.
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("the database has no room for another page")]
    Full,
    /// The caller has broken a rule of the interface.
    #[error("{0}")]
    Misuse(&'static str),
}

#[cold]
pub(crate) fn damaged(page: u32, why: &'static str) -> Error {
    Error::Damaged { page, why }
}

/// Parsers give `None` for bytes that break the format.
pub(crate) trait Parsed<T> {
    fn in_page(self, page: u32) -> Result<T>;
}

impl<T> Parsed<T> for Option<T> {
    #[inline(always)]
    fn in_page(self, page: u32) -> Result<T> {
        self.ok_or_else(|| damaged(page, "it breaks SQLite's format"))
    }
}
