//! Adds explicit values to a write for timestamp columns whose default reads the
//! [clock](super::clock).

use std::ops::Range;

use super::reader::Reader;
use super::relations::{Target, Targets};
use super::rewrite::Edit;
use crate::lexer::{items, outermost};
use crate::quote;

/// The name that an `INSERT`'s query gets.
const UNSTAMPED: &str = "\"rows to stamp\"";

/// The default that `OR REPLACE` stores in place of a NULL.
fn for_null<'t>(target: &Option<&'t Target>) -> Option<&'t str> {
    target.filter(|it| it.not_null)?.exact_default.as_deref()
}

impl Reader<'_> {
    /// For an `INSERT` of the `given` columns, whose `list` may have no tokens.
    pub fn give_defaults(
        &mut self,
        targets: &Targets,
        given: &[Option<&Target>],
        [list, rows]: [Range<usize>; 2],
        replaces: bool,
    ) {
        let tokens = &self.tokens[rows.clone()];
        let gives_none = tokens[0].is("DEFAULT");
        let (mut names, mut values) = (String::new(), String::new());
        for target in targets {
            if let Some(default) = &target.exact_default
                && (gives_none || given.iter().flatten().all(|it| it.name != target.name))
            {
                names.extend([", ", &quote(&target.name)]);
                values.extend([", ", default]);
            }
        }
        let replaces = replaces && given.iter().any(|it| for_null(it).is_some());
        if names.is_empty() && !replaces {
            return;
        }
        if gives_none {
            return self.replace(rows, format!(" ({}) VALUES ({})", &names[2..], &values[2..]));
        }
        if !list.is_empty() {
            self.replace(list.end - 1..list.end, names + ")");
        }
        if tokens[0].is("VALUES") && outermost(&tokens[1..]).all(|(_, it)| it.is(",")) {
            for row in self.item_sites(rows.start + 1..rows.end) {
                if replaces {
                    self.default_nulls(given, row.start + 1..row.end - 1);
                }
                self.replace(row.end - 1..row.end, format!("{values})"));
            }
            return;
        }
        let places: Vec<_> = (0..given.len()).map(|at| quote(&at.to_string())).collect();
        let result = |(place, target): (&String, _)| match for_null(target).filter(|_| replaces) {
            Some(default) => format!("coalesce({place}, {default})"),
            None => place.clone(),
        };
        let results = places.iter().zip(given).map(result).collect::<Vec<_>>().join(", ");
        let before = format!(" WITH {UNSTAMPED} ({}) AS (", places.join(", "));
        // Without the condition, an `ON CONFLICT` would be read as a join's.
        let after = format!(") SELECT {results}{values} FROM {UNSTAMPED} WHERE 1 ");
        self.defaults.push((rows, Edit { before, instead: None, after }));
    }

    /// For the value or the row that an `UPDATE OR REPLACE` assigns to these columns.
    pub fn default_assigned_nulls(&mut self, assigned: &[Option<&Target>], site: Range<usize>) {
        if assigned.len() == 1 {
            self.default_nulls(assigned, site);
        } else if site.len() > 2
            && !self.tokens[site.start + 1].is_any(&["SELECT", "VALUES", "WITH"])
        {
            self.default_nulls(assigned, site.start + 1..site.end - 1);
        }
    }

    fn default_nulls(&mut self, targets: &[Option<&Target>], values: Range<usize>) {
        let sites = self.item_sites(values);
        for (target, site) in targets.iter().zip(&sites).filter(|_| sites.len() == targets.len()) {
            if let Some(default) = for_null(target) {
                let (before, after) = (" coalesce(".into(), format!(", {default})"));
                self.defaults.push((site.clone(), Edit { before, instead: None, after }));
            }
        }
    }

    fn item_sites(&self, list: Range<usize>) -> Vec<Range<usize>> {
        let mut next = list.start;
        let site = |item: &[_]| {
            next += item.len() + 1;
            next - item.len() - 1..next - 1
        };
        items(&self.tokens[list]).into_iter().map(site).collect()
    }

    fn replace(&mut self, site: Range<usize>, text: String) {
        self.defaults.push((site, Edit { instead: Some(text), ..Edit::default() }));
    }
}
