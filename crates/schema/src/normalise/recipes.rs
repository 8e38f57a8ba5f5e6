//! Caches how each statement was rewritten, so that a repeated one is not parsed again.

use std::borrow::Cow;

use foldhash::HashMap;
use meshrow_model::{Params, Statement};
use parking_lot::RwLock;

use super::rewrite::Conversions;
use super::{Needs, risks_json, risks_key};

/// A longer statement carries its data inline, and does not come again.
const MAX_SQL_BYTES: usize = 16 << 10;
/// Past this all are forgotten.
const MAX_BYTES: usize = 1 << 20;
/// About what a recipe takes besides its texts.
const OVERHEAD_BYTES: usize = 512;

#[derive(Default)]
pub(super) struct Recipes(RwLock<(HashMap<String, Vec<Recipe>>, usize)>);

struct Recipe {
    needs: Needs,
    shape: Shape,
    /// Present if the text changes.
    sql: Option<String>,
    conversions: Conversions,
}

/// All that the new text depends on of the parameters, as long as each can be converted.
#[derive(PartialEq)]
struct Shape {
    positional: Option<usize>,
    is_empty: bool,
    risks_json: bool,
    risks_key: bool,
}

impl Shape {
    fn of(params: &Params, needs: Needs) -> Self {
        Self {
            positional: if let Params::Positional(all) = params { Some(all.len()) } else { None },
            is_empty: params.is_empty(),
            risks_json: needs.json && risks_json(params),
            risks_key: needs.key && risks_key(params),
        }
    }
}

impl Recipes {
    pub fn follow<'a>(&self, statement: &'a Statement) -> Option<Cow<'a, Statement>> {
        let known = (statement.sql.len() <= MAX_SQL_BYTES).then(|| self.0.read())?;
        let fits = |it: &&Recipe| it.shape == Shape::of(&statement.params, it.needs);
        let recipe = known.0.get(&statement.sql)?.iter().find(fits)?;
        let params = recipe.conversions.repeat(&statement.params)?;
        Some(match (&recipe.sql, params) {
            (None, Cow::Borrowed(_)) => Cow::Borrowed(statement),
            (sql, params) => Cow::Owned(Statement::with_params(
                sql.as_ref().unwrap_or(&statement.sql).clone(),
                params.into_owned(),
            )),
        })
    }

    /// `sql` is the text that the statement got.
    pub fn learn(&self, statement: &Statement, needs: Needs, sql: &str, conversions: Conversions) {
        if statement.sql.len() > MAX_SQL_BYTES || conversions.has_failed {
            return;
        }
        let Some(mut known) = self.0.try_write() else { return };
        if known.1 > MAX_BYTES {
            *known = Default::default();
        }
        known.1 += OVERHEAD_BYTES + statement.sql.len() + sql.len() + conversions.size();
        let shape = Shape::of(&statement.params, needs);
        let sql = (sql != statement.sql).then(|| sql.to_owned());
        let recipes = known.0.entry(statement.sql.clone()).or_default();
        recipes.push(Recipe { needs, shape, sql, conversions });
    }
}
