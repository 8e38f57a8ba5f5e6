//! Brings views and virtual columns of 0.3.0 and earlier up to today's rules.
//!
//! They lack [guards], so a program with an older SQLite computes other values than the node. And
//! such a view compares timestamps with a clock of whole seconds, so that programs miss fresh rows.

use super::{Draft, doubt_in_column};
use crate::lexer::tokenize;
use crate::normalise::ddl;
use crate::normalise::portable::doubt_in_view;
use crate::syntax::TableSyntax;
use crate::{Catalog, Change, Error, Generated, Table, View, guards, oldest, quote};

impl Change {
    /// Gives them the guards and clocks that they would get if they were created again. It touches no
    /// row, and is absent if all have those.
    pub fn renewal(catalog: &Catalog) -> Result<Option<Self>, Error> {
        let tables = catalog.tables.iter().filter_map(|it| Some((it, renewed_table(it)?)));
        let views = catalog.views.iter().filter_map(|it| Some((it, renewed_view(catalog, it)?)));
        let (tables, views) = (Vec::from_iter(tables), Vec::from_iter(views));
        if tables.is_empty() && views.is_empty() {
            return Ok(None);
        }
        let mut draft = Draft::new(catalog)?;
        tables.into_iter().try_for_each(|(table, sql)| draft.restate(table, sql))?;
        for (view, sql) in views {
            draft.run(format!("DROP VIEW {}", quote(&view.name)), None, None)?;
            draft.run(sql, None, None)?;
        }
        draft.change.room().map(|_| Some(draft.change))
    }
}

fn renewed_table(table: &Table) -> Option<String> {
    let tokens = tokenize(&table.sql);
    let doubtful =
        table.columns.iter().zip(TableSyntax::parse(&tokens)?.columns).filter(|(it, _)| {
            it.generated == Some(Generated::Virtual) && doubt_in_column(table, it).is_some()
        });
    let starts = doubtful.filter_map(|(_, definition)| guards::expression_start(definition));
    Some(guards::marked(&table.sql, starts)).filter(|it| *it != table.sql)
}

/// Its constants stay as they are, since converting them would change its rows.
/// One that today's rules would refuse still gets its guards.
fn renewed_view(catalog: &Catalog, view: &View) -> Option<String> {
    let convert = |sql: &str| {
        ddl::view(catalog, sql).ok().and_then(|_| ddl::view_with_portable_clocks(catalog, sql))
    };
    let converted = convert(&view.sql);
    let is_final = |sql: &str| convert(sql).is_some_and(|again| again == sql);
    let converted = converted
        .filter(|it| *it != view.sql && oldest::check_depth(&tokenize(it)).is_ok() && is_final(it));
    let sql = converted.as_ref().unwrap_or(&view.sql);
    let is_doubtful = doubt_in_view(catalog, sql).is_some();
    let marked = guards::marked(sql, guards::query_start(&tokenize(sql)).filter(|_| is_doubtful));
    Some(marked).filter(|it| *it != view.sql)
}
