//! One version of the schema, and the means to compile statements against it without running them.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use meshrow_node::Node;
use meshrow_node::block_in_place;
use meshrow_schema::lexer::tokenize;
use meshrow_schema::{Catalog, quote};
use meshrow_store::{Describer, Description, MEMBERS_TABLE};
use parking_lot::Mutex;

use crate::catalog::Objects;
use crate::error::Result;
use crate::sql::Typer;
use crate::translate::query_of;
use crate::types::{Field, Type};

/// A longer statement takes too long to compile on a thread that other clients need.
pub(crate) const QUICK_SQL_BYTES: usize = 8 << 10;
const IDLE_DESCRIBERS: usize = 4;

pub(crate) struct Schema {
    /// Different for every schema in this process.
    pub id: u64,
    pub stored: Arc<meshrow_store::Schema>,
    /// See [`meshrow_store::Schema::spelling_out_columns`].
    pub spelt_out: Arc<meshrow_store::Schema>,
    pub catalog: Arc<Catalog>,
    idle: Mutex<Vec<Describer>>,
    objects: OnceLock<Objects>,
}

/// A column of a view.
pub(crate) struct ViewColumn {
    pub name: String,
    /// For a computed column, the type that its expression gives in SQLite, if that can be told.
    pub declared_type: String,
    /// The stored columns that it may show are held to their type's one form.
    pub is_regular: bool,
    /// Its expression is a comparison or the like.
    pub is_test: bool,
}

impl Schema {
    pub fn new(stored: Arc<meshrow_store::Schema>) -> Arc<Self> {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        let (id, catalog) = (NEXT_ID.fetch_add(1, Relaxed), stored.catalog().clone());
        let spelt_out = stored.spelling_out_columns();
        Arc::new(Self {
            id,
            stored,
            spelt_out,
            catalog,
            idle: Mutex::default(),
            objects: OnceLock::new(),
        })
    }

    /// What PostgreSQL's catalog shows of it.
    pub fn objects(&self) -> &Objects {
        self.objects.get_or_init(|| Objects::of(self))
    }

    /// Nothing, if no view has this name. The members table counts as one.
    pub fn view_columns(&self, name: &str) -> Result<Option<Vec<ViewColumn>>> {
        let Some(view) = self.catalog.views.iter().find(|it| it.name.eq_ignore_ascii_case(name))
        else {
            return (name == MEMBERS_TABLE).then(|| self.members_columns()).transpose();
        };
        let tokens = tokenize(&view.sql);
        let description = self.describe(&format!("SELECT * FROM {}", quote(name)))?;
        let is_regular = |declared: &str| {
            self.catalog.named_in(&tokens).0.iter().all(|table| {
                let alike = table.columns.iter().filter(|it| it.declared_type == declared).count();
                let regular = table.regular_columns();
                regular.iter().filter(|(it, _)| it.declared_type == declared).count() == alike
            })
        };
        let typer = Typer::new(query_of(&tokens), &description, &self.catalog, &[]);
        let tests = typer.tests();
        let column = |(at, Field { name, kind }): (usize, Field)| {
            let declared = &description.columns[at].1;
            // A sum or a count of integers stays an integer when it is summed again.
            let computed =
                kind.map(|kind| if kind == Type::Int8 { "integer" } else { kind.name() });
            let declared_type = declared.as_deref().or(computed).unwrap_or_default().to_owned();
            let has_form =
                crate::translate::column_type(&declared_type).is_some_and(Type::has_one_form);
            let is_regular = has_form && is_regular(&declared_type);
            ViewColumn { name, is_regular, is_test: tests[at], declared_type }
        };
        Ok(Some(typer.fields().into_iter().enumerate().map(column).collect()))
    }

    fn members_columns(&self) -> Result<Vec<ViewColumn>> {
        let column = |(name, declared): (String, Option<String>)| {
            let declared_type = declared.unwrap_or_default();
            ViewColumn {
                name,
                is_regular: declared_type == "BOOLEAN",
                is_test: false,
                declared_type,
            }
        };
        let description = self.describe(&format!("SELECT * FROM {MEMBERS_TABLE}"))?;
        Ok(description.columns.into_iter().map(column).collect())
    }

    pub fn describe(&self, sql: &str) -> Result<Description> {
        self.with_describer(|it| it.describe(sql))
    }

    /// See [`Describer::compute`].
    pub fn compute(&self, sql: &str) -> Result<()> {
        self.with_describer(|it| it.compute(sql))
    }

    fn with_describer<T>(
        &self,
        work: impl FnOnce(&mut Describer) -> meshrow_store::Result<T>,
    ) -> Result<T> {
        let idle = self.idle.lock().pop();
        let mut describer = match idle {
            Some(describer) => describer,
            None => block_in_place(|| Describer::new(&self.catalog))?,
        };
        let outcome = work(&mut describer);
        let mut idle = self.idle.lock();
        if idle.len() < IDLE_DESCRIBERS {
            idle.push(describer);
        }
        Ok(outcome?)
    }
}

/// The node's live schema, loaded once for all sessions.
#[derive(Default)]
pub(crate) struct Schemas(tokio::sync::Mutex<Option<(u64, Arc<Schema>)>>);

impl Schemas {
    /// The schema of edition `number`, or a later one. Readers see a change just before the
    /// number moves, so if they have `differed` it is read again in any case.
    pub async fn live(&self, node: &Node, number: u64, differed: bool) -> Result<Arc<Schema>> {
        let mut latest = self.0.lock().await;
        if let Some((_, schema)) = latest.as_ref().filter(|it| it.0 == number && !differed) {
            return Ok(schema.clone());
        }
        let stored = node.schema().await?;
        let known = latest.take().map(|(_, schema)| schema).filter(|it| it.stored == stored);
        Ok(latest.insert((number, known.unwrap_or_else(|| Schema::new(stored)))).1.clone())
    }
}
