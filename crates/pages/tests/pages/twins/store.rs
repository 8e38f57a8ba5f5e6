//! Pages that forgive nothing which the traits do not promise.

use std::io;

use meshrow_pages::{Memory, Pages, PagesMut, Result, Signposts};

#[derive(Clone)]
pub struct Store {
    pub memory: Memory,
    pub writes: usize,
    /// The disk is full from this write on.
    pub most_writes: usize,
}

impl Store {
    pub fn open(path: &std::path::Path) -> Self {
        let memory = Memory::new(std::fs::read(path).unwrap()).unwrap();
        Self { memory, writes: 0, most_writes: usize::MAX }
    }

    fn count_write(&mut self) -> Result<()> {
        self.writes += 1;
        let full = || io::Error::from(io::ErrorKind::StorageFull).into();
        (self.writes <= self.most_writes).then_some(()).ok_or_else(full)
    }
}

impl Pages for Store {
    fn page_size(&self) -> usize {
        self.memory.page_size()
    }

    fn read(&mut self, page: u32) -> Result<&[u8]> {
        self.memory.read(page)
    }

    /// Now and then it gives another page.
    fn peek(&self, page: u32) -> Option<&[u8]> {
        self.memory.peek(page ^ u32::from(self.writes.is_multiple_of(7)))
    }

    fn signposts(&self) -> Option<&Signposts> {
        self.memory.signposts()
    }

    /// Now and then it keeps none.
    fn signposts_for(&mut self, page: u32) -> Option<&mut Signposts> {
        self.memory.signposts_for(page).filter(|_| !self.writes.is_multiple_of(5))
    }
}

impl PagesMut for Store {
    fn write(&mut self, page: u32) -> Result<&mut [u8]> {
        self.count_write()?;
        self.memory.write(page)
    }

    fn write_values(&mut self, page: u32) -> Result<&mut [u8]> {
        self.count_write()?;
        self.memory.write_values(page)
    }

    fn fresh(&mut self, page: u32) -> Result<&mut [u8]> {
        self.count_write()?;
        // Only a damaged first page asks for a page far past the end.
        self.memory.read(page.saturating_sub(8).max(1))?;
        let bytes = self.memory.fresh(page)?;
        bytes.fill(0xa5);
        Ok(bytes)
    }
}
