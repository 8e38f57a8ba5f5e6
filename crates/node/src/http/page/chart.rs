//! Lag over time. Only the lines are SVG, so the labels keep their size at any width.
//!
//! The scale is logarithmic, so that one spike does not flatten the rest.

use std::fmt::Write;

use maud::{Markup, html};
use meshrow_api::Lag;
use meshrow_api::words::ago;

/// The side of the square that is stretched over the plot.
const SIDE: f64 = 1000.;
/// Windows further apart than this are not joined by a line.
const GAP_MICROS: u64 = 5_000_000;
const MIN_SPAN_MICROS: u64 = 60_000_000;
/// The values that may get a line, in milliseconds.
const TICKS: [u64; 8] = [1, 10, 100, 1000, 10_000, 120_000, 1_200_000, 10_800_000];

pub(super) fn lag(history: &[Lag]) -> Markup {
    let (Some(first), Some(last)) = (history.first(), history.last()) else {
        return html! { p { small { "No other node's write has arrived in the last ten minutes." } } };
    };
    let start = first.at.min(last.at.saturating_sub(MIN_SPAN_MICROS));
    let ticks = ticks_around(history);
    let (low, high) = (ticks[0], ticks[ticks.len() - 1]);
    let y =
        |ms: u64| SIDE * (high as f64 / ms.clamp(low, high) as f64).log(high as f64 / low as f64);
    let line = |value: fn(&Lag) -> u64| {
        let (mut path, mut previous) = (String::new(), 0);
        for lag in history {
            let x = SIDE * (lag.at - start) as f64 / (last.at - start) as f64;
            let pen = if lag.at - previous > GAP_MICROS { 'M' } else { 'L' };
            // The stroke of no length shows a lone window as a dot.
            let _ = write!(path, "{pen}{x:.0} {:.0}h0", y(value(lag)));
            previous = lag.at;
        }
        path
    };
    html! {
        div.chart {
            div.plot {
                @for &ms in ticks {
                    div.tick style={ "top:" (format!("{:.1}%", 100. * y(ms) / SIDE)) } { small { (super::millis(ms)) } }
                }
                svg viewBox={ "0 0 " (SIDE) " " (SIDE) } preserveAspectRatio="none" role="img" aria-label="Median and p99 lag over time" {
                    path.p50 d=(line(|lag| lag.p50_ms)) {}
                    path.p99 d=(line(|lag| lag.p99_ms)) {}
                }
            }
            div.axis { small { (ago(start)) } small { b.p99 { "p99" } " and median" } small { (ago(last.at)) } }
        }
    }
}

/// At least two.
fn ticks_around(history: &[Lag]) -> &'static [u64] {
    let is_below_all = |tick: &u64| history.iter().all(|lag| *tick <= lag.p50_ms);
    let first = TICKS.partition_point(is_below_all).clamp(1, TICKS.len() - 1) - 1;
    let last = TICKS.partition_point(|tick| history.iter().any(|lag| *tick < lag.p99_ms));
    &TICKS[first..=last.clamp(first + 1, TICKS.len() - 1)]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_scale_spans_the_lags_in_few_lines() {
        let ticks = |p50_ms, p99_ms| ticks_around(&[Lag { p50_ms, p99_ms, ..Lag::default() }]);
        assert_eq!(ticks(48, 90), [10, 100]);
        assert_eq!(ticks(0, 0), [1, 10]);
        assert_eq!(ticks(48, 200_000), &TICKS[1..7]);
        assert_eq!(ticks(u64::MAX, u64::MAX), &TICKS[6..]);
    }
}
