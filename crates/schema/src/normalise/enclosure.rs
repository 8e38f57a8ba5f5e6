//! Converts a query's results outside it, where a conversion in their place would change its rows.
//!
//! A call has none of its argument's affinity and collation. So a result that its own query also
//! filters, groups or sorts by must stay as it is written.

use std::ops::Range;

use super::flow::{Id, Nature, Role, Value};
use super::queries::{Output, Star, StarColumn, Unlisted};
use super::reader::Reader;
use super::rewrite::{Edits, edit_at, excerpt};
use crate::error::refuse;
use crate::lexer::outermost;
use crate::syntax::Tokens;
use crate::{Error, quote};

/// The name that an enclosed query gets.
const ENCLOSED: &str = "\"rows to convert\"";

/// What the text of a query looks like.
#[derive(Clone, Default)]
pub(super) struct Shape {
    pub site: Range<usize>,
    /// Each `SELECT` up to its last result, and each row of a `VALUES` up to its last value.
    pub lists: Vec<Range<usize>>,
    /// The end of its last arm.
    pub arms_end: usize,
    pub is_compound: bool,
    /// It has `DISTINCT`.
    pub is_distinct: bool,
    /// It has `UNION` without `ALL`, `INTERSECT` or `EXCEPT`.
    pub merges: bool,
    /// Its last arm follows a `UNION` without `ALL`.
    pub ends_with_union: bool,
    /// Only its first row is used.
    pub gives_one_row: bool,
}

impl Shape {
    pub fn drops_duplicates(&self) -> bool {
        self.is_distinct || self.merges
    }
}

/// A query whose results can be converted around it.
pub(super) struct Enclosure {
    shape: Shape,
    results: Vec<Id>,
    /// How many columns it gives, with any defaults that are added to it.
    pub width: usize,
    /// It must be enclosed even if nothing is converted.
    pub is_needed: bool,
}

/// Every edit around a value in its own place must pass here. It is refused if the value's query would miss its
/// affinity or its collation. With `retypes` it is to be compared in a stored form, which has no collation.
pub(super) fn check_in_place(value: &Value, text: Tokens, retypes: bool) -> Result<(), Error> {
    check_affinity(value, text, retypes)?;
    // A JSON list's column has the default collation, which only another arm's could displace.
    let is_listed = value.nature == Nature::Given && !value.has_parts();
    let has_collation =
        is_cast(text) || value.role == Role::Name && (value.is_in_compound || !is_listed);
    if value.is_collated && has_collation && !retypes {
        refuse!(
            "{} must be converted, and its query also merges, groups or sorts rows by it. \
                 Select it from a subquery that does that",
            excerpt(text)
        );
    }
    Ok(())
}

fn check_affinity(value: &Value, text: Tokens, retypes: bool) -> Result<(), Error> {
    let is_subquery = value.has_parts() && text.first().is_some_and(|it| it.is("("));
    let is_column = value.role == Role::Name;
    let is_plain = value.nature.is_stored() || !retypes;
    if value.alias_uses > 0 && (is_cast(text) || is_plain && (is_column || is_subquery)) {
        refuse!(
            "{} must be converted, and its query also uses it by its alias. Repeat the \
                 expression in place of the alias",
            excerpt(text)
        );
    }
    Ok(())
}

fn is_cast(text: Tokens) -> bool {
    text.first().is_some_and(|it| it.is("CAST"))
}

impl Reader<'_> {
    /// The results of the query that has just been read. Those that must stay as they are, or `all`
    /// of them, are given as columns of a query around it.
    pub fn enclose(&mut self, outputs: &[Output], all: bool) -> Vec<Id> {
        let results: Vec<_> = outputs.iter().map(|output| output.value).collect();
        let is_of_star = |id: Id| {
            let value = &self.flow.values[id];
            value.role == Role::Name && value.site.is_empty()
        };
        let stays = |&id: &Id| all || self.flow.is_reused(id) || self.flow.arms(id).any(is_of_star);
        let stays: Vec<_> = results.iter().map(stays).collect();
        if !stays.contains(&true) {
            return results;
        }
        let outer = self.surround(&results);
        let pick = |at: usize| if stays[at] { outer[at] } else { results[at] };
        (0..results.len()).map(pick).collect()
    }

    /// The same for the query of an `INSERT` of this many columns.
    pub fn inserted(&mut self, outputs: &[Output], width: usize) -> Vec<Id> {
        if outputs.len() == width || self.stars.iter().all(|star| star.is_complete) {
            return self.enclose(outputs, self.shape.drops_duplicates());
        }
        // Behind a `*` of one of SQLite's own tables, nothing says which result is which column.
        let unknown = self.flow.add(Nature::Computed, Role::Whole, 0..0, &[]);
        self.surround(&vec![unknown; width])
    }

    /// The star around the query that has just been read, if it has one.
    pub fn enclosure(&mut self) -> Option<(&mut Vec<StarColumn>, &mut Enclosure)> {
        match self.stars.last_mut().filter(|it| it.site == self.shape.site)? {
            Star { columns, form: Unlisted::Query(enclosure), .. } => Some((columns, enclosure)),
            _ => None,
        }
    }

    /// Adds the star that selects these results of the query that has just been read.
    fn surround(&mut self, results: &[Id]) -> Vec<Id> {
        let column = |(at, &id): (usize, &Id)| {
            let outer = self.flow.add(self.flow.nature(id), Role::Name, 0..0, &[id]);
            (outer, at.to_string().into(), place(at))
        };
        let columns: Vec<_> = results.iter().enumerate().map(column).collect();
        let outer = columns.iter().map(|it| it.0).collect();
        let (shape, width) = (self.shape.clone(), results.len());
        let site = shape.site.clone();
        let enclosure = Enclosure { shape, results: results.into(), width, is_needed: false };
        let form = Unlisted::Query(Box::new(enclosure));
        self.stars.push(Star { site, form, columns, is_complete: true });
        outer
    }
}

/// The name of an enclosed query's column. They go by their places, since a `*` may hide any names.
pub(super) fn place(at: usize) -> String {
    quote(&at.to_string())
}

impl Enclosure {
    /// Puts the query into one that selects `list`. It is the last edit to the query's text.
    pub fn write(&self, reader: &Reader, list: &str, edits: &mut Edits) -> Result<(), Error> {
        let site = self.shape.site.clone();
        // SQLite gives a subquery's column one affinity, and a REAL one turns its integers into reals.
        // It gives none if an arm has a call there, or to a result behind a `+`.
        let (end, values) =
            (self.shape.arms_end, self.results.iter().map(|&id| &reader.flow.values[id]));
        let mixed = Vec::from_iter(values.filter(|it| it.belies_affinity));
        let is_sorted = reader.tokens[end..site.end].first().is_some_and(|it| it.is("ORDER"));
        let adds_arm = self.shape.is_compound || !mixed.is_empty() && !is_sorted;
        if adds_arm {
            let calls = vec!["abs(NULL)"; self.width].join(", ");
            // SQLite does not sort a query for one row if its last operator is `UNION`.
            let operator = if self.shape.ends_with_union { "UNION" } else { "UNION ALL" };
            edit_at(edits, site.start..end).after +=
                &format!(" {operator} SELECT {calls} WHERE 0 ");
            // So each of its sort terms becomes a result's number.
            let terms = reader.repeats.iter().filter(|it| (end..site.end).contains(&it.0.start));
            terms.for_each(|it| _ = edit_at(edits, it.0.clone()));
        }
        for value in mixed.into_iter().filter(|_| !adds_arm) {
            if value.site.is_empty() {
                refuse!("the columns of this * cannot be converted. List them by name");
            }
            // A `+` keeps the collation.
            check_affinity(value, &reader.tokens[value.place()], false)?;
            edit_at(edits, value.place()).wrap((" +".into(), " ".into()));
        }
        let has_limit = outermost(&reader.tokens[site.clone()]).any(|(_, it)| it.is("LIMIT"));
        let limit = if self.shape.gives_one_row && !has_limit { " LIMIT 1" } else { "" };
        let names = Vec::from_iter((0..self.width).map(place));
        let has_later_rows =
            outermost(&reader.tokens[site.clone()]).skip(1).any(|(_, it)| it.is("VALUES"));
        // Without the last condition, an `ON CONFLICT` would be read as a join's.
        edit_at(edits, site).wrap(if has_later_rows {
            // After a `WITH`, SQLite gives those rows a collation, which displaces a later arm's.
            let head = format!("SELECT abs(NULL) AS {} WHERE 0", names.join(", abs(NULL) AS "));
            (
                format!(" SELECT {list} FROM ({head} UNION ALL SELECT * FROM ("),
                format!("{limit})) WHERE 1 "),
            )
        } else {
            let before = format!(" WITH {ENCLOSED} ({}) AS (", names.join(", "));
            (before, format!("{limit}) SELECT {list} FROM {ENCLOSED} WHERE 1 "))
        });
        Ok(())
    }
}
