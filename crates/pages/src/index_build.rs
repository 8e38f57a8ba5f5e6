//! Builds an index from its table.

use std::slice;

use crate::error::{Parsed, damaged};
use crate::record::ValueList;
use crate::{
    Builder, Cursor, Entry, Error, Outcome, PagesMut, Result, Sorter, Sorting, Table, clear_tree,
};

/// Does what `REINDEX` would. It declines if an expression that it needs raises an error on any row.
pub fn build_index(
    pages: &mut impl PagesMut,
    table: &Table,
    name: &str,
    sorting: Sorting,
) -> Result<Outcome> {
    let index = table.index_named(name).ok_or(Error::Misuse("the table has no such index"))?;
    let (mut rows, mut sorter) = (Cursor::new(table.tree()), Sorter::new(sorting));
    let (mut computed, mut record, mut key) = (Vec::new(), Vec::new(), Vec::new());
    rows.first(pages)?;
    while let Some(entry) = rows.entry(pages)? {
        let mut row = ValueList::new();
        table.decode(entry, &mut row).in_page(table.tree.root)?;
        if table.compute_old(slice::from_ref(index), [&mut row, &mut []], &mut computed).is_none() {
            return Ok(Outcome::Declined);
        }
        record.clear();
        index.encode(&row, &mut record);
        drop(row);
        if record.len() > table.most_bytes {
            return Ok(Outcome::Declined);
        } else if !record.is_empty() {
            key.clear();
            index.tree.sort_key(&record, &mut key);
            sorter.push(&key, &record)?;
        }
        rows.next(pages)?;
    }

    let mut sorted = sorter.finish()?;
    clear_tree(pages, index.tree.root)?;
    let mut builder = Builder::new(pages, &index.tree)?;
    while let Some((_, record)) = sorted.next()? {
        builder.push(pages, Entry { rowid: 0, record }).map_err(|error| match error {
            Error::Misuse(_) => damaged(table.tree.root, "its tree has a key twice"),
            other => other,
        })?;
    }
    builder.finish(pages).map(|()| Outcome::Done)
}
