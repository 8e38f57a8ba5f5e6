//! A private copy of a follower's file, in which it makes the changes that a comparison finds.

use std::collections::HashMap;
use std::path::PathBuf;
use std::thread;

use bytes::Bytes;
use meshrow_core::fleet_state::FleetState;
use meshrow_core::follow::{
    self, Answer, Ask, Batch, MAX_BATCH_BYTES, Row, Scope, Shape, Table, Tree,
};
use meshrow_core::rows::{TableId, Value};
use meshrow_schema::{Catalog, kept_indexes};
use meshrow_store::budget::STACK_BYTES;
use meshrow_store::{Commit, Database, Error, KeyedTable, Result, refused};

use super::backlog::{Content, Item};
use super::mark::Count;

/// So many tables' first questions share one round trip.
const ASKED_TOGETHER: usize = 16;

pub struct Draft {
    pub(super) db: Database,
    /// The copy that it began as.
    pub(super) base: (Count, FleetState, Scope),
    pub(super) scope: Scope,
    /// All that has changed since, while its rows' changes are known and could be one batch.
    changes: Option<Changes>,
    /// How many tables it has compared, for want of a patch.
    pub tables_read: u64,
    /// It is still the copy that it began as.
    is_untouched: bool,
    /// Present if it began empty: the database under it, and the folder of that.
    pub(super) blank: Option<(Database, tempfile::TempDir)>,
}

#[derive(Default)]
struct Changes {
    sections: Vec<(TableId, Bytes)>,
    bytes: usize,
    has_new_schema: bool,
}

impl Draft {
    pub(super) fn new(db: Database, base: (Count, FleetState, Scope), scope: Scope) -> Self {
        Self {
            db,
            base,
            scope,
            changes: Some(Changes::default()),
            tables_read: 0,
            is_untouched: true,
            blank: None,
        }
    }

    /// A draft with no byte of the follower's file.
    pub(super) fn blank(
        scratch: PathBuf,
        base: (Count, FleetState, Scope),
        scope: Scope,
    ) -> Result<Self, crate::Error> {
        let folder = crate::directory::folder_in(&scratch)?;
        let mut empty = Database::open(&folder.path().join("blank.db"))?;
        let db = Database::shadow(empty.still(&scratch)?.finish()?, &scratch)?;
        Ok(Self {
            db,
            base,
            scope,
            changes: None,
            tables_read: 0,
            is_untouched: false,
            blank: Some((empty, folder)),
        })
    }

    /// Gives it the schema and the rows of the moment that `ask` answers for. This blocks. After an
    /// [`Error::Client`] the draft may be used again, and has kept what it has fetched.
    pub fn compare(
        &mut self,
        catalog: &Catalog,
        patches: Vec<(TableId, Bytes)>,
        ask: &(dyn Fn(TableId, Ask) -> Result<Answer> + Sync),
    ) -> Result<()> {
        let (is_untouched, mut patches) =
            (std::mem::take(&mut self.is_untouched), HashMap::<_, _>::from_iter(patches));
        let old = self.db.catalog();
        patches.retain(|id, _| is_untouched && old.table_by_id(*id) == catalog.table_by_id(*id));
        if **self.db.catalog() != *catalog {
            // New indexes are quicker to build once the rows are there.
            let indexes = kept_indexes(self.db.catalog(), catalog);
            let changes = self.changes.take().map(|it| Changes { has_new_schema: true, ..it });
            let has_kept_rows =
                self.db.conform(&Catalog { indexes, views: Vec::new(), ..catalog.clone() })?;
            self.changes = changes.filter(|_| has_kept_rows);
        }
        for tables in catalog.tables.chunks(ASKED_TOGETHER) {
            thread::scope(|scope| {
                // Both sides read their tables at the same time.
                let mut tops = HashMap::new();
                for table in tables.iter().filter(|it| !patches.contains_key(&it.id)) {
                    let builder = thread::Builder::new().name("compare".into());
                    let top = || ask(table.id, Ask::Top);
                    tops.insert(
                        table.id,
                        builder.stack_size(STACK_BYTES).spawn_scoped(scope, top)?,
                    );
                }
                for table in tables {
                    let (rows, changes) = (KeyedTable::new(&mut self.db, table), &mut self.changes);
                    let mut draft = TableDraft { rows, changes };
                    if let Some(top) = tops.remove(&table.id) {
                        self.tables_read += 1;
                        let tree = Tree::of(&mut draft)?;
                        let top = top.join().expect("asking does not panic")?;
                        follow::compare(&mut draft, &tree, top, |it| ask(table.id, it))?;
                    } else if let Some(effects) = patches.get(&table.id).filter(|it| !it.is_empty())
                    {
                        follow::Draft::write(&mut draft, effects.to_vec())?;
                    }
                }
                Ok::<_, Error>(())
            })?;
        }
        self.db.conform(catalog).map(drop)
    }

    /// A small change is shown as a batch, so that live queries and further followers simply go on.
    /// Rows that were in doubt are not, since those followers must compare theirs too.
    pub fn finish(mut self, outline: FleetState, goes_back: bool) -> Item {
        let is_plain = !goes_back && self.scope == self.base.2 && !refused::is_any();
        self.changes.take_if(|_| !is_plain);
        Item(match self.changes.take_if(|it| !it.has_new_schema) {
            Some(Changes { sections, .. }) => {
                let advance = outline.advance_since(&self.base.1);
                Content::Batches(vec![Batch::new(0, &sections, &advance)], None)
            }
            None => Content::Draft(Box::new((self, outline, goes_back))),
        })
    }

    /// What live queries are to be told when it becomes the file.
    pub(super) fn news(&mut self) -> Commit {
        self.changes.take().map_or_else(Commit::of_anything, |Changes { sections, .. }| Commit {
            effects: sections.into_iter().map(|it| it.1).collect(),
            schema: true,
            anything: false,
        })
    }
}

struct TableDraft<'a> {
    rows: KeyedTable<&'a mut Database>,
    changes: &'a mut Option<Changes>,
}

impl Table for TableDraft<'_> {
    type Error = Error;

    fn shape(&self) -> &Shape {
        self.rows.shape()
    }

    fn get(&mut self, key: &[Value], visit: &mut dyn FnMut(&dyn Row)) -> Result<()> {
        self.rows.get(key, visit)
    }

    fn scan(&mut self, from: &[Value], visit: &mut dyn FnMut(&dyn Row) -> bool) -> Result<()> {
        self.rows.scan(from, visit)
    }
}

impl follow::Draft for TableDraft<'_> {
    fn write(&mut self, effects: Vec<u8>) -> Result<()> {
        let effects = Bytes::from(effects);
        let db = self.rows.source();
        db.begin()?;
        db.write_settled(&effects)?;
        db.commit()?;
        self.changes.take_if(|changes| {
            changes.bytes += effects.len();
            changes.sections.push((self.rows.shape().table, effects));
            changes.bytes > MAX_BATCH_BYTES
        });
        Ok(())
    }
}
