//! Finds what in an expression another version of SQLite may compute otherwise.
//!
//! A program that reads the file evaluates virtual columns and views with its own SQLite. Versions
//! differ in how they print and read fractions, in JSON, in rounding and sums, in dates, and
//! in `substr` of an empty blob. So
//! only what is listed here counts as the same in all.

use std::collections::HashMap;

use meshrow_values::Type;

use super::flow::{Id, Nature, Role};
use super::reader::Reader;
use super::relations::Relations;
use super::trace::{Mention, Operation, Trace};
use crate::lexer::{Kind, Token, render, tokenize};
use crate::syntax::Tokens;
use crate::{Affinity, Catalog, Column, Table};

/// What passes one of its operands on, or looks only at whether it is there.
const PASSES: &str = "coalesce collate first_value ifnull iif lag last_value lead likelihood likely \
    max min nth_value nullif unlikely";
/// What gives an integer, whatever its operands.
const COUNTS: &str = "and count dense_rank isnull not notnull ntile null or random rank row_number";
pub(super) const COMPARISONS: &str = "!= < <= <> = == > >= between case in is";
pub(super) const ARITHMETIC: &str = "% & * + - / << >> abs cume_dist percent_rank sign | ~";
/// What reads its operands as text, and gives text.
pub(super) const EDITS: &str = "char group_concat hex lower ltrim replace rtrim trim upper ||";
/// What reads its operands as text, and gives an integer.
pub(super) const MEASURES: &str = "glob instr length like unicode";
pub(super) const CLOCKS: &str = "date datetime strftime time unixepoch";
/// Older versions read a decimal with two roundings, which agree with one up to this many places.
pub(super) const EXACT_PLACES: usize = 4;

const PRINTS: &str = "a fraction's digits";
const UNREAD: &str = "so involved an expression";
const READS: &str = "the number in a text";

/// What a value may be, besides NULL.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Class {
    text: bool,
    fraction: bool,
}

impl Class {
    pub(super) const INTEGER: Self = Self { text: false, fraction: false };
    const NUMBER: Self = Self { text: false, fraction: true };
    pub(super) const TEXT: Self = Self { text: true, fraction: false };
    const ANY: Self = Self { text: true, fraction: true };

    /// What versions may do otherwise as they give such a value this affinity.
    pub(super) fn converted(self, to: Affinity) -> Option<String> {
        match to {
            Affinity::Text => self.fraction.then(|| PRINTS.into()),
            Affinity::Numeric | Affinity::Real => self.text.then(|| READS.into()),
            Affinity::None => None,
        }
    }
}

/// The first such thing in a `CREATE VIEW` statement.
pub(crate) fn doubt_in_view(catalog: &Catalog, view: &str) -> Option<String> {
    survey_of_view(catalog, view, |it| it.first_doubt()).unwrap_or_else(|| Some(UNREAD.into()))
}

/// The same for an expression over a table's columns, whose result gets this affinity.
pub(crate) fn doubt_in(table: &Table, expression: Tokens, affinity: Affinity) -> Option<String> {
    survey_of(table, expression, affinity, |it| it.first_doubt())
        .unwrap_or_else(|| Some(UNREAD.into()))
}

/// Nothing if the view cannot be read.
pub(super) fn survey_of_view<T>(
    catalog: &Catalog,
    view: &str,
    look: impl FnOnce(&Survey) -> T,
) -> Option<T> {
    let tokens = tokenize(view);
    let relations = Relations::behind(catalog, &tokens);
    let table_at = |at: Option<usize>| catalog.table(&tokens[at?].unquoted());
    Survey::new(Reader::new(&relations, &tokens), &table_at, |it| it.view().ok().map(|_| None))
        .map(|it| look(&it))
}

pub(super) fn survey_of<T>(
    table: &Table,
    expression: Tokens,
    affinity: Affinity,
    look: impl FnOnce(&Survey) -> T,
) -> Option<T> {
    let relations = Relations::new([table], []);
    let columns = relations.find(&table.name.to_ascii_lowercase())?;
    let read = |it: &mut Reader| {
        it.of_table(&table.name, columns, 0).ok().map(|result| Some((result, affinity)))
    };
    Survey::new(Reader::new(&relations, expression), &|_| Some(table), read).map(|it| look(&it))
}

/// The table whose name is at a place.
type Tables<'s> = &'s dyn Fn(Option<usize>) -> Option<&'s Table>;

pub(super) fn is_long_decimal(token: &Token) -> bool {
    let is_hex = token.text.contains(['x', 'X']);
    let is_fraction = token.kind == Kind::Number && !is_hex && token.text.parse::<i64>().is_err();
    let places = token.text.split_once('.').map_or(0, |(_, places)| places.len());
    is_fraction
        && (places > EXACT_PLACES || token.text.len() > 15 || token.text.contains(['e', 'E']))
}

pub(super) fn is_among(word: &str, list: &str) -> bool {
    list.split(' ').any(|it| it == word)
}

/// Whether this argument of a function for times is a constant that every version reads alike.
pub(super) fn is_old_time(argument: Tokens) -> bool {
    let [only @ Token { kind: Kind::String, .. }] = argument else { return false };
    let text = only.unquoted();
    let is_shift = |(count, unit): (&str, &str)| {
        count.parse::<i32>().is_ok()
            && is_among(unit.trim_end_matches('s'), "day hour minute second")
    };
    let is_old_field = |it: &str| it.starts_with(|letter| "dfHjmMsSwWY".contains(letter));
    text == "now"
        || text.starts_with("start of ")
        || text.split_once(' ').is_some_and(is_shift)
        || text.contains('%') && text.split('%').skip(1).all(is_old_field)
}

pub(super) struct Survey<'s> {
    pub reader: Reader<'s>,
    pub trace: Box<Trace>,
    /// The value that gets a column's affinity, if any.
    pub result: Option<(Id, Affinity)>,
    tables: Tables<'s>,
    /// That of each value.
    pub classes: Vec<Class>,
}

impl<'s> Survey<'s> {
    /// `read` gives nothing if it fails, and otherwise the result.
    fn new(
        mut reader: Reader<'s>,
        tables: Tables<'s>,
        read: impl FnOnce(&mut Reader) -> Option<Option<(Id, Affinity)>>,
    ) -> Option<Self> {
        reader.trace = Some(Box::default());
        let (result, trace) = (read(&mut reader)?, reader.trace.take()?);
        let mut survey = Self { reader, trace, result, tables, classes: Vec::new() };
        survey.classify();
        Some(survey)
    }

    fn first_doubt(&self) -> Option<String> {
        let long_number = self.reader.tokens.iter().find(|it| is_long_decimal(it));
        (self.trace.operations.iter())
            .find_map(|(&at, operation)| self.doubt(at, operation))
            .or_else(|| long_number.map(|it| format!("the number {}", it.text)))
            .or_else(|| self.result.and_then(|(id, affinity)| self.classes[id].converted(affinity)))
    }

    pub(super) fn text_of(&self, id: Id) -> Tokens<'_> {
        let site = &self.reader.flow.values[id].site;
        &self.reader.tokens[site.start as usize..site.end as usize]
    }

    pub(super) fn word(&self, at: usize) -> String {
        self.reader.tokens[at].unquoted().to_ascii_lowercase()
    }

    /// The affinity of the type in a `CAST`.
    pub(super) fn cast_to(&self, cast: Id) -> Affinity {
        Affinity::of(&render(
            self.text_of(cast).rsplit(|it| it.is("AS")).next().unwrap_or_default(),
        ))
    }

    /// A value comes after its parts.
    fn classify(&mut self) {
        let operations =
            self.trace.operations.iter().filter(|(at, _)| self.word(**at) != "collate");
        let makers: HashMap<_, _> = operations.map(|(&at, it)| (it.result, at)).collect();
        for (id, value) in self.reader.flow.values.iter().enumerate() {
            let either = |all: Class, part: Id| Class {
                text: all.text || self.classes[part].text,
                fraction: all.fraction || self.classes[part].fraction,
            };
            let class = match (makers.get(&id), self.text_of(id)) {
                _ if value.has_parts() => self.reader.flow.parts(id).fold(Class::INTEGER, either),
                _ if value.role == Role::Name => {
                    let is_number = [Nature::NUMBER, Nature::Stored { is_numeric: true }]
                        .contains(&value.nature);
                    self.of_column(id).unwrap_or(if is_number { Class::NUMBER } else { Class::ANY })
                }
                (Some(&at), _) => self.of_operation(&self.word(at), id),
                (_, [only]) if only.kind == Kind::Number && only.text.parse::<i64>().is_err() => {
                    Class::NUMBER
                }
                _ if [Nature::NUMBER, Nature::Null].contains(&value.nature) => Class::INTEGER,
                _ => Class::TEXT,
            };
            self.classes.push(class);
        }
    }

    pub(super) fn of_column(&self, id: Id) -> Option<Class> {
        let value = &self.reader.flow.values[id];
        if let Nature::Typed(kind) = value.nature {
            return Some(if kind == Type::Bool { Class::NUMBER } else { Class::TEXT });
        }
        let (table, column) = self.column(id)?;
        let is_integer = column.declared_type.to_ascii_uppercase().contains("INT");
        // Whatever text a column of numbers holds is not a number's.
        Some(match table.affinity(column) {
            Affinity::Text => Class::TEXT,
            Affinity::Numeric if is_integer && table.strict => Class::INTEGER,
            Affinity::Numeric | Affinity::Real => Class::NUMBER,
            Affinity::None => Class::ANY,
        })
    }

    /// The table's column whose name ends this value.
    pub(super) fn column(&self, id: Id) -> Option<(&Table, &Column)> {
        let at = (self.reader.flow.values[id].site.end as usize).checked_sub(1)?;
        let Mention::Column { relation, .. } = self.trace.mentions.get(&at)? else { return None };
        let table = (self.tables)(*relation)?;
        Some((table, table.column(&self.word(at))?))
    }

    fn of_operation(&self, word: &str, result: Id) -> Class {
        match word {
            "cast" if matches!(self.cast_to(result), Affinity::Text | Affinity::None) => {
                Class::TEXT
            }
            "cast" if self.reader.flow.nature(result) == Nature::NUMBER => Class::INTEGER,
            "unixepoch" => Class::INTEGER,
            _ if word == "cast" || is_among(word, ARITHMETIC) => Class::NUMBER,
            _ if word == "typeof" || is_among(word, EDITS) || is_among(word, CLOCKS) => Class::TEXT,
            _ if [COUNTS, COMPARISONS, MEASURES].iter().any(|it| is_among(word, it)) => {
                Class::INTEGER
            }
            _ => Class::ANY,
        }
    }

    pub(super) fn doubt(
        &self,
        at: usize,
        Operation { operands, result }: &Operation,
    ) -> Option<String> {
        let word = &*self.word(at);
        let all_as =
            |affinity| operands.iter().find_map(|&id| self.classes[id].converted(affinity));
        match word {
            // A text's leading integer is read alike by all.
            "cast" if self.classes[*result] == Class::INTEGER => None,
            "cast" if self.classes[*result] == Class::TEXT => all_as(Affinity::Text),
            _ if word == "cast" || is_among(word, ARITHMETIC) => all_as(Affinity::Numeric),
            _ if word == "typeof" || is_among(word, PASSES) || is_among(word, COUNTS) => None,
            // Older versions leave a number a number if the pattern is empty.
            "replace" if !matches!(self.text_of(*operands.get(1)?), [it] if it.kind == Kind::String && it.text != "''") => {
                Some("replace()".into())
            }
            _ if is_among(word, EDITS) || is_among(word, MEASURES) => all_as(Affinity::Text),
            // Older versions round a query's long integers before they look for a real among them.
            "in" if let [left, query] = operands[..]
                && self.text_of(query).is_empty()
                && self.classes[left] == Class::NUMBER
                && self.reader.flow.nature(left) == (Nature::Stored { is_numeric: false }) =>
            {
                Some("a real beside a long integer".into())
            }
            _ if is_among(word, COMPARISONS) => {
                let (to, values) = self.converted_in_comparison(operands);
                values.into_iter().find_map(|id| self.classes[id].converted(to))
            }
            _ if is_among(word, CLOCKS)
                && operands.iter().all(|&id| is_old_time(self.text_of(id))) =>
            {
                None
            }
            _ if self.reader.tokens[at].kind == Kind::Symbol => Some(word.into()),
            _ => Some(format!("{word}()")),
        }
    }

    /// A column or a cast gives its affinity to what it is compared with.
    pub(super) fn converted_in_comparison(&self, operands: &[Id]) -> (Affinity, Vec<Id>) {
        let has = |class: fn(Class) -> bool| {
            operands.iter().any(|&id| {
                let is_cast = self.text_of(id).first().is_some_and(|it| it.is_any(&["CAST", "("]));
                class(self.classes[id])
                    && (is_cast || self.reader.flow.values[id].role == Role::Name)
            })
        };
        let affinity = match () {
            () if has(|it| !it.text) => Affinity::Numeric,
            () if has(|it| it == Class::TEXT) => Affinity::Text,
            () => Affinity::None,
        };
        // Most strings and all times are no numbers.
        let may_convert = |id: &&Id| match self.text_of(**id) {
            [only] if only.kind == Kind::String => only.unquoted().trim().parse::<f64>().is_ok(),
            _ => {
                !matches!(self.reader.flow.nature(**id), Nature::Shaped(kind) | Nature::Typed(kind) if kind.is_time())
            }
        };
        (affinity, operands.iter().filter(may_convert).copied().collect())
    }
}
