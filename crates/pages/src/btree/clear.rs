//! Empties a whole tree.

use super::Kind;
use super::page::{Format, Page};
use crate::error::{Parsed, damaged};
use crate::free::{self, Space};
use crate::{PagesMut, Result};

fn make_empty(pages: &mut impl PagesMut, kind: Kind, root: u32) -> Result<()> {
    let format = Format { kind, is_leaf: true, page_size: pages.page_size() };
    Page::empty(pages.fresh(root)?, format);
    Ok(())
}

/// Frees every page of a tree but its root.
pub fn clear_tree(pages: &mut impl PagesMut, root: u32) -> Result<()> {
    let is_index = Page::new(pages.read(root)?, Kind::Index, root).is_ok();
    let (kind, space) = (if is_index { Kind::Index } else { Kind::Rowid }, Space::read(pages)?);
    let (mut is_used, mut pending, mut chains) = (Vec::new(), vec![root], Vec::new());
    let mut note = |page: u32| {
        is_used.resize(is_used.len().max(page as usize + 1), false);
        match space.has(page) && !std::mem::replace(&mut is_used[page as usize], true) {
            true => Ok(()),
            false => Err(damaged(page, "a tree has it twice, or it is outside the file")),
        }
    };
    while let Some(number) = pending.pop() {
        let page = Page::new(pages.read(number)?, kind, number)?;
        note(number)?;
        for at in 0..page.cells {
            chains.extend(Some(page.cell(at).in_page(number)?.rest).filter(|it| it.bytes > 0));
        }
        for at in (0..=page.cells).filter(|_| !page.format.is_leaf) {
            pending.push(page.child(at).in_page(number)?);
        }
        for mut chain in chains.drain(..) {
            while let Some((number, _)) = chain.pop(pages)? {
                note(number)?;
            }
        }
    }
    // The page that was freed last is taken first, so the next tree will ascend in the file.
    let mut used =
        (0..is_used.len() as u32).rev().filter(|it| is_used[*it as usize] && *it != root);
    used.try_for_each(|page| free::release(pages, page))?;
    make_empty(pages, kind, root)
}
