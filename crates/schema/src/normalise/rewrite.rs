//! Rewrites a statement's text and parameters so that each value has the form that its uses need.

use std::borrow::Cow;
use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

use meshrow_model::Params;
use meshrow_values::{Type, is_inexact_key, normalise, time_bound};

use super::clock::{Clock, Wording, sharpen};
use super::enclosure::check_in_place;
use super::flow::{Comparison, Nature, Role, Storage, Value};
use super::queries::Unlisted;
use super::reader::Reader;
use super::{risks_json, risks_key};
use crate::error::refuse;
use crate::lexer::{Kind, Token, render};
use crate::syntax::Tokens;
use crate::{Error, quote};

/// The names of results may add this much text, and twice the statement's own length.
const NAME_BYTES: usize = 1 << 20;

/// One step of a value's conversion. Most are a function of [`meshrow_values`].
#[derive(Clone, Copy, PartialEq)]
enum Step {
    /// Leaves a value that it cannot read as it is.
    Lenient(Type),
    Strict(Type),
    /// Refuses what would sort apart from all times or UUIDs, as a number does.
    Bound(Type),
    /// Refuses a value that a conversion would change.
    Unconverted(Type),
    /// A computed time keeps its hours beside a date, as it does in PostgreSQL.
    BesideDate {
        orders: bool,
    },
    /// Makes a stored date a stored timestamp.
    Midnight,
    Json,
    Key,
}

impl Step {
    fn around(self) -> (String, String) {
        let (function, argument) = match self {
            Self::Lenient(kind) => ("pg_regular_if_valid", kind.oid()),
            Self::Strict(kind) => ("pg_storable", kind.oid()),
            Self::Bound(kind) => ("pg_time_bound", kind.oid()),
            Self::Unconverted(kind) => ("pg_unconverted", kind.oid()),
            Self::BesideDate { orders } => ("pg_beside_date", orders.into()),
            Self::Json => ("pg_json_given", Type::Json.oid()),
            Self::Key => return (" pg_exact_key(".into(), ")".into()),
            Self::Midnight => return (" (".into(), " || ' 00:00:00')".into()),
        };
        (format!(" {function}("), format!(", {argument})"))
    }

    /// What it makes of a value that is known, unless that is left for the statement to refuse.
    fn of(self, value: &meshrow_model::Value) -> Option<meshrow_model::Value> {
        match self {
            Self::Lenient(kind) => Some(normalise(value, kind).unwrap_or_else(|_| value.clone())),
            Self::Strict(kind) => normalise(value, kind).ok(),
            Self::Bound(kind) => time_bound(value, kind).ok(),
            Self::Unconverted(kind) => Self::Lenient(kind).of(value).filter(|it| it == value),
            Self::Key => (!is_inexact_key(value)).then(|| value.clone()),
            _ => None,
        }
    }
}

/// Text to put around a range of the statement, or in its place.
#[derive(Default)]
pub(super) struct Edit {
    pub before: String,
    pub instead: Option<String>,
    pub after: String,
}

impl Edit {
    pub fn wrap(&mut self, (before, after): (String, String)) {
        self.before.insert_str(0, &before);
        self.after += &after;
    }

    fn is_empty(&self) -> bool {
        self.instead.is_none() && self.after.is_empty()
    }
}

/// What was done to a statement's positional parameters.
#[derive(Default)]
pub(super) struct Conversions {
    steps: Vec<(usize, Step)>,
    /// A step could not be taken and went into the text, or the statement was refused.
    pub has_failed: bool,
}

impl Conversions {
    /// Does the same to other parameters, if every step can be taken.
    pub fn repeat<'a>(&self, params: &'a Params) -> Option<Cow<'a, Params>> {
        let mut params = Cow::Borrowed(params);
        for (at, step) in &self.steps {
            let Params::Positional(values) = &*params else { return None };
            let new = step.of(values.get(*at)?)?;
            if new != values[*at]
                && let Params::Positional(values) = params.to_mut()
            {
                values[*at] = new;
            }
        }
        Some(params)
    }

    pub fn size(&self) -> usize {
        size_of_val(&self.steps[..])
    }
}

struct Rewriter<'r> {
    conversions: &'r mut Conversions,
    reader: &'r Reader<'r>,
    params: &'r mut Params,
    /// For each positional parameter that is used once, by its offset: its place among the values.
    places: Option<HashMap<usize, usize>>,
    risks_json: bool,
    risks_key: bool,
}

/// The text that `reader` has read, with its values converted.
pub(super) fn rewrite(
    reader: &Reader,
    sql: &str,
    params: &mut Params,
    conversions: &mut Conversions,
) -> Result<String, Error> {
    if reader.joins_date_to_time {
        refuse!("USING and NATURAL cannot match a date with a timestamp. Compare them with ON");
    }
    if reader.joins_function {
        refuse!("USING and NATURAL cannot convert the values of a JSON list. Compare them with ON");
    }
    let (risks_json, risks_key) = (risks_json(params), params.is_empty() || risks_key(params));
    let mut rewriter =
        Rewriter { conversions, reader, params, places: None, risks_json, risks_key };
    // By first token, the longest first. A recursive query is read twice, and the last reading holds.
    let mut edits = BTreeMap::new();
    let mut asked: Vec<_> = reader.flow.values.iter().filter(|it| is_asked(it)).collect();
    asked.reverse();
    asked.sort_by_key(|value| (value.site.start, value.site.end));
    asked.dedup_by_key(|value| value.site.clone());
    for value in asked.into_iter().filter(|value| !value.site.is_empty()) {
        let (start, end) = (value.site.start as usize, value.site.end as usize);
        let edit = rewriter.edit(value, &reader.tokens[start..end])?;
        edits.extend((!edit.is_empty()).then_some(((start, Reverse(end)), edit)));
    }
    let mut enclosures = BTreeMap::new();
    for star in &reader.stars {
        let (mut list, mut is_changed) = (Vec::new(), false);
        for (value, name, text) in &star.columns {
            let edit =
                rewriter.edit(&reader.flow.values[*value], &reader.tokens[star.site.clone()])?;
            is_changed |= !edit.is_empty();
            list.push(format!("{}{text}{} AS {}", edit.before, edit.after, quote(name)));
        }
        if is_changed && !star.is_complete {
            refuse!("the columns of this * cannot be converted. List them by name");
        }
        let (list, mut edit) = (list.join(", "), Edit::default());
        match &star.form {
            Unlisted::Asterisk => edit.instead = Some(format!(" {list} ")),
            Unlisted::Table => edit.wrap((format!(" (SELECT {list} FROM "), ")".into())),
            Unlisted::View { has_alias } => {
                let name = quote(&reader.tokens[star.site.end - 1].unquoted());
                let end = if *has_alias { ") ".into() } else { format!(") AS {name} ") };
                edit.wrap((format!(" (SELECT {list} FROM "), end));
            }
            Unlisted::Query(enclosure) => {
                let is_needed = is_changed || enclosure.is_needed;
                enclosures.insert(star.site.start, is_needed.then_some((enclosure, list)));
                continue;
            }
        }
        edits.extend(is_changed.then_some(((star.site.start, Reverse(star.site.end)), edit)));
    }
    sharpen(
        reader,
        if reader.flow.is_ddl { Wording::Portable } else { Wording::Exact },
        &mut edits,
    );
    let to_date = (" replace(".into(), ", ' 00:00:00', '')".into());
    let dates = reader.flow.dates_to_restore().into_iter().map(|it| (it, &to_date));
    let calls = reader.calls.iter().map(|(id, call)| (&reader.flow.values[*id], call));
    for (value, call) in dates.chain(calls).filter(|it| !it.0.site.is_empty()) {
        check_in_place(value, &reader.tokens[value.place()], false)?;
        edit_at(&mut edits, value.place()).wrap(call.clone());
    }
    for (site, Edit { before, instead, after }) in &reader.additions {
        let edit = edits.entry((site.start, Reverse(site.end))).or_default();
        edit.wrap((before.clone(), after.clone()));
        edit.instead = edit.instead.take().or_else(|| instead.clone());
    }
    for (enclosure, list) in enclosures.into_values().flatten() {
        enclosure.write(reader, &list, &mut edits)?;
    }
    finish(reader, sql, edits)
}

/// The text with these edits, and with those that they call for.
pub(super) fn finish(reader: &Reader, sql: &str, mut edits: Edits) -> Result<String, Error> {
    // A term would no longer match a result whose text has changed.
    for (term, result, number) in &reader.repeats {
        if edits.range(within(result)).chain(edits.range(within(term))).next().is_some() {
            edits.extract_if(within(term), |_, _| true).for_each(drop);
            let edit = Edit { instead: Some(format!(" {number} ")), ..Edit::default() };
            edits.insert((term.start, Reverse(term.end)), edit);
        }
    }
    keep_names(reader, sql, &mut edits)?;
    Ok(edited(sql, reader.tokens, &edits))
}

pub(super) type Edits = BTreeMap<(usize, Reverse<usize>), Edit>;

pub(super) fn edit_at(edits: &mut Edits, site: Range<usize>) -> &mut Edit {
    edits.entry((site.start, Reverse(site.end))).or_default()
}

/// The places of the edits to these tokens.
fn within(site: &Range<usize>) -> Range<(usize, Reverse<usize>)> {
    (site.start, Reverse(site.end))..(site.end, Reverse(usize::MAX))
}

/// Whether a use of this very value, and not only of its parts, may need a conversion.
fn is_asked(value: &Value) -> bool {
    value.stored.is_some() || value.compared.is_some() && value.role != Role::Choice
}

/// SQLite names a result after its text, so one whose text changes gets the old text as its alias.
fn keep_names(reader: &Reader, sql: &str, edits: &mut Edits) -> Result<(), Error> {
    let (mut room, mut aliases) = (NAME_BYTES + 2 * sql.len(), BTreeMap::new());
    for output in &reader.unnamed {
        let (start, end) = (output.site.start, output.site.end);
        if edits.range(within(&output.site)).next().is_some() {
            let next = reader.tokens.get(end).map_or(sql.len(), |token| token.offset);
            let name =
                output.name.as_deref().unwrap_or(sql[reader.tokens[start].offset..next].trim_end());
            let Some(left) = room.checked_sub(name.len()) else {
                refuse!("its results have very long names. Give them aliases");
            };
            room = left;
            aliases.insert((start, Reverse(end)), format!(" AS {} ", quote(name)));
        }
    }
    for (site, alias) in aliases {
        edits.entry(site).or_default().after += &alias;
    }
    Ok(())
}

fn edited(sql: &str, tokens: Tokens, edits: &Edits) -> String {
    let (mut text, mut copied, mut open) = (String::new(), 0, Vec::<(usize, &str)>::new());
    let starts = edits.iter().map(|(site, edit)| (tokens[site.0].offset, Some((site.1.0, edit))));
    for (start, next) in starts.chain([(sql.len(), None)]) {
        while let Some((end, after)) = open.pop_if(|(end, _)| *end <= start) {
            text.extend([&sql[copied..end], after]);
            copied = end;
        }
        text += &sql[copied..start];
        let Some((end, edit)) = next else { break };
        let end = tokens[end - 1].end();
        text.extend([&edit.before, edit.instead.as_deref().unwrap_or_default()]);
        copied = if edit.instead.is_some() { end } else { start };
        open.push((end, &edit.after));
    }
    text
}

impl Rewriter<'_> {
    fn edit(&mut self, value: &Value, text: Tokens) -> Result<Edit, Error> {
        let only = text.first().filter(|_| value.role == Role::Whole && text.len() == 1);
        let is_clock = Clock::of(value, self.reader.tokens).is_some_and(|it| !it.is_parameter);
        if is_clock
            && value.compared.is_none_or(|it| it.kind > Type::Date)
            && !value.is_date_elsewhere
        {
            return Ok(Edit::default());
        }
        let compared = value.compared.and_then(|it| self.compared(value, it));
        let is_late = value.compared.is_some_and(|it| it.kind > Type::Date);
        if is_late && value.is_date_elsewhere && compared.is_some() {
            refuse!(
                "{} would need both a date's stored form and a timestamp's. Put the use that \
                 meets a timestamp in datetime(…)",
                excerpt(text)
            );
        }
        let stored = value.stored.and_then(|it| self.stored(value, it, only));
        let (mut edit, mut constant) = (Edit::default(), only.and_then(constant));
        for step in compared.into_iter().chain(stored) {
            let is_bare = edit.after.is_empty();
            if let Some(old) = constant.as_mut().filter(|_| is_bare)
                && let Some(new) = step.of(old)
            {
                let is_regular = |kind| !self.reader.flow.is_ddl && normalise(old, kind).is_ok();
                let is_spelt = matches!(step, Step::Lenient(kind) | Step::Strict(kind) | Step::Bound(kind) if is_regular(kind));
                if new != *old || is_spelt && old.as_str().is_some() {
                    edit.instead = Some(literal(&new));
                }
                *old = new;
            } else if is_bare && only.and_then(|it| self.convert_given(it, step)).is_some() {
                continue;
            } else if self.reader.flow.is_ddl {
                edit.wrap(in_ddl(step, value, text)?);
            } else {
                edit.wrap(step.around());
                // SQLite tests a condition with a subquery after the others, so a row that those
                // leave out cannot fail here.
                let may_fail = matches!(step, Step::Bound(_) | Step::BesideDate { orders: true });
                if may_fail
                    && value.role == Role::Name
                    && value.nature.is_stored()
                    && !value.has_parts()
                {
                    edit.wrap((" (SELECT".into(), ")".into()));
                }
            }
        }
        if !edit.is_empty() {
            check_in_place(value, text, compared.is_some())?;
        }
        Ok(edit)
    }

    fn compared(&self, value: &Value, comparison: Comparison) -> Option<Step> {
        let (Comparison { kind, orders }, nature) = (comparison, value.nature);
        let is_ddl = self.reader.flow.is_ddl;
        let orders = orders && kind != Type::Bool && !value.stands_in;
        let is_shown_otherwise =
            value.is_shown && !value.own_kind.is_some_and(|own| Nature::Typed(own).fits(kind));
        Some(match nature {
            _ if value.passes_on => return None,
            Nature::Null => return None,
            Nature::Typed(Type::Date) | Nature::Shaped(_) | Nature::Given
                if is_shown_otherwise && !nature.fits(kind) =>
            {
                Step::Unconverted(kind)
            }
            Nature::Typed(Type::Date) if kind > Type::Date => Step::Midnight,
            Nature::Typed(_) => return None,
            Nature::Stored { .. } if !comparison.orders || kind == Type::Bool => return None,
            _ if nature.fits(kind) && (is_ddl || kind <= Type::Date) => return None,
            _ if value.is_text => Step::Unconverted(kind),
            Nature::Mixed(_) => Step::Lenient(kind),
            Nature::Shaped(Type::Timestamp) | Nature::Stored { .. } | Nature::Computed
                if kind == Type::Date =>
            {
                Step::BesideDate { orders }
            }
            _ if orders => Step::Bound(kind),
            _ => Step::Lenient(kind),
        })
    }

    fn stored(&self, value: &Value, storage: Storage, only: Option<&Token>) -> Option<Step> {
        let is_parameter = only.is_some_and(|it| it.kind == Kind::Parameter);
        match (storage, value.nature) {
            (_, Nature::Null) => None,
            (Storage::Form(kind), _) => Some(Step::Lenient(kind)),
            (Storage::StrictForm(kind), _) => Some(Step::Strict(kind)),
            (Storage::Json, _) => (is_parameter && self.risks_json).then_some(Step::Json),
            (Storage::NumericKey, Nature::Stored { is_numeric: true }) => None,
            (Storage::NumericKey, _) => (!is_parameter || self.risks_key).then_some(Step::Key),
        }
    }

    /// Takes a step with the value of a parameter, if nothing else uses that.
    fn convert_given(&mut self, token: &Token, step: Step) -> Option<()> {
        let Params::Positional(values) = self.params else { return None };
        let places = self.places.get_or_insert_with(|| sole_parameters(self.reader.tokens));
        let at = *places.get(&token.offset)?;
        let new = step.of(values.get(at)?);
        self.conversions.has_failed |= new.is_none();
        self.conversions.steps.push((at, step));
        new.map(|new| values[at] = new)
    }
}

/// A step in the words of any SQLite, since other programs read the schema too.
fn in_ddl(step: Step, value: &Value, text: Tokens) -> Result<(String, String), Error> {
    let kind = value.compared.map_or(Type::Text, |it| it.kind);
    let text = excerpt(text);
    let (name, as_text) = (kind.name(), "To compare text, CAST the column AS TEXT");
    match (step, value.nature) {
        (Step::Midnight, _) => return Ok(step.around()),
        (Step::Bound(_) | Step::Lenient(_), Nature::Shaped(Type::Date)) if kind > Type::Date => {
            return Ok(Step::Midnight.around());
        }
        (Step::BesideDate { .. }, Nature::Shaped(Type::Timestamp)) => {
            return Ok((" replace(".into(), ", ' 00:00:00', '')".into()));
        }
        (Step::Unconverted(_), Nature::Given) => refuse!(
            "{text} counts both as text and as a {name}. Write it in its stored form. {as_text}"
        ),
        _ => {}
    }
    let way = match kind {
        Type::Bool => "CAST(… AS INTEGER)",
        Type::Uuid => "lower(…)",
        Type::Date => "date(…)",
        _ => "datetime(…)",
    };
    refuse!(
        "{text} is compared with a {name}, and may not be in that type's stored form. Write a \
         valid constant, or {way}. {as_text}"
    )
}

pub(super) fn excerpt(text: Tokens) -> String {
    render(&text[..text.len().min(20)]).chars().take(100).collect()
}

pub(super) fn constant(token: &Token) -> Option<meshrow_model::Value> {
    match token.kind {
        Kind::String => Some(token.unquoted().into()),
        Kind::Number => {
            let digits = token.text.replace('_', "");
            digits.parse::<i64>().map(Into::into).or(digits.parse::<f64>().map(Into::into)).ok()
        }
        _ if token.is_any(&["TRUE", "FALSE"]) => Some(token.is("TRUE").into()),
        _ => None,
    }
}

fn literal(value: &meshrow_model::Value) -> String {
    match value.as_str() {
        Some(text) => format!(" {} ", crate::quote_text(text)),
        None => format!(" {value} "),
    }
}

fn sole_parameters(tokens: Tokens) -> HashMap<usize, usize> {
    let (mut uses, mut highest) = (HashMap::<usize, Vec<usize>>::new(), 0_usize);
    for token in tokens.iter().filter(|token| token.kind == Kind::Parameter) {
        let Some(digits) = token.text.strip_prefix('?') else { return HashMap::new() };
        let number = digits.parse().unwrap_or(highest.saturating_add(1));
        highest = highest.max(number);
        uses.entry(number.wrapping_sub(1)).or_default().push(token.offset);
    }
    uses.into_iter().filter(|(_, uses)| uses.len() == 1).map(|(at, uses)| (uses[0], at)).collect()
}
