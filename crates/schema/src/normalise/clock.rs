//! Puts the transaction's exact time in place of SQLite's, wherever that meets a timestamp column.
//!
//! SQLite's clock has whole seconds, and `now()` has microseconds. If rows were stamped by one and
//! compared with the other, a later row could seem older.
//!
//! A stored view must run on any SQLite, so it gets [the closest that SQLite can say](PORTABLE). A
//! statement on the node reads an exact copy of such a view.

use std::borrow::Cow;
use std::ops::Range;

use meshrow_values::Type;
use meshrow_values::clock::{FUNCTION, drops_fraction};

use super::flow::{Precision, Role, Value};
use super::reader::Reader;
use super::relations::{Relations, Scope};
use super::rewrite::{Edits, edit_at, finish};
use crate::lexer::{Kind, Token, closing, outermost, starts_with, tokenize};
use crate::quote;
use crate::syntax::Tokens;

/// The format for the last microsecond of the current millisecond. No row that a program can read
/// was stamped on its node after that.
pub(super) const PORTABLE: &str = "'%Y-%m-%d %H:%M:%f999'";
/// How many calls may be around the one that reads the clock.
const MAX_NESTING: usize = 8;
/// Each use of a view repeats its text. SQLite has no memory to compile more than this.
const MAX_VIEW_BYTES: usize = 4 << 20;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Wording {
    /// Only the node has these words.
    Exact,
    Portable,
}

/// An expression that gives the current time, perhaps with modifiers.
pub(super) struct Clock {
    /// The tokens before the modifiers, or before the parameter that gives the time.
    head: Range<usize>,
    /// Those that end each call.
    ends: Vec<Range<usize>>,
    /// The time is a parameter, which may be `'now'`.
    pub is_parameter: bool,
    /// It has a `T` or a `Z`, and so sorts apart from a stored timestamp.
    is_iso: bool,
}

impl Clock {
    /// The clock that `value` is, if it meets a timestamp column.
    pub fn of(value: &Value, tokens: Tokens) -> Option<Self> {
        if value.meets.places == 0 || value.role != Role::Whole {
            return None;
        }
        let site = value.site.start as usize..value.site.end as usize;
        let (clock, end) = Self::at(&tokens[..site.end], site.start, MAX_NESTING)?;
        let is_whole =
            |it: &[Token]| it[1].is_any(&[",", ")"]) && drops_fraction(&it[0].unquoted());
        let may_change = value.meets.is_converted || !clock.is_iso;
        (end == site.end && may_change && !tokens[site].windows(2).any(is_whole)).then_some(clock)
    }

    /// The clock that starts at this token, and the place after it.
    fn at(tokens: Tokens, start: usize, nesting: usize) -> Option<(Self, usize)> {
        let bare = |end, is_parameter| Self {
            head: start..end,
            ends: Vec::new(),
            is_parameter,
            is_iso: false,
        };
        let name = tokens.get(start)?;
        if name.is("CURRENT_TIMESTAMP") {
            return Some((bare(start + 1, false), start + 1));
        }
        tokens.get(start + 1).filter(|it| it.is("(") && nesting > 0)?;
        let name = name.unquoted().to_ascii_lowercase();
        let (time, is_iso) = match name.as_str() {
            "datetime" => (start + 2, false),
            "strftime" => {
                let is_iso = is_iso_format(tokens.get(start + 2)?)?;
                (start + 3 + usize::from(tokens.get(start + 3)?.is(",")), is_iso)
            }
            // This is how a default gives milliseconds in the stored form.
            "rtrim" if starts_with(&tokens[start + 2..], &["rtrim", "("]) => {
                const END: [&str; 6] = [",", "'0'", ")", ",", "'.'", ")"];
                let (mut clock, end) = Self::at(tokens, start + 4, nesting - 1)?;
                clock.head.start = start;
                clock.ends.push(end..end + END.len());
                let fits = !clock.is_parameter && starts_with(&tokens[end..], &END);
                return fits.then_some((clock, end + END.len()));
            }
            _ => return None,
        };
        let (mut clock, next) = match tokens.get(time)? {
            it if it.is(")") => (bare(time, false), time),
            it if it.is_any(&["'now'", "'subsec'", "'subsecond'"]) => {
                (bare(time + 1, false), time + 1)
            }
            it if it.kind == Kind::Parameter && name == "datetime" => (bare(time, true), time + 1),
            _ => Self::at(tokens, time, nesting - 1).filter(|(inner, _)| !inner.is_parameter)?,
        };
        tokens.get(next).filter(|it| it.is_any(&[",", ")"]))?;
        let close = closing(tokens, start + 1)?;
        (clock.head.start, clock.is_iso) = (start, is_iso);
        clock.ends.push(close..close + 1);
        Some((clock, close + 1))
    }
}

/// For a format that gives a whole timestamp, whether it has a `T` or a zone.
fn is_iso_format(format: &Token) -> Option<bool> {
    let format = format.text.replace("%F", "%Y-%m-%d").replace("%T", "%H:%M:%S");
    let rest = format.strip_prefix("'%Y-%m-%d")?.strip_suffix('\'')?;
    let seconds = rest.strip_prefix([' ', 'T'])?.strip_prefix("%H:%M:")?;
    let zone = ["%f999", "%f", "%S"].iter().find_map(|it| seconds.strip_prefix(it))?;
    ["", "Z", "+00", "+00:00"].contains(&zone).then(|| rest.starts_with('T') || !zone.is_empty())
}

/// Adds the edits to each clock that `reader` has seen meet a timestamp column.
pub(super) fn sharpen(reader: &Reader, wording: Wording, edits: &mut Edits) {
    // A recursive query is read twice, and the last reading holds.
    for value in reader.flow.values.iter().rev() {
        let Some(clock) = Clock::of(value, reader.tokens) else { continue };
        // DDL has no words to compare a fraction of a second with a date.
        let meets_date = value.compared.is_some_and(|it| it.kind <= Type::Date);
        if wording == Wording::Portable && meets_date {
            continue;
        }
        let time = if clock.is_parameter { "" } else { "'now'" };
        let head = match wording {
            Wording::Exact => format!(" {FUNCTION}({}, {time}", value.meets.places),
            Wording::Portable => format!(" strftime({PORTABLE}, {time}"),
        };
        let is_portable = reader.tokens[clock.head.clone()].iter().any(|it| it.text == PORTABLE);
        if wording == Wording::Portable && is_portable
            || edit_at(edits, clock.head).instead.replace(head).is_some()
        {
            continue;
        }
        for end in clock.ends {
            edit_at(edits, end).instead = Some(String::new());
        }
        edit_at(edits, value.site.start as usize..value.site.end as usize).after.insert(0, ')');
    }
    if wording == Wording::Exact {
        read_exact_views(reader, edits);
    }
}

fn read_exact_views(reader: &Reader, edits: &mut Edits) {
    let exact_views = &reader.relations.exact_views;
    let mut has_any = false;
    for named in &reader.named {
        let Some(exact) = exact_views.get(&named.name) else { continue };
        let alias = named.lacks_alias.then(|| format!("AS {} ", quote(&named.name)));
        let text = format!(" {exact} {}", alias.unwrap_or_default());
        (edit_at(edits, named.site.clone()).instead, has_any) = (Some(text), true);
    }
    // A subquery is in no database.
    for (at, words) in reader.tokens.windows(4).enumerate().take_while(|_| has_any) {
        if words[1].is(".") && words[3].is(".") && words[0].unquoted().eq_ignore_ascii_case("main")
        {
            edit_at(edits, at..at + 2).instead = Some(" ".into());
        }
    }
}

/// A subquery that gives the rows of the view that `reader` has read, by the exact time. Nothing if
/// the view itself does that.
pub(super) fn exact_view(reader: &Reader, name: &str, sql: &str) -> Option<String> {
    let mut edits = Edits::new();
    sharpen(reader, Wording::Exact, &mut edits);
    if edits.is_empty() {
        return None;
    }
    // No `WITH` query of the statement around it may take a table's place.
    for named in &reader.named {
        let qualified = || format!(" main.{} ", quote(&named.name));
        edit_at(&mut edits, named.site.clone()).instead.get_or_insert_with(qualified);
    }
    let sql = finish(reader, sql, edits).ok().filter(|sql| sql.len() <= MAX_VIEW_BYTES)?;
    let tokens = tokenize(&sql);
    let (_, word) = outermost(&tokens).find(|(_, it)| it.is("AS"))?;
    let columns = tokens.iter().find(|it| it.is_any(&["(", "AS"]))?.offset..word.offset;
    let (name, columns, query) = (quote(name), &sql[columns], &sql[word.end()..]);
    Some(format!("(WITH {name} {columns} AS ({query}) SELECT * FROM {name})"))
}

/// A default that reads the clock, for a column that keeps this much of a second.
pub(super) fn exact_default(default: &str, precision: Precision) -> Option<String> {
    let (tokens, none, mut edits) = (tokenize(default), Relations::default(), Edits::new());
    let mut reader = Reader::new(&none, &tokens);
    reader.scopes.push(Scope::default());
    let value = reader.expression().ok()?;
    reader.flow.meet_timestamp(value, precision);
    sharpen(&reader, Wording::Exact, &mut edits);
    (!edits.is_empty()).then(|| finish(&reader, default, edits).ok())?.map(|it| format!("({it})"))
}

/// A stored view with `CURRENT_TIMESTAMP` again where planning has put the portable words for it.
pub fn with_plain_clock(view: &str) -> Cow<'_, str> {
    if !view.contains(PORTABLE) {
        return view.into();
    }
    let words = ["strftime", "(", PORTABLE, ",", "'now'", ")"];
    let (mut text, mut copied) = (String::new(), 0);
    for call in tokenize(view).windows(words.len()).filter(|it| starts_with(it, &words)) {
        text.extend([&view[copied..call[0].offset], "CURRENT_TIMESTAMP "]);
        copied = call[words.len() - 1].end();
    }
    (text + &view[copied..]).into()
}
