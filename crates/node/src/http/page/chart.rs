//! Lag over time, as inline SVG.

use std::fmt::Write;

use maud::{Markup, html};
use meshrow_api::Lag;
use meshrow_api::words::ago;

const WIDTH: f64 = 1000.;
const HEIGHT: f64 = 150.;
/// Room for the labels, left of and below the plot.
const MARGIN: f64 = 64.;
/// Windows further apart than this are not joined by a line.
const GAP_MICROS: u64 = 5_000_000;
const MIN_SPAN_MICROS: u64 = 60_000_000;

pub(super) fn lag(history: &[Lag]) -> Markup {
    let (Some(first), Some(last)) = (history.first(), history.last()) else {
        return html! { p { small { "No other node's write has arrived in the last ten minutes." } } };
    };
    let start = first.at.min(last.at.saturating_sub(MIN_SPAN_MICROS));
    let top = round_up(history.iter().map(|lag| lag.p99_ms).max().unwrap_or(0));
    let y = |ms: u64| HEIGHT * (1. - ms as f64 / top as f64);
    let line = |value: fn(&Lag) -> u64| {
        let (mut path, mut previous) = (String::new(), 0);
        for lag in history {
            let x = WIDTH * (lag.at - start) as f64 / (last.at - start) as f64;
            let pen = if lag.at - previous > GAP_MICROS { 'M' } else { 'L' };
            // The stroke of no length shows a lone window as a dot.
            let _ = write!(path, "{pen}{x:.0} {:.1}h0", y(value(lag)));
            previous = lag.at;
        }
        path
    };
    let frame = format!("-{MARGIN} -10 {} {}", WIDTH + MARGIN + 40., HEIGHT + 34.);
    html! {
        svg viewBox=(frame) role="img" aria-label="Median and p99 lag over time" {
            @for ms in [0, top / 2, top] {
                path.grid d={ "M0 " (y(ms)) "H" (WIDTH) } {}
                text x="-8" y=(y(ms) + 4.) text-anchor="end" { (ms) " ms" }
            }
            path.p50 d=(line(|lag| lag.p50_ms)) {}
            path.p99 d=(line(|lag| lag.p99_ms)) {}
            text x=(WIDTH + 8.) y=(y(last.p99_ms)) { "p99" }
            text x=(WIDTH + 8.) y=(y(last.p50_ms) + 12.) { "p50" }
            text y=(HEIGHT + 20.) { (ago(start)) }
            text x=(WIDTH) y=(HEIGHT + 20.) text-anchor="end" { (ago(last.at)) }
        }
    }
}

/// The next of 10, 20, 50, 100, 200…
fn round_up(ms: u64) -> u64 {
    let steps = (1..18).flat_map(|power| [1, 2, 5].map(|digit| digit * 10u64.pow(power)));
    steps.into_iter().find(|step| *step >= ms).unwrap_or(ms)
}
