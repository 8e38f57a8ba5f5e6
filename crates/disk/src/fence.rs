//! Keeps this node's writes in series with the rows of a migration.
//!
//! Those rows are made before the vote and applied after it. Meanwhile a write to one of their
//! tables waits, as it would for a lock. Writes to other tables go on.

use std::collections::BTreeSet;
use std::sync::Arc;

use meshrow_api::ApiError;
use meshrow_schema::Catalog;
use meshrow_schema::lexer::tokenize;
use meshrow_store::Request;

use crate::queue::{Terms, Work};
use crate::shared::Shared;

/// The ids of tables.
pub type Tables = BTreeSet<u32>;

/// While it lives, this node's writes that name one of its tables wait.
pub struct Fence {
    shared: Arc<Shared>,
    tables: Arc<Tables>,
}

impl Fence {
    /// Fences the tables that `request` may use after `ddl`. It blocks until every write that has
    /// begun on them is committed.
    pub fn raise(
        shared: &Arc<Shared>,
        ddl: &[String],
        request: &Request,
    ) -> Result<Self, ApiError> {
        let catalog = shared.on_writer(|writer| Ok(writer.replica.db.catalog().clone()))?;
        // These give an existing table another name, by which the request may know it.
        let names_anew = |sql: &&str| tokenize(sql).iter().any(|it| it.is_any(&["RENAME", "VIEW"]));
        let aliases = ddl.iter().map(String::as_str).filter(names_anew);
        let tables = Arc::new(named(&catalog, request.sql().chain(aliases)).collect::<Tables>());
        shared.queue.lock().fences.push(tables.clone());
        let fence = Self { shared: shared.clone(), tables };
        // No write passes one that is running, so the answer to an empty one comes after that.
        let empty =
            Work::Client(Arc::new(Request::Statements(Vec::new())), std::time::Duration::MAX);
        let answer = shared.submit(empty, Terms::default())?.blocking_recv();
        answer.map_err(|_| shared.queue.lock().refusal())?.map(|_| fence)
    }
}

impl Drop for Fence {
    fn drop(&mut self) {
        let mut queue = self.shared.queue.lock();
        queue.fences.retain(|tables| !Arc::ptr_eq(tables, &self.tables));
        queue.schedule.release();
        drop(queue);
        self.shared.wake.notify_one();
    }
}

/// Whether the work must wait for one of these fences.
pub fn stops(fences: &[Arc<Tables>], catalog: &Catalog, work: &Work) -> bool {
    match work {
        _ if fences.is_empty() => false,
        Work::Client(request, _) | Work::Heavy(request, _) | Work::Slow(request, _) => {
            named(catalog, request.sql()).any(|id| fences.iter().any(|it| it.contains(&id)))
        }
        Work::Replay(_) => true,
        Work::Aside(_) => false,
    }
}

fn named<'a>(catalog: &Catalog, sql: impl Iterator<Item = &'a str>) -> impl Iterator<Item = u32> {
    sql.flat_map(|sql| catalog.named_in(&tokenize(sql)).0).map(|table| table.id)
}
