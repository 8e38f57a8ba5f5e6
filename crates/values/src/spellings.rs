//! Finds a UUID or a time by an index on a column that may hold it in any spelling.
//!
//! The spellings of one value lie in a few hundred narrow ranges of text. A search seeks the first
//! range, and then always the next one after the stored value that it found, so it skips empty ones.
//! A time whose offset no zone had is in none of those ranges, and is for the caller to find.

use std::cell::RefCell;
use std::collections::BTreeSet;

use jiff::SignedDuration;
use jiff::civil::{Date, DateTime};
use jiff::tz::{self, Offset};

use crate::{Result, Type, time};

/// It sorts after every character of a spelling, and no text that has it looks like a number.
const LAST: char = '\x7f';
/// The offsets from UTC that are not whole hours, in minutes.
const ODD_OFFSETS: [i64; 15] =
    [-570, -270, -210, -150, 210, 270, 330, 345, 390, 510, 525, 570, 630, 765, 825];
/// No time is written further from UTC than this many seconds.
const FARTHEST: i64 = 16 * 3600 + 2;
/// Before this year, zones had others too.
const LISTED_SINCE: i16 = 2007;

/// Each from its first text up to, but not including, its second.
#[derive(Default)]
struct Ranges(Vec<(String, String)>);

/// Text that sorts before the next spelling of `value` after `found`, and not before `found`.
/// `folds` is for an index that ignores case.
pub(crate) fn next(value: &str, kind: Type, folds: bool, found: &str) -> Result<Option<String>> {
    type Search = ((String, Type, bool), Ranges);
    thread_local!(static LATEST: RefCell<Option<Search>> = const { RefCell::new(None) });
    LATEST.with_borrow_mut(|latest| {
        let search = (value.to_owned(), kind, folds);
        let ranges = match latest.take() {
            Some((same, ranges)) if same == search => ranges,
            _ => Ranges::of(value, kind, folds)?,
        };
        let found = if folds { found.to_ascii_lowercase() } else { found.to_owned() };
        let range = latest.insert((search, ranges)).1.0.iter().find(|(_, end)| *end > found);
        Ok(range.map(|(start, _)| just_before(start).max(found)))
    })
}

fn just_before(text: &str) -> String {
    let (head, last) = text.split_at(text.len() - 1);
    format!("{head}{}{LAST}", char::from(last.as_bytes()[0] - 1))
}

/// The offsets from UTC, in seconds, that a zone may have had at `time`.
fn offsets_at(time: DateTime) -> BTreeSet<i64> {
    let minutes = (-12..=14).map(|hours| 60 * hours).chain(ODD_OFFSETS);
    let mut offsets: BTreeSet<_> = minutes.map(|minutes| 60 * minutes).collect();
    if let Some(at) = Offset::UTC.to_timestamp(time).ok().filter(|_| time.year() < LISTED_SINCE) {
        let zones = tz::db().available().filter_map(|name| tz::db().get(name.as_str()).ok());
        // A local time that was skipped is read with the offset from before.
        let eve = at.saturating_sub(SignedDuration::from_hours(24)).unwrap_or(at);
        let both = zones.flat_map(|zone| [zone.to_offset(at), zone.to_offset(eve)]);
        offsets.extend(both.map(|offset| i64::from(offset.seconds())));
    }
    offsets
}

/// A number with two digits, and with one if it needs no more.
fn paddings(number: i8) -> impl Iterator<Item = String> {
    [format!("{number:02}")].into_iter().chain((number < 10).then(|| number.to_string()))
}

impl Ranges {
    fn of(value: &str, kind: Type, folds: bool) -> Result<Self> {
        let mut ranges = Self::default();
        match kind {
            Type::Uuid => ranges.uuid(crate::parse(value, kind, &Default::default())?.to_string()),
            // A column has few spellings of its two values, so the search visits them all.
            Type::Bool => ranges.add("", "\t", LAST),
            _ => ranges.time(time::stored_time(value)?, kind),
        }
        for (start, end) in ranges.0.iter_mut().filter(|_| folds) {
            start.make_ascii_lowercase();
            end.make_ascii_lowercase();
        }
        ranges.0.sort();
        Ok(ranges)
    }

    /// What goes on from `head` with a character from `first` up to, but not including, `end`.
    fn add(&mut self, head: &str, first: &str, end: char) {
        self.0.push((format!("{head}{first}"), format!("{head}{end}")));
    }

    /// What starts with `head`, unless a digit follows.
    fn add_number(&mut self, head: &str) {
        self.add(head, "", '0');
        self.add(head, ":", LAST);
    }

    /// Any spelling is one of the usual eight, or starts like one and then departs from them all.
    fn uuid(&mut self, stored: String) {
        let usual: Vec<_> = [stored.replace('-', ""), stored]
            .into_iter()
            .flat_map(|text| [text.to_ascii_uppercase(), text])
            .flat_map(|text| [format!("{{{text}}}"), text])
            .collect();
        for text in &usual {
            self.add(text, "", LAST);
            let mut digits = 0_u8;
            for (at, own) in text.char_indices().filter(|(_, it)| !"{}".contains(*it)) {
                let digit = char::from(text.as_bytes()[at + usize::from(own == '-')]);
                let hyphen = (digits > 0 && digits.is_multiple_of(4) && !text[..at].ends_with('-'))
                    .then_some('-');
                let others = [digit.to_ascii_lowercase(), digit.to_ascii_uppercase()];
                for other in others.into_iter().chain(hyphen).filter(|&it| it != own) {
                    let head = format!("{}{other}", &text[..at]);
                    if !usual.iter().any(|it| it.starts_with(&head)) {
                        self.add(&head, "", LAST);
                    }
                }
                digits += u8::from(own != '-');
            }
        }
    }

    fn time(&mut self, time: DateTime, kind: Type) {
        // White space may come first.
        self.add("", "\t", '!');
        if kind == Type::Date {
            let usual = self.day(time.date());
            return self.add_number(&usual);
        }
        let offsets = if kind == Type::Timestamptz { offsets_at(time) } else { [0].into() };
        let shifted = |time: DateTime, by| time.checked_add(SignedDuration::from_secs(by)).ok();
        // The caller's search of the hours around a time takes only the usual spelling of their days.
        let farthest = [-FARTHEST, FARTHEST].into_iter().filter(|_| kind == Type::Timestamptz);
        for local in offsets.into_iter().chain(farthest).filter_map(|offset| shifted(time, offset))
        {
            // A long fraction rounds up to the next second.
            let earlier = shifted(local, -1).filter(|_| time.subsec_nanosecond() == 0);
            for (at, fraction) in [(local, "")].into_iter().chain(earlier.zip(Some(".999999"))) {
                self.clock(at.date(), [at.hour(), at.minute(), at.second()], fraction);
                let Some(last) = shifted(at, -1).filter(|_| at.second() == 0) else { continue };
                self.clock(last.date(), [last.hour(), last.minute(), 60], fraction);
                if last.date() != at.date() {
                    self.clock(last.date(), [24, 0, 0], fraction);
                }
            }
        }
    }

    /// Adds all that starts with an unpadded spelling of the day, and gives the usual one.
    fn day(&mut self, date: Date) -> String {
        let usual = date.to_string();
        for month in paddings(date.month()) {
            let days = paddings(date.day()).map(|day| format!("{:04}-{month}-{day}", date.year()));
            days.filter(|day| *day != usual).for_each(|day| self.add_number(&day));
        }
        usual
    }

    fn clock(&mut self, date: Date, [hour, minute, second]: [i8; 3], fraction: &str) {
        let day = date.to_string();
        if !self.0.iter().any(|(start, _)| *start == day) {
            self.day(date);
            // Whatever does not go on with one space or a `T`, and then a digit.
            self.0.push((day.clone(), format!("{day} 0")));
            self.add(&day, " :", '0');
            self.add(&day, "U", LAST);
        }
        let hours = paddings(hour).flat_map(|it| [format!("{day} {it}"), format!("{day}T{it}")]);
        for head in hours.flat_map(|head| paddings(minute).map(move |it| format!("{head}:{it}"))) {
            if second == 0 && fraction.is_empty() {
                self.add(&head, "", '0');
                self.add(&head, ";", LAST);
            }
            for head in paddings(second).map(|it| format!("{head}:{it}")) {
                match fraction {
                    "" => self.add_number(&head),
                    _ => self.add(&(head + fraction), "5", ':'),
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Walks sorted texts as a statement walks an index. Gives those that it lands on.
    fn search<'t>(texts: &'t [String], value: &str, kind: Type, folds: bool) -> Vec<&'t String> {
        let key = |text: &str| if folds { text.to_ascii_lowercase() } else { text.to_owned() };
        let mut sorted: Vec<_> = texts.iter().collect();
        sorted.sort_by_key(|text| key(text));
        let mut found = Vec::<&String>::new();
        while let Some(bound) = next(value, kind, folds, found.last().map_or("", |it| it)).unwrap()
            && let Some(text) = sorted.iter().find(|it| key(it) > bound)
        {
            found.push(text);
        }
        found
    }

    fn check(texts: &[String], kind: Type) {
        let stored = |text: &str| crate::normalise(&text.into(), kind).unwrap().to_string();
        for text in texts {
            for folds in [false, true] {
                let found = search(texts, &stored(text), kind, folds);
                let is_it = |it: &&String| *it == text || folds && it.eq_ignore_ascii_case(text);
                assert!(found.iter().any(is_it), "{text} is missed");
            }
        }
    }

    #[test]
    fn every_spelling_of_a_uuid_is_found() {
        let digits = "1abcdef7243645878a6451e41550155f";
        let spell = |seed: u64| {
            let bits = seed.wrapping_mul(0x9e37_79b9_7f4a_7c15) & (u64::MAX << (seed % 48));
            let mut text = String::new();
            for (at, digit) in digits.char_indices() {
                let is_flipped = |bit: usize| bits >> bit & 1 == 1;
                let is_usual = [8, 12, 16, 20].contains(&at) && seed & 1 == 1;
                if at > 0 && at % 4 == 0 && is_usual != is_flipped(at + 1) {
                    text.push('-');
                }
                let is_upper = (seed & 2 == 2) != is_flipped(at);
                text.push(if is_upper { digit.to_ascii_uppercase() } else { digit });
            }
            if seed & 4 == 4 { format!("{{{text}}}") } else { text }
        };
        check(&(0..200).map(spell).collect::<Vec<_>>(), Type::Uuid);
    }

    #[test]
    fn a_time_is_found_with_any_padding_and_in_any_zone() {
        let mut texts = Vec::new();
        for day in ["2027-01-01", " 2027-1-2", "2027-01-2", "2026-12-31"] {
            for clock in ["", " 9:5", "T09:05:07", "t23:59:7.250", "  01:00", " 24:00", " 00:00:00"]
            {
                for zone in ["", "Z", "+09", " -03:30", " Asia/Kathmandu"] {
                    texts.push(format!("{day}{clock}{zone}"));
                }
            }
        }
        for kind in [Type::Date, Type::Timestamp, Type::Timestamptz] {
            check(&texts, kind);
        }
    }

    #[test]
    fn a_leap_second_a_fraction_that_rounds_up_and_an_old_zones_offset_are_found() {
        for text in [
            "2026-12-31 23:59:60",
            "2027-01-05 09:04:60.25+09",
            "2027-01-05 09:04:07.9999996",
            "2027-01-05T23:59:59.99999999Z",
            "2027-01-05 09:04:60.9999999",
            "1971-06-01 09:00:00-00:44:30",
            "1975-06-01 09:00:00 Pacific/Kiritimati",
        ] {
            // A search also lands on whatever follows a range, so other values must lie between.
            let minute = |it| format!("{} {:02}:{:02}:03", &text[..10], it / 60, it % 60);
            let mut texts: Vec<_> = (0..1440).map(minute).collect();
            texts.extend([format!("{}:07.5", &text[..16]), format!("{}:59.5", &text[..16])]);
            texts.push(text.into());
            for kind in [Type::Timestamp, Type::Timestamptz] {
                let value = crate::normalise(&text.into(), kind).unwrap().to_string();
                assert!(search(&texts, &value, kind, false).contains(&&text.into()), "{text}");
            }
        }
    }

    #[test]
    fn a_search_lands_on_few_other_values() {
        let second = |it| time::print(DateTime::ZERO.with().year(2027).build().unwrap() + it);
        let times: Vec<_> = (0..30_000).map(|it| second(SignedDuration::from_secs(it))).collect();
        assert!(search(&times, "2027-01-01 04:05:06", Type::Timestamp, false).len() < 9);
        assert!(search(&times, "2027-01-01 04:05:06", Type::Timestamptz, false).len() < 60);
        let uuids: Vec<_> = (0..30_000).map(|it| format!("abcdef{it:026x}")).collect();
        assert!(search(&uuids, &uuids[0x4abc], Type::Uuid, false).len() < 20);
    }
}
