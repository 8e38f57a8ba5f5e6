//! Counts, sizes and times as people read them, for the commands and the status page.

use std::time::{Duration, SystemTime};

/// "1 row" or "2 rows".
pub fn count(number: u64, noun: &str) -> String {
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}

/// The first few names, and how many more there are.
pub fn some_of(names: impl IntoIterator<Item = String>) -> String {
    let names = Vec::from_iter(names);
    match names.split_at_checked(5) {
        Some((first, rest @ [_, ..])) => format!("{} and {} more", first.join(", "), rest.len()),
        _ => names.join(", "),
    }
}

/// A span of time in its largest whole unit.
pub fn span(seconds: u64) -> String {
    match seconds {
        ..120 => format!("{seconds} s"),
        120..7200 => format!("{} min", seconds / 60),
        7200..172_800 => format!("{} h", seconds / 3600),
        _ => format!("{} days", seconds / 86_400),
    }
}

/// How long ago a time was, given in microseconds since the Unix epoch.
pub fn ago(micros: u64) -> String {
    if micros == 0 {
        return "never".to_owned();
    }
    format!("{} ago", span(seconds_since(micros)))
}

/// The age of a time that is given in microseconds since the Unix epoch.
pub fn seconds_since(micros: u64) -> u64 {
    (SystemTime::UNIX_EPOCH + Duration::from_micros(micros)).elapsed().unwrap_or_default().as_secs()
}

/// A number of bytes in decimal units.
pub fn size(bytes: u64) -> String {
    match bytes {
        ..1_000 => format!("{bytes} B"),
        1_000..1_000_000 => format!("{:.1} kB", bytes as f64 / 1e3),
        1_000_000..1_000_000_000 => format!("{:.1} MB", bytes as f64 / 1e6),
        _ => format!("{:.1} GB", bytes as f64 / 1e9),
    }
}

/// Reads `99%` or `0.99`. A bare `99` could mean either, and so is refused.
pub fn share(text: &str) -> Option<f64> {
    let share = match text.trim().strip_suffix('%') {
        Some(percent) => percent.trim().parse::<f64>().ok()? / 100.0,
        None => text.trim().parse().ok()?,
    };
    (share > 0.0 && share <= 1.0).then_some(share)
}
