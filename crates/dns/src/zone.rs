//! All the records, by name and by the row that each came from.

use std::borrow::Borrow;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Bound;

use domain::base::{Rtype, ToName};
use foldhash::HashMap;

use crate::Record;
use crate::record::path;

#[derive(Debug, Default)]
pub struct Zone {
    /// Each with the number of rows that give it.
    records: BTreeMap<Record, u32>,
    rows: HashMap<u64, Record>,
    /// What is wrong with each of the other rows.
    skipped: BTreeMap<u64, String>,
    bytes: usize,
}

/// What a row takes in the maps, beside its record or its fault.
const ROW_BYTES: usize = 128;

impl Zone {
    /// Replaces whatever the row with this id gave. `None` says that it is gone.
    pub fn set(&mut self, row: u64, record: Option<Result<Record, String>>) {
        self.bytes += Self::bytes_for(&record);
        self.bytes -= Self::bytes_for(&self.skipped.remove(&row).map(Err));
        if let Some(Entry::Occupied(mut old)) =
            self.rows.remove(&row).map(|it| self.records.entry(it))
        {
            self.bytes -= Self::bytes_for(&Some(Ok(old.key().clone())));
            *old.get_mut() -= 1;
            if *old.get() == 0 {
                old.remove();
            }
        }
        match record {
            Some(Ok(record)) => {
                *self.records.entry(record.clone()).or_default() += 1;
                self.rows.insert(row, record);
            }
            Some(Err(why)) => drop(self.skipped.insert(row, why)),
            None => {}
        }
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// What [`set`](Self::set) adds to that.
    pub fn bytes_for(record: &Option<Result<Record, String>>) -> usize {
        match record {
            Some(Ok(record)) => ROW_BYTES + Borrow::<[u8]>::borrow(record).len(),
            Some(Err(why)) => ROW_BYTES + why.len(),
            None => 0,
        }
    }

    /// How many rows give no record, and what is wrong with one of them.
    pub fn skipped(&self) -> Option<(usize, &str)> {
        self.skipped.values().next().map(|why| (self.skipped.len(), why.as_str()))
    }

    fn starting_with(&self, prefix: Vec<u8>) -> impl Iterator<Item = &Record> {
        let from = self.records.range::<[u8], _>((Bound::Included(&prefix[..]), Bound::Unbounded));
        from.map(|(record, _)| record).take_while(move |it| it.starts_with(&prefix))
    }

    /// A name exists if it has records, or if a name below it has.
    fn exists(&self, path: &[u8]) -> bool {
        self.starting_with(path.to_vec()).next().is_some()
    }

    /// The path whose records answer for a name: its own, or else the wildcard's under its nearest
    /// ancestor that exists.
    pub(crate) fn find(&self, name: &impl ToName) -> Option<Vec<u8>> {
        let mut path = path(name);
        if self.exists(&path) {
            return Some(path);
        }
        for label in name.iter_labels().filter(|it| !it.is_root()) {
            path.truncate(path.len() - label.len() - 1);
            if self.exists(&path) {
                break;
            }
        }
        path.extend(b"\x01*");
        self.exists(&path).then_some(path)
    }

    /// The type, data and TTL of each record at a path. Of equal ones it gives the shortest-lived.
    pub(crate) fn at(
        &self,
        path: &[u8],
        kind: Rtype,
    ) -> impl Iterator<Item = (Rtype, &[u8], u32)> + use<'_> {
        let number = kind.to_int().to_be_bytes();
        let prefix = [path, &[0], if kind == Rtype::ANY { &[] } else { &number }].concat();
        let (length, mut last) = (path.len(), None);
        let all = self.starting_with(prefix).map(move |it| it.parts(length));
        all.filter(move |&(kind, data, _)| last.replace((kind, data)) != Some((kind, data)))
    }
}
