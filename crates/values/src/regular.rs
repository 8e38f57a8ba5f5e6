//! Quick tests of whether text is in the one stored form of its type, as nearly all that is read is.
//!
//! Each may miss a rare spelling, which the type's own parser then judges.

use jiff::civil::DateTime;

use crate::Type;

/// A longer document may have too many values, and a deeper one too many levels.
const MAX_DOCUMENT: (usize, usize) = (500_000, 64);
const MAX_DIGITS: usize = 100;

/// Whether [`parse`](crate::parse) would surely give this text back, in UTC.
pub(crate) fn is_plainly_regular(text: &str, kind: Type) -> bool {
    match kind {
        Type::Uuid => is_uuid(text.as_bytes()),
        Type::Timestamp | Type::Timestamptz => timestamp(text).is_some(),
        Type::Jsonb => text.len() <= MAX_DOCUMENT.0 && after_jsonb(text.as_bytes(), 0) == Some(&[]),
        _ => false,
    }
}

fn is_uuid(text: &[u8]) -> bool {
    let fits = |(at, byte): (usize, &u8)| match at {
        8 | 13 | 18 | 23 => *byte == b'-',
        _ => byte.is_ascii_digit() | (b'a'..=b'f').contains(byte),
    };
    text.len() == 36 && text.iter().enumerate().all(fits)
}

pub(crate) fn timestamp(text: &str) -> Option<DateTime> {
    let (whole, fraction) = text.as_bytes().split_first_chunk::<19>()?;
    let number = |digits: &[u8]| {
        let add = |sum, it: &u8| it.is_ascii_digit().then(|| sum * 10 + i32::from(it - b'0'));
        digits.iter().try_fold(0, add)
    };
    let nanos = match fraction {
        [] => 0,
        [b'.', digits @ ..] if digits.len() <= 6 && *digits.last()? != b'0' => {
            number(digits)? * 10_i32.pow(9 - digits.len() as u32)
        }
        _ => return None,
    };
    let part =
        |at: usize, sign| (whole[at] == sign).then_some(number(&whole[at + 1..at + 3])? as i8);
    let year = number(&whole[..4]).filter(|it| *it > 0)? as i16;
    let (month, day, hour) = (part(4, b'-')?, part(7, b'-')?, part(10, b' ')?);
    DateTime::new(year, month, day, hour, part(13, b':')?, part(16, b':')?, nanos).ok()
}

/// What follows the value that this begins with.
fn after_jsonb(text: &[u8], depth: usize) -> Option<&[u8]> {
    let close = match text.first()? {
        b'"' => return after_string(text),
        b'-' | b'0'..=b'9' => return after_number(text),
        b'[' if depth < MAX_DOCUMENT.1 => b']',
        b'{' if depth < MAX_DOCUMENT.1 => b'}',
        _ => {
            return ["null", "true", "false"]
                .iter()
                .find_map(|it| text.strip_prefix(it.as_bytes()));
        }
    };
    let (mut rest, mut last_key) = (&text[1..], &[][..]);
    while *rest.first()? != close {
        if rest.len() + 1 < text.len() {
            rest = rest.strip_prefix(b", ")?;
        }
        if close == b'}' {
            let (key, after) = rest.split_at(rest.len() - after_string(rest)?.len());
            ((last_key.len(), last_key) < (key.len(), key) && !key.contains(&b'\\'))
                .then_some(())?;
            (last_key, rest) = (key, after.strip_prefix(b": ")?);
        }
        rest = after_jsonb(rest, depth + 1)?;
    }
    Some(&rest[1..])
}

fn after_string(text: &[u8]) -> Option<&[u8]> {
    let mut rest = text.strip_prefix(b"\"")?;
    loop {
        rest = match rest {
            [b'"', rest @ ..] => return Some(rest),
            [b'\\', b'"' | b'\\' | b'n' | b'r' | b't', rest @ ..] => rest,
            [] | [b'\\' | ..b' ', ..] => return None,
            [_, rest @ ..] => rest,
        };
    }
}

fn after_number(text: &[u8]) -> Option<&[u8]> {
    fn digits(text: &[u8]) -> Option<(&[u8], &[u8])> {
        let count = text.iter().take_while(|it| it.is_ascii_digit()).count();
        (1..=MAX_DIGITS).contains(&count).then(|| text.split_at(count))
    }
    let unsigned = text.strip_prefix(b"-");
    let (whole, rest) = digits(unsigned.unwrap_or(text))?;
    let (fraction, rest) = rest.strip_prefix(b".").map_or(Some((&[][..], rest)), digits)?;
    let is_minus_zero = unsigned.is_some() && whole.iter().chain(fraction).all(|it| *it == b'0');
    (!is_minus_zero && !matches!(whole, [b'0', _, ..])).then_some(rest)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Zone, parse};

    #[test]
    fn what_passes_is_what_the_parsers_make_of_another_spelling_of_it() {
        let documents = r#"{"": [0, -1.50, -0.01, {}, []], "b": "é\n\"", "c": null, "aa": true}"#;
        for (kind, regular) in [
            (Type::Uuid, "95988287-2436-4587-8564-51e41550155f"),
            (Type::Timestamptz, "2028-02-29 23:59:50.000105"),
            (Type::Timestamp, "0001-01-01 00:00:00"),
            (Type::Jsonb, documents),
        ] {
            assert!(is_plainly_regular(regular, kind));
            let pieces = "|0|1|2|4|6|9|a|d|F|e1|-|.|:|,| |, |T|\"|\\|/|u|\t|[|]|{|}".split('|');
            for ((at, old), piece) in
                regular.char_indices().flat_map(|it| std::iter::repeat(it).zip(pieces.clone()))
            {
                for end in [at, at + old.len_utf8(), regular.len()] {
                    let text = [&regular[..at], piece, &regular[end..]].concat();
                    let other =
                        if kind == Type::Uuid { format!("{{{text}}}") } else { format!(" {text}") };
                    let parsed = parse(&other, kind, &Zone::default());
                    assert!(
                        !is_plainly_regular(&text, kind) || parsed == Ok((&*text).into()),
                        "{text}"
                    );
                }
            }
        }
    }
}
