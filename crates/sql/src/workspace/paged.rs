//! A shadow under a [`Pager`], so that the direct editor can change it too.
#![allow(unsafe_code)]

use std::io;
use std::path::Path;
use std::sync::Arc;

use foldhash::HashSet;
use parking_lot::Mutex;

use super::Shadow;
use super::overlay::Overlay;
use crate::Result;
use crate::durable::{Pages, Unshown};
use crate::integrity::imprint;
use crate::pager::{self, Base, Changed, Pager, Sheet, written_twice};

/// A batch that has changed more cannot be rolled back.
const MOST_UNWRITTEN: usize = 16 << 20;

pub fn shadow_with_pager(base: Arc<dyn Pages>, dir: &Path) -> Result<(pager::Shared, Arc<Shadow>)> {
    let mut overlay = Overlay::new(dir.to_owned());
    overlay.lay_over(base)?;
    let shadow = Arc::new(Shadow(Arc::new(Mutex::new(overlay))));
    Ok((Pager::new(Batches::of(&shadow)), shadow))
}

struct Batches {
    shadow: Arc<Shadow>,
    commits: u32,
    /// Whether the shadow has some of the open batch.
    has_written: bool,
    /// The pages that it has written, if it is a lane's.
    in_round: Option<HashSet<u32>>,
}

impl Batches {
    fn of(shadow: &Arc<Shadow>) -> Self {
        Self { shadow: shadow.clone(), commits: 0, has_written: false, in_round: None }
    }
}

// SAFETY: it lends nothing.
unsafe impl Sheet for Batches {
    fn lend(&self, _: u32) -> io::Result<Option<&[u8]>> {
        Ok(None)
    }

    fn peek(&self, _: u32) -> Option<&[u8]> {
        None
    }

    fn read(&self, page: u32, out: &mut [u8]) -> io::Result<()> {
        self.shadow.read(u64::from(page.wrapping_sub(1)) * out.len() as u64, out)
    }

    fn write(&mut self, pages: &[Changed<'_>]) -> io::Result<()> {
        self.has_written = true;
        self.in_round.iter_mut().for_each(|it| it.extend(pages.iter().map(|it| it.page)));
        let mut overlay = self.shadow.0.lock();
        pages.iter().try_for_each(|it| {
            overlay.write(u64::from(it.page - 1) * it.bytes.len() as u64, it.bytes)
        })
    }
}

impl Base for Batches {
    fn page_size(&self) -> usize {
        self.shadow.page_bytes() as usize
    }

    fn most_unwritten(&self) -> usize {
        MOST_UNWRITTEN
    }

    fn version(&self) -> u32 {
        self.commits
    }

    fn begin(&mut self) -> io::Result<()> {
        Ok(())
    }

    fn share(&mut self, count: usize, work: &mut dyn FnMut(Vec<&mut dyn Sheet>)) -> io::Result<()> {
        let part = |_| Self { in_round: Some(HashSet::default()), ..Self::of(&self.shadow) };
        let (mut parts, mut written) = (Vec::from_iter((0..count).map(part)), HashSet::default());
        work(parts.iter_mut().map(|it| it as _).collect());
        self.has_written |= parts.iter().any(|it| it.has_written);
        let mut pages = parts.into_iter().flat_map(|it| it.in_round).flatten();
        pages.find(|page| !written.insert(*page)).map_or(Ok(()), |page| Err(written_twice(page)))
    }

    fn has_written(&self, page: u32) -> bool {
        self.shadow.0.lock().has_written(u64::from(page - 1))
    }

    fn end(&mut self, first: &[u8]) -> io::Result<Option<Unshown>> {
        let mut overlay = self.shadow.0.lock();
        overlay.write(0, first)?;
        overlay.len = u64::from(imprint::pages(first)) * first.len() as u64;
        (self.commits, self.has_written) = (self.commits.wrapping_add(1), false);
        Ok(None)
    }

    fn roll_back(&mut self) {
        if self.has_written {
            self.shadow.0.lock().spoil();
        }
    }
}
