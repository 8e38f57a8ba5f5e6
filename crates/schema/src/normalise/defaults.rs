//! Adds explicit values to a write for timestamp columns whose default reads the
//! [clock](super::clock).

use std::ops::Range;

use super::enclosure::place;
use super::flow::{Id, Nature, Role};
use super::reader::Reader;
use super::relations::{Target, Targets};
use super::rewrite::Edit;
use crate::lexer::items;
use crate::quote;

/// The default that `OR REPLACE` stores in place of a NULL.
fn for_null<'t>(target: &Option<&'t Target>) -> Option<&'t str> {
    target.filter(|it| it.not_null)?.exact_default.as_deref()
}

fn or_default(default: &str) -> (String, String) {
    (" coalesce(".into(), format!(", {default})"))
}

impl Reader<'_> {
    /// For an `INSERT` that gives these `values` to the `given` columns, whose `list` may have no
    /// tokens. Its query has just been read.
    pub fn give_defaults(
        &mut self,
        targets: &Targets,
        (given, values): (&[Option<&Target>], &[Id]),
        [list, rows]: [Range<usize>; 2],
        replaces: bool,
    ) {
        let gives_none = self.tokens[rows.start].is("DEFAULT");
        let (mut names, mut defaults) = (String::new(), Vec::new());
        for target in targets {
            if let Some(default) = &target.exact_default
                && (gives_none || given.iter().flatten().all(|it| it.name != target.name))
            {
                names.extend([", ", &quote(&target.name)]);
                defaults.push(default.as_str());
            }
        }
        if gives_none && !defaults.is_empty() {
            let text = format!(" ({}) VALUES ({})", &names[2..], defaults.join(", "));
            return self.replace(rows, text);
        }
        if !defaults.is_empty() {
            self.replace(list.end - 1..list.end, names + ")");
            self.add_results(values, &defaults);
        }
        for (at, (&value, target)) in values.iter().zip(given).enumerate() {
            if let Some(default) = for_null(target).filter(|_| replaces) {
                self.default_null_result(at, value, default);
            }
        }
    }

    /// Adds the defaults to each arm and row. A query that became a subquery might give other values.
    fn add_results(&mut self, values: &[Id], defaults: &[&str]) {
        // A random one would tell equal rows apart.
        let is_random = |default: &&str| default.to_ascii_lowercase().contains("random");
        let are_outside = self.shape.drops_duplicates() && defaults.iter().any(is_random);
        let after = format!(", {} ", defaults.join(", "));
        for site in self.shape.lists.iter().filter(|_| !are_outside) {
            self.additions.push((site.clone(), Edit { after: after.clone(), ..Edit::default() }));
        }
        let blank = self.flow.add(Nature::Null, Role::Whole, 0..0, &[]);
        let Some((columns, enclosure)) = self.enclosure() else { return };
        for (at, default) in (values.len()..).zip(defaults) {
            let text = if are_outside { default.to_string() } else { place(at) };
            columns.push((blank, at.to_string().into(), text));
        }
        enclosure.is_needed |= are_outside;
        enclosure.width += if are_outside { 0 } else { defaults.len() };
    }

    fn default_null_result(&mut self, at: usize, value: Id, default: &str) {
        if let Some((columns, enclosure)) = self.enclosure()
            && columns[at].0 == value
        {
            columns[at].2 = format!("coalesce({}, {default})", columns[at].2);
            enclosure.is_needed = true;
            return;
        }
        self.calls.extend(self.flow.arms(value).map(|arm| (arm, or_default(default))));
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
                self.default_null(site.clone(), default);
            }
        }
    }

    fn default_null(&mut self, site: Range<usize>, default: &str) {
        let (before, after) = or_default(default);
        self.additions.push((site, Edit { before, instead: None, after }));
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
        self.additions.push((site, Edit { instead: Some(text), ..Edit::default() }));
    }
}
