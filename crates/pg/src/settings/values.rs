//! Reads the values of settings, and spells them as PostgreSQL shows them.

use std::time::Duration;

use meshrow_values::Interval;

/// The units of a time, each with its milliseconds.
const UNITS: [(&str, f64); 6] =
    [("d", 864e5), ("h", 36e5), ("min", 6e4), ("s", 1e3), ("ms", 1.0), ("us", 1e-3)];

/// A number of hours or an interval counts east of Greenwich, and PostgreSQL names it as POSIX does.
/// It must be whole minutes.
pub(super) fn zone_name(value: &str) -> Option<String> {
    let minutes = match value.strip_prefix("INTERVAL ") {
        Some(text) => {
            let Interval { months: 0, days: 0, micros } = text.trim_matches('\'').parse().ok()?
            else {
                return None;
            };
            micros as f64 / 60e6
        }
        None => match value.parse::<f64>() {
            Ok(hours) => hours * 60.0,
            Err(_) if value.eq_ignore_ascii_case("z") => return Some("UTC".to_owned()),
            Err(_) if value.eq_ignore_ascii_case("etc/utc") => return Some("Etc/UTC".to_owned()),
            Err(_) if !value.contains(['/', '\'']) => return Some(value.to_ascii_uppercase()),
            Err(_) => return (!value.contains('\'')).then(|| value.to_owned()),
        },
    };
    let (east, west) = if minutes < 0.0 { ('-', '+') } else { ('+', '-') };
    let offset = match (minutes.abs() as u64 / 60, minutes.abs() as u64 % 60) {
        _ if minutes.fract() != 0.0 => return None,
        (hours, 0) => format!("{hours:02}"),
        (hours, minutes) => format!("{hours:02}:{minutes:02}"),
    };
    Some(format!("<{east}{offset}>{west}{offset}"))
}

/// A style and an order, as PostgreSQL spells them. Drivers go by that spelling.
pub(super) fn date_style(old: &str, value: &str) -> Option<String> {
    let ((old_style, old_order), mut style, mut order) = (old.split_once(", ")?, None, None);
    for word in value.split(',').map(|word| word.trim().to_ascii_lowercase()) {
        let (part, new) = match word.as_str() {
            "iso" => (&mut style, "ISO"),
            "sql" => (&mut style, "SQL"),
            "postgres" => (&mut style, "Postgres"),
            "german" => (&mut style, "German"),
            "ymd" => (&mut order, "YMD"),
            "dmy" | "euro" | "european" => (&mut order, "DMY"),
            "mdy" | "us" | "noneuro" | "noneuropean" => (&mut order, "MDY"),
            _ => return None,
        };
        part.replace(new).is_none_or(|earlier| earlier == new).then_some(())?;
    }
    let old_order = if style == Some("German") { "DMY" } else { old_order };
    Some(format!("{}, {}", style.unwrap_or(old_style), order.unwrap_or(old_order)))
}

/// `SQL_ASCII` asks for no conversion.
pub(super) fn passes_as_utf8(encoding: &str) -> bool {
    let name = encoding.replace(['-', '_', '\''], "").to_ascii_uppercase();
    ["UTF8", "UNICODE", "SQLASCII"].contains(&name.as_str())
}

/// PostgreSQL would read an integer that starts with a zero as octal, so there is none such.
pub(super) fn number(text: &str) -> Option<f64> {
    let digits = text.trim().trim_start_matches(['+', '-']);
    let is_octal = digits.len() > 1 && digits.starts_with('0') && !digits.contains('.');
    text.trim().parse().ok().filter(|it: &f64| it.is_finite() && !is_octal)
}

/// Whole milliseconds, unless a unit follows. A fraction of a unit is rounded to the next smaller one.
pub(super) fn duration(text: &str) -> Option<Duration> {
    let count = text.trim_end().trim_end_matches(char::is_alphabetic);
    let millis = match text[count.len()..].trim_end() {
        "" => number(count)?,
        unit => {
            let at = UNITS.iter().position(|(name, _)| *name == unit)?;
            let (millis, step) = (number(count)? * UNITS[at].1, UNITS.get(at + 1));
            step.map_or(millis, |(_, step)| (millis / step).round_ties_even() * step)
        }
    };
    let millis =
        Some(millis.round_ties_even()).filter(|it| (0.0..=i32::MAX.into()).contains(it))?;
    Some(Duration::from_millis(millis as u64))
}

/// In the largest unit that leaves no fraction.
pub(super) fn shown_duration(limit: Option<Duration>) -> String {
    let millis = limit.unwrap_or_default().as_millis() as f64;
    let unit = UNITS.iter().find(|(_, size)| millis > 0.0 && millis % size == 0.0);
    unit.map_or("0".to_owned(), |(name, size)| format!("{}{name}", millis / size))
}
