//! One version of the schema, and the means to compile statements against it without running them.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use meshrow_node::Node;
use meshrow_schema::Catalog;
use meshrow_store::{Describer, Description};
use parking_lot::Mutex;
use tokio::task::block_in_place;

use crate::error::Result;

/// A longer statement takes too long to compile on a thread that other clients need.
pub(crate) const QUICK_SQL_BYTES: usize = 8 << 10;
const IDLE_DESCRIBERS: usize = 4;

pub(crate) struct Schema {
    /// Different for every schema in this process.
    pub id: u64,
    pub catalog: Catalog,
    idle: Mutex<Vec<Describer>>,
}

impl Schema {
    pub fn new(catalog: Catalog) -> Arc<Self> {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        Arc::new(Self { id: NEXT_ID.fetch_add(1, Relaxed), catalog, idle: Mutex::default() })
    }

    pub fn describe(&self, sql: &str) -> Result<Description> {
        let idle = self.idle.lock().pop();
        let mut describer = match idle {
            Some(describer) => describer,
            None => block_in_place(|| Describer::new(&self.catalog))?,
        };
        let description = describer.describe(sql);
        let mut idle = self.idle.lock();
        if idle.len() < IDLE_DESCRIBERS {
            idle.push(describer);
        }
        Ok(description?)
    }
}

/// The node's live schema, loaded once for all sessions.
#[derive(Default)]
pub(crate) struct Schemas(tokio::sync::Mutex<Option<(u64, Arc<Schema>)>>);

impl Schemas {
    /// The schema as of decree `number`, or a later one.
    pub async fn live(&self, node: &Node, number: u64) -> Result<Arc<Schema>> {
        let mut latest = self.0.lock().await;
        match &*latest {
            Some((loaded, schema)) if *loaded == number => Ok(schema.clone()),
            _ => Ok(latest.insert((number, Schema::new(node.catalog().await?))).1.clone()),
        }
    }
}
