//! Asks the disk for the pages of several keys at once, so that their waits overlap.

use smallvec::SmallVec;

use super::page::Page;
use super::search::{Key, UNKNOWN};
use super::signpost::{Turn, follow, put_sort_key, signpost};
use super::{MOST_LEVELS, Tree, WINDOW};
use crate::{Pages, ValueRef};

/// Takes a [`WINDOW`] of keys down their trees, in rounds. Each asks for every key's next page before it
/// looks at any, so a window waits once for each level that is not in memory, and not once for each page.
/// The pages are not checked, since a wrong turn only wastes a read.
#[cold]
pub(super) fn read_ahead<'a>(
    pages: &impl Pages,
    keys: impl Iterator<Item = (&'a Tree, &'a [ValueRef<'a>])>,
) {
    let start = |(tree, values): (&'a Tree, _)| Some((Key::new(tree, values).ok()?, tree.root));
    let mut going = SmallVec::<[_; WINDOW]>::from_iter(keys.take(WINDOW).filter_map(start));
    let mut sort_key = Vec::new();
    for _ in 0..MOST_LEVELS {
        let mut last = 0;
        for (key, page) in &mut going {
            sort_key.clear();
            put_sort_key(key, &mut sort_key);
            for _ in 0..MOST_LEVELS {
                let Turn::Down(_, child) = follow(signpost(pages, *page), &sort_key) else { break };
                *page = child;
            }
            if std::mem::replace(&mut last, *page) != *page {
                pages.ask_disk(*page);
            }
        }
        going.retain(|(key, page)| descend(pages, key, *page).map(|it| *page = it).is_some());
        if going.is_empty() {
            break;
        }
    }
}

/// The child in which the key goes on. If the page has the key, this asks for the rest of its record.
fn descend(pages: &impl Pages, key: &Key<'_>, number: u32) -> Option<u32> {
    let page = Page::new(pages.peek(number)?, key.kind(), number).ok()?;
    let place = key.search(&page, UNKNOWN)?;
    let child = if page.format.is_leaf { 0 } else { place.child(&page)? };
    if child == 0 && place.is_exact {
        let rest = page.cell(place.cell)?.rest;
        (rest.bytes > 0).then(|| pages.ask_disk(rest.first));
    }
    (child != 0).then_some(child)
}
