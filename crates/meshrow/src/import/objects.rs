//! Creates the file's tables, views and indexes in the fleet.

use anyhow::{Context, Result};
use meshrow_client::Client;
use meshrow_schema::lexer::{render, tokenize};
use meshrow_schema::{Catalog, View, plan, target_of};

use super::source::{Object, Source};
use crate::terminal::remark;

/// A table of this many rows gets its indexes after them, which is several times quicker.
const MANY_ROWS: u64 = 20_000;

/// A table that the fleet has already is left as it is, with its own indexes.
///
/// Gives the statements that are left for [`create_indexes`]. If it `resumes`, those include the ones
/// that an earlier import of the file did not get to.
pub async fn create_missing(
    client: &Client,
    source: &Source,
    live: &Catalog,
    resumes: bool,
) -> Result<Vec<String>> {
    let has_view = |name: &str| live.views.iter().any(|view| view.name.eq_ignore_ascii_case(name));
    let is_missing = |it: &&Object| live.table(&it.table).is_none() && !has_view(&it.table);
    let is_late = |it: &&Object| {
        it.sql.starts_with("CREATE INDEX")
            && source.tables.iter().any(|table| table.name == it.table && table.rows >= MANY_ROWS)
    };
    let texts = |objects: Vec<&Object>| Vec::from_iter(objects.iter().map(|it| it.sql.clone()));
    let missing = || source.objects.iter().filter(is_missing);
    let (late, early) = missing().partition(is_late);
    let (mut early, mut late, all) = (texts(early), texts(late), texts(missing().collect()));
    if !late.is_empty() && !can_follow(live, &early, &late) {
        (early, late) = (all, Vec::new());
    }
    if !early.is_empty() {
        let advice = "nothing was imported. Create the table yourself in a form that replicates, \
                      or leave it out with --table";
        client.migrate(&early).await.context(advice)?;
    }
    let was_left = |index: &&Object| {
        let table = source.objects.iter().find(|it| it.table == index.table).map(|it| &it.sql);
        let made = Catalog::from_ddl(table.as_slice()).unwrap_or_default();
        live.table(&index.table)
            .zip(made.tables.first())
            .is_some_and(|(it, made)| it.sql == made.sql)
            && target_of(&index.sql).is_some_and(|name| !live.has_name(&name))
    };
    let left = source.objects.iter().filter(|_| resumes).filter(is_late).filter(was_left);
    let left = texts(left.collect());
    let is_skipped = |it: &&Object| {
        !is_missing(it)
            && !it.sql.starts_with("CREATE TABLE")
            && !left.contains(&it.sql)
            && live.statements().all(|own| own != it.sql)
    };
    for Object { table, sql } in source.objects.iter().filter(is_skipped) {
        let start = String::from_iter(render(&tokenize(sql)).chars().take(80));
        remark(format!("Left out, since the fleet has its own {table}: {start}"));
    }
    Ok([late, left].concat())
}

/// The names of the file's views that could give other rows once the fleet has created them.
pub fn changed_views<'s>(source: &'s Source, live: &Catalog) -> Vec<&'s str> {
    let (mut catalog, mut views) = (live.clone(), Vec::new());
    for Object { table: name, sql } in source.objects.iter().filter(|it| !live.has_name(&it.table))
    {
        if sql.starts_with("CREATE VIEW") {
            views.push(name.as_str());
            catalog.views.push(View { name: name.clone(), sql: sql.clone() });
        } else if sql.starts_with("CREATE TABLE") {
            // A table that cannot replicate is refused when it is created.
            catalog.tables.extend(Catalog::from_ddl(&[sql]).unwrap_or_default().tables);
        }
    }
    let added = views.into_iter().zip(&catalog.views[live.views.len()..]);
    added.filter(|(_, view)| view.is_unconverted(&catalog)).map(|(name, _)| name).collect()
}

/// Whether the indexes come out the same in a change of their own, for which the rules are stricter.
fn can_follow(live: &Catalog, early: &[String], late: &[String]) -> bool {
    let outcomes = || {
        let together = plan(live, &[early, late].concat()).ok()?;
        let first = plan(live, early).ok()?;
        let between = Vec::from_iter(live.statements().chain(first.statements()));
        let second = plan(&Catalog::from_stored(&between).ok()?, late).ok()?;
        Some(together.statements().eq(first.statements().chain(second.statements())))
    };
    outcomes() == Some(true)
}

pub async fn create_indexes(client: &Client, ddl: &[String]) -> Result<()> {
    if !ddl.is_empty() {
        let _bar = meshrow_progress::stage("Building indexes".into(), None);
        let advice =
            "the rows are in, but their indexes are not; mend the cause, and go on with --replace";
        client.migrate(ddl).await.context(advice)?.notes.into_iter().for_each(remark);
    }
    Ok(())
}
