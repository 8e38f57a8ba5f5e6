//! Finds the parts of a query that depend on scan order: `group_concat`, a sum, a bare column
//! beside an aggregate, `LIMIT`, and the choice between two equal values. For those, a rewritten
//! statement gives the same result only if SQLite uses the same query plan.

use std::collections::{BTreeSet, HashSet};

use meshrow_schema::lexer::{render, tokenize};

use super::parse::aggregate_calls;
use super::route::Route;
use super::select::{Rows, Select, Shape};
use crate::aggregate::Function;

/// The sources whose order matters, by their names in lower case.
#[derive(Default)]
pub struct Order {
    /// Those that SQLite plans together with the query around them.
    joined: BTreeSet<String>,
    /// Those of subqueries in expressions, which it plans alone.
    apart: BTreeSet<String>,
}

impl Order {
    pub fn note(&mut self, select: &Select, is_in_expression: bool) {
        for source in &select.sources {
            let names = if is_in_expression { &mut self.apart } else { &mut self.joined };
            names.insert(source.alias.to_ascii_lowercase());
            if let Rows::Nested(nested) = &source.rows {
                nested.arms.iter().for_each(|arm| self.note(arm, is_in_expression));
            }
        }
    }

    pub fn is_free(&self) -> bool {
        self.joined.is_empty() && self.apart.is_empty()
    }

    pub fn is_kept(&self, written: &Route, rewritten: &Route) -> bool {
        (self.joined.is_empty() || written.agrees_with(rewritten, &self.joined))
            && !written.makes_index(&self.apart)
            && !rewritten.makes_index(&self.apart)
    }
}

/// Whether the `SELECT`'s values may depend on the order of its rows. `is_exact` says whether equal
/// values of an expression are the same.
pub fn matters(
    select: &Select,
    aggregates: &HashSet<String>,
    is_exact: impl Fn(&str) -> bool,
) -> bool {
    let items = || select.items.iter().map(|item| &*item.expression);
    let varies = |expression: &str| {
        let (tokens, mut done) = (tokenize(expression), 0);
        let mut outside = Vec::new();
        for call in aggregate_calls(&tokens, aggregates) {
            let argument = &tokens[call.start + 2..call.end - 1];
            let chooses = match Function::named(&tokens[call.start].unquoted()) {
                // Any column may hold reals, and a sum of those is rounded on its way.
                None | Some(Function::Sum | Function::Total | Function::Avg) => return true,
                Some(Function::Count) => false,
                Some(Function::Min | Function::Max) => true,
            };
            if chooses && !is_exact(&render(argument)) {
                return true;
            }
            outside.extend(select.columns_in(tokens.get(done..call.start).unwrap_or_default()));
            let has_filter = tokens.get(call.end).is_some_and(|word| word.is("FILTER"));
            let filter = has_filter.then(|| meshrow_schema::lexer::closing(&tokens, call.end + 1));
            done = filter.flatten().unwrap_or(call.end).max(done);
        }
        outside.extend(select.columns_in(&tokens[done..]));
        !outside.iter().all(|column| select.is_grouped_by(column))
    };
    select.distinct && !items().all(&is_exact)
        || match select.shape {
            Shape::Plain => false,
            Shape::Entangled => true,
            Shape::Grouped | Shape::Total => {
                !select.group_terms().into_iter().all(&is_exact)
                    || items().chain([&*select.having]).any(varies)
            }
        }
}
