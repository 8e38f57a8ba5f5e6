//! Keeps an upsert's fresh JSON from becoming a string.
//!
//! SQLite marks what a JSON function gives, so that the next one embeds it and does not quote it. The
//! mark reaches `excluded.c` unless the rows pass through a temporary table. On a node all but a single
//! row of `VALUES` do, because of the triggers that capture them.

use meshrow_values::UNMARKED;

use super::flow::{Id, Nature, Role};
use super::queries::Output;
use super::reader::Reader;
use super::relations::Target;
use crate::lexer::{Token, outermost};

/// What follows `json` or `jsonb` in the names of the functions that heed the mark.
const EMBEDDING: &[&str] = &[
    "_array",
    "_array_insert",
    "_group_array",
    "_group_object",
    "_insert",
    "_object",
    "_quote",
    "_replace",
    "_set",
];
/// What follows `json` in the names of the others whose result always has it.
const MARKING: &[&str] = &["", "_patch", "_remove"];

/// `name` is in lower case.
pub(super) fn embeds(name: &str) -> bool {
    let rest = name.strip_prefix("jsonb").or_else(|| name.strip_prefix("json"));
    rest.is_some_and(|rest| EMBEDDING.contains(&rest))
}

#[derive(Clone, Copy, PartialEq)]
enum Marked {
    Never,
    Sometimes,
    Always,
}

/// A value on its way to become another.
#[derive(Clone, Copy)]
struct Passed {
    id: Id,
    is_cast: bool,
    /// It leaves a subquery. A call's result loses its mark there, and `excluded.c` may keep its own.
    is_nested: bool,
}

/// The rows of an `INSERT` that a node reads into a temporary table.
pub(super) struct Staged {
    results: Vec<Id>,
    /// Whether SQLite would do so too depends on its plan.
    is_in_doubt: bool,
    /// It has `GROUP BY`, whose terms may pass through a sorter.
    groups: bool,
    /// Those terms may repeat a result's JSON.
    groups_by_json: bool,
}

impl Reader<'_> {
    /// For the query that has just been read. Nothing if any SQLite treats its rows as a node does.
    pub fn staged(&self, outputs: &[Output], table: &str) -> Option<Staged> {
        let text = &self.tokens[self.shape.site.clone()];
        let is_one_row = text[0].is("VALUES") && self.shape.lists.len() == 1;
        if is_one_row || self.named.iter().any(|it| it.name == table) {
            return None;
        }
        let is_in_doubt = self.shape.merges
            || self.shape.is_compound && outermost(text).any(|(_, it)| it.is("VALUES"))
            || outermost(text).any(|(_, it)| it.is("ORDER"))
            || text.iter().any(|it| it.is("OVER"))
            || self.named.iter().any(|it| !self.relations.targets.contains_key(&it.name));
        let group = outermost(text).find(|(_, it)| it.is("GROUP"));
        let is_json =
            |it: &Token| it.is("->") || it.unquoted().to_ascii_lowercase().starts_with("json");
        let groups_by_json = group.is_some_and(|(at, _)| text[at..].iter().any(is_json));
        let results = outputs.iter().map(|it| it.value).collect();
        Some(Staged { results, is_in_doubt, groups: group.is_some(), groups_by_json })
    }

    /// Gives the mark back where `excluded.c` is among the `embedded` values, if all rows had it.
    /// Otherwise a row that had it fails the statement.
    pub fn keep_marks(&mut self, staged: &Staged, given: &[Option<&Target>], embedded: &[Id]) {
        let mut uses = vec![Vec::new(); given.len()];
        for Passed { id, is_nested, .. } in embedded.iter().flat_map(|&id| self.passed_on(id)) {
            if let [table, _, column] = &self.tokens[self.flow.values[id].place()]
                && self.flow.values[id].role == Role::Name
                && table.unquoted().eq_ignore_ascii_case("excluded")
            {
                let is_it = |it: &Target| it.name.eq_ignore_ascii_case(&column.unquoted());
                let at = given.iter().position(|it| it.is_some_and(is_it));
                at.inspect(|&at| uses[at].push((id, is_nested)));
            }
        }
        for (&result, uses) in staged.results.iter().zip(uses).filter(|it| !it.1.is_empty()) {
            let mut sources = self.passed_on(result);
            sources.retain(|it| self.flow.nature(it.id) != Nature::Null);
            let marked =
                |it: &Passed| if it.is_nested { Marked::Never } else { self.marked(it.id) };
            let may_be_term = staged.groups_by_json || staged.groups && self.flow.is_reused(result);
            let is_sure = |it: &Passed| {
                marked(it) == Marked::Always
                    && !it.is_cast
                    && (!may_be_term || self.is_aggregate(it.id))
            };
            if !staged.is_in_doubt && sources.iter().all(is_sure) && !uses.iter().any(|it| it.1) {
                uses.into_iter().for_each(|(id, _)| self.call_on(id, "json"));
                continue;
            }
            sources.retain(|it| marked(it) != Marked::Never);
            sources.into_iter().for_each(|it| self.call_on(it.id, UNMARKED));
        }
    }

    fn call_on(&mut self, id: Id, function: &str) {
        self.calls.push((id, (format!(" {function}("), ")".into())));
    }

    /// The values whose mark this one may have.
    fn passed_on(&self, id: Id) -> Vec<Passed> {
        let (mut found, mut pending) =
            (Vec::new(), vec![Passed { id, is_cast: false, is_nested: false }]);
        while let Some(it) = pending.pop() {
            if matches!(self.flow.values[it.id].role, Role::Choice | Role::Tested) {
                let is_nested = it.is_nested || self.is_subquery(it.id);
                pending.extend(self.flow.parts(it.id).map(|id| Passed { id, is_nested, ..it }));
            } else if let Some(&id) = self.casts.get(&it.id) {
                pending.push(Passed { id, is_cast: true, ..it });
            } else {
                found.push(it);
            }
        }
        found
    }

    fn is_aggregate(&self, id: Id) -> bool {
        let first = self.tokens[self.flow.values[id].place()].first();
        first.is_some_and(|it| it.is_any(&["json_group_array", "json_group_object"]))
    }

    fn marked(&self, id: Id) -> Marked {
        let value = &self.flow.values[id];
        let text = &self.tokens[value.place()];
        if value.role == Role::Name {
            let is_listed = value.nature == Nature::Given && !value.has_parts() && !text.is_empty();
            return if is_listed { Marked::Sometimes } else { Marked::Never };
        }
        let words: Vec<_> = outermost(text).map(|(_, it)| it).collect();
        let (Role::Whole, Nature::Computed, [first, ..]) = (value.role, value.nature, &words[..])
        else {
            return Marked::Never;
        };
        if let Some(last) = words.iter().rfind(|it| it.is_any(&["||", "->", "->>"])) {
            return if last.is("->") { Marked::Always } else { Marked::Never };
        }
        let name = first.unquoted().to_ascii_lowercase();
        match name.strip_prefix("json") {
            Some(end) if EMBEDDING.contains(&end) || MARKING.contains(&end) => Marked::Always,
            Some("_extract") => Marked::Sometimes,
            _ => Marked::Never,
        }
    }
}
