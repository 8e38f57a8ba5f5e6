//! What the tables were called in earlier versions of the schema.

use std::collections::HashMap;
use std::ops::RangeInclusive;

use crate::lexer::tokenize;
use crate::options::says_linearizable;
use crate::{Catalog, Change};

/// The names that tables have had, from some version of the schema up to a catalog's.
#[derive(Debug)]
pub struct Names {
    /// The first version that it knows.
    pub oldest: u64,
    pub tables: Vec<NamedTable>,
}

/// One table, which may have been dropped.
#[derive(Debug)]
pub struct NamedTable {
    /// It is not known if the table was created before the oldest version, and has been dropped.
    pub id: Option<u32>,
    /// It is false for any table that was created before the oldest version.
    pub was_made_linearizable: bool,
    /// Each in lower case, with the versions in which it held.
    names: Vec<(String, RangeInclusive<u64>)>,
}

impl NamedTable {
    /// Its name in that version of the schema, if it existed then.
    pub fn at(&self, version: u64) -> Option<&str> {
        self.names.iter().find(|it| it.1.contains(&version)).map(|it| &*it.0)
    }

    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.names.iter().map(|it| &*it.0)
    }
}

impl Names {
    /// Goes back through the `changes` that led to `catalog`, which must be newest first.
    pub fn new(catalog: &Catalog, changes: impl IntoIterator<Item = Change>) -> Self {
        let mut names = Self { oldest: catalog.version, tables: Vec::new() };
        let place = |id, name: &str| (name.to_ascii_lowercase(), id);
        let mut held = HashMap::<_, _>::from_iter(
            catalog.tables.iter().map(|it| place(names.add(Some(it.id)), &it.name)),
        );
        let mut last_id = catalog.last_table_id;
        names.note(&held);
        for change in changes {
            for step in change.steps.iter().rev() {
                let after =
                    step.after.as_ref().and_then(|it| held.remove(&it.to_ascii_lowercase()));
                match (&step.before, after) {
                    (Some(name), at) => {
                        held.extend([place(at.unwrap_or_else(|| names.add(None)), name)])
                    }
                    (None, Some(at)) => {
                        names.tables[at].id = Some(last_id);
                        names.tables[at].was_made_linearizable =
                            says_linearizable(&tokenize(&step.sql));
                        last_id -= 1;
                    }
                    (None, None) => {}
                }
            }
            names.oldest = change.base;
            names.note(&held);
        }
        names
    }

    /// Gives its place in `tables`.
    fn add(&mut self, id: Option<u32>) -> usize {
        self.tables.push(NamedTable { id, was_made_linearizable: false, names: Vec::new() });
        self.tables.len() - 1
    }

    /// Notes which table `held` each name in the oldest version so far.
    fn note(&mut self, held: &HashMap<String, usize>) {
        for (name, at) in held {
            let names = &mut self.tables[*at].names;
            match names.last_mut().filter(|it| it.0 == *name) {
                Some((_, versions)) => *versions = self.oldest..=*versions.end(),
                None => names.push((name.clone(), self.oldest..=self.oldest)),
            }
        }
    }
}
