//! Converts a query's results outside it, where a conversion in their place would change its rows.
//!
//! A call has none of its argument's affinity and collation. So a result that its own query also
//! filters, groups or sorts by must stay as it is written.

use std::ops::Range;

use super::flow::{Id, Nature, Role};
use super::queries::{Output, Star, StarColumn, Unlisted};
use super::reader::Reader;
use super::rewrite::{Edits, edit_at};
use crate::error::refuse;
use crate::{Error, quote};

/// The name that an enclosed query gets.
const ENCLOSED: &str = "\"rows to convert\"";

/// What the text of a query looks like.
#[derive(Clone, Default)]
pub(super) struct Shape {
    pub site: Range<usize>,
    /// Each `SELECT` up to its last result, and each row of a `VALUES` up to its last value.
    pub lists: Vec<Range<usize>>,
    /// The end of its last arm, if it has several.
    pub compound_end: Option<usize>,
    /// It has `DISTINCT`.
    pub is_distinct: bool,
    /// It has `UNION` without `ALL`, `INTERSECT` or `EXCEPT`.
    pub merges: bool,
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
        if let Some(end) = self.shape.compound_end {
            let calls = vec!["abs(NULL)"; self.width].join(", ");
            edit_at(edits, site.start..end).after += &format!(" UNION ALL SELECT {calls} WHERE 0 ");
            // So each of its sort terms becomes a result's number.
            let terms = reader.repeats.iter().filter(|it| (end..site.end).contains(&it.0.start));
            terms.for_each(|it| _ = edit_at(edits, it.0.clone()));
        }
        for &id in self.results.iter().filter(|_| self.shape.compound_end.is_none()) {
            let own = reader.flow.values[id].place();
            let text = &reader.tokens[own.clone()];
            let has_arms = text.iter().any(|it| it.is_any(&["UNION", "VALUES"]));
            if has_arms && reader.is_subquery(id) {
                if reader.flow.values[id].alias_uses > 0 {
                    refuse!(
                        "a result that is a compound subquery cannot be both stored and used by \
                         its alias. Repeat the subquery in place of the alias"
                    );
                }
                edit_at(edits, own).wrap((" +".into(), " ".into()));
            }
        }
        let names = Vec::from_iter((0..self.width).map(place)).join(", ");
        // Without the condition, an `ON CONFLICT` would be read as a join's.
        edit_at(edits, site).wrap((
            format!(" WITH {ENCLOSED} ({names}) AS ("),
            format!(") SELECT {list} FROM {ENCLOSED} WHERE 1 "),
        ));
        Ok(())
    }
}
