//! Tells whether a file's view is the live one, which planning has converted and bound.

use super::TableEdit;
use crate::error::refuse;
use crate::lexer::tokenize;
use crate::normalise::bind::Binding;
use crate::normalise::ddl;
use crate::plan::rehearse;
use crate::scratch::Scratch;
use crate::syntax::canonical;
use crate::views::{REFERENCES, are_alike, as_in_postgres, bound};
use crate::{Catalog, Diff, Error, View};

/// A schema in which to resolve a view's names.
struct Setting {
    conn: Scratch,
    catalog: Catalog,
}

impl Setting {
    fn new(catalog: Catalog) -> Result<Self, Error> {
        Ok(Self { conn: Scratch::new(&catalog)?, catalog })
    }

    fn bound(&self, view: &str) -> String {
        bound(&self.conn, &self.catalog, view, REFERENCES)
    }

    fn same(&self, one: &str, other: &str) -> bool {
        same_words(one, other) || same_words(&self.bound(one), &self.bound(other))
    }

    fn listed(&self, view: &str) -> String {
        bound(&self.conn, &self.catalog, view, &[Binding::Stars])
    }
}

pub(super) struct Views<'c> {
    live: &'c Catalog,
    wanted: &'c Catalog,
    before: Setting,
    /// The file's schema, with the live order of columns.
    after: Setting,
}

impl<'c> Views<'c> {
    pub fn new(live: &'c Catalog, wanted: &'c Catalog, edits: &[TableEdit]) -> Result<Self, Error> {
        let (mut steps, mut tables) = (Diff::default(), read_by_views(live));
        let mut after = read_by_views(wanted);
        let before = Setting::new(tables.clone())?;
        let edits: Vec<_> =
            edits.iter().filter(|it| after.table(&it.table.name).is_some()).collect();
        tables.tables = edits.iter().map(|edit| edit.table.clone()).collect();
        (tables.indexes, tables.views) = Default::default();
        edits.iter().for_each(|edit| edit.add_steps(&mut steps));
        // A step that fails is reported with the whole plan.
        let edited = rehearse(&tables, &steps.ddl(), &|_| true).map(|it| it.1).unwrap_or_default();
        for table in &mut after.tables {
            edited.table(&table.name).inspect(|edited| table.clone_from(edited));
        }
        Ok(Self { live, wanted, before, after: Setting::new(after)? })
    }

    /// Refuses a file that leaves a view as it is, and yet changes what one of its names stands for.
    pub fn check_names(&self) -> Result<(), Error> {
        for view in self.wanted.views.iter().filter(|view| self.unchanged(view).is_some()) {
            let meant = self.before.bound(&view.sql);
            if meant != view.sql && !are_alike(&self.after.conn, &meant, &view.sql) {
                refuse!(
                    "view {}: the file's other changes would change its rows, since a name in it \
                     would stand for another column. Put its table's name before each column, and \
                     write USING in place of NATURAL",
                    view.name
                );
            }
        }
        Ok(())
    }

    /// The statement for a file's view. One that is only made again keeps what the PostgreSQL port
    /// gave it, which a file need not have: its mark and its names.
    pub fn statement_for(&self, view: &View) -> Result<String, Error> {
        let Some(old) = self.unchanged(view) else { return Ok(view.sql.clone()) };
        if self.is_as_written(view, old) {
            refuse!(
                "view {}: the file's other changes make it again. That would convert its constants, \
                 which an earlier release left as they were, and so could change its rows. Write \
                 each constant as its column stores it",
                view.name
            );
        }
        let named = |it: &Setting| as_in_postgres(&it.conn, &it.catalog, &view.sql).ok();
        let is_old = |sql: &str| self.before.same(&self.converted(sql), &self.converted(&old.sql));
        let has_names = !is_old(&view.sql) && named(&self.before).is_some_and(|it| is_old(&it));
        let sql =
            has_names.then(|| named(&self.after)).flatten().unwrap_or_else(|| view.sql.clone());
        Ok(if old.is_marked() && !view.is_marked() { View::marked(&sql) } else { sql })
    }

    /// Whether the file has the very text of a live view that planning would convert.
    fn is_as_written(&self, new: &View, old: &View) -> bool {
        let renewed = |view: &View| ddl::view_with_portable_clocks(self.live, &view.sql);
        old.is_unconverted(self.live)
            && renewed(new).zip(renewed(old)).is_some_and(|(new, old)| self.before.same(&new, &old))
    }

    /// The live view that a file's view is, as long as its tables stay as they are.
    fn unchanged(&self, new: &View) -> Option<&'c View> {
        let old = self.live.views.iter().find(|it| it.name.eq_ignore_ascii_case(&new.name))?;
        self.is_stored_as(&self.before, &new.sql, &self.converted(&old.sql)).then_some(old)
    }

    /// The names of the live views that can stay. One that was converted for the types of a table or a
    /// view that goes is made again from the file, which alone has what its author wrote.
    pub fn kept(&self) -> Vec<&'c str> {
        let Self { live, wanted, .. } = *self;
        let with_new = |old: &'c View| {
            let new = wanted.views.iter().find(|it| it.name.eq_ignore_ascii_case(&old.name))?;
            let is_same =
                self.is_stored_as(&self.after, &new.sql, &old.sql) || self.is_as_written(new, old);
            is_same.then_some((old, new))
        };
        let same: Vec<_> = live.views.iter().filter_map(with_new).collect();
        let is_outdated = |old: &View, new: &View| {
            let (tables, views) = live.named_in(&tokenize(&old.sql));
            let loses_source = tables.iter().any(|table| wanted.table(&table.name).is_none())
                || views.iter().any(|view| same.iter().all(|(it, _)| it.name != view.name));
            loses_source
                && ddl::view(live, &new.sql).is_ok_and(|converted| {
                    !same_words(&converted, &new.sql)
                        || !ddl::typed_constants(live, &old.sql).is_empty()
                })
        };
        same.iter().filter(|(old, new)| !is_outdated(old, new)).map(|(old, _)| &*old.name).collect()
    }

    fn converted(&self, view: &str) -> String {
        ddl::view(self.live, view).unwrap_or_else(|_| view.to_owned())
    }

    /// Whether some interface would store the view that is `written` as `stored`.
    fn is_stored_as(&self, setting: &Setting, written: &str, stored: &str) -> bool {
        let converted = self.converted(written);
        // The third release's PostgreSQL port listed the columns of some `*`, and did no more.
        let same_when_listed = || {
            let listed = setting.listed(&converted);
            listed != converted && setting.same(&listed, &setting.listed(stored))
        };
        setting.same(&converted, stored)
            || as_in_postgres(&setting.conn, &setting.catalog, written)
                .is_ok_and(|it| setting.same(&self.converted(&it), stored))
            || same_when_listed()
    }
}

/// The catalog without the tables that no view names, which would only take time to create.
fn read_by_views(catalog: &Catalog) -> Catalog {
    let words: Vec<_> = catalog.views.iter().flat_map(|view| tokenize(&view.sql)).collect();
    let tables = catalog.named_in(&words).0.into_iter().cloned().collect();
    let mut read = Catalog { tables, ..catalog.clone() };
    read.indexes.retain(|index| read.tables.iter().any(|it| it.name == index.table));
    read
}

fn same_words(one: &str, other: &str) -> bool {
    canonical(&tokenize(one)) == canonical(&tokenize(other))
}
