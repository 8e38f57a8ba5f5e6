//! Draws saved reports as SVG.

use std::path::Path;

use anyhow::{Context, Result};
use plotters::prelude::*;
use serde_json::Value;

use super::{Report, Scenario};

const COLOURS: [RGBColor; 5] = [
    RGBColor(0, 114, 178),
    RGBColor(0, 158, 115),
    RGBColor(230, 159, 0),
    RGBColor(213, 94, 0),
    RGBColor(120, 120, 120),
];

type Points = Vec<(f64, f64)>;
type Line = (String, Points);

/// Writes four plots into `dir`. Each design has a name and its reports.
pub fn draw(designs: &[(String, Vec<Report>)], dir: &Path) -> Result<()> {
    let lines = |points: &dyn Fn(&[Report]) -> Points| -> Vec<Line> {
        designs.iter().map(|(name, reports)| (name.clone(), points(reports))).collect()
    };
    let mut lag = lines(&|reports| by_size(reports, |report| Some(report.lag_p99? as f64)));
    let floor = |(_, reports): &(_, Vec<_>)| by_size(reports, |r| Some(r.floor_p99? as f64));
    lag.extend(designs.first().map(|design| ("network delay alone".into(), floor(design))));
    chart(&dir.join("lag-by-size.svg"), ["p99 lag (simulated)", "nodes", "ms"], &lag, &[])?;

    let bytes = lines(&|reports| by_size(reports, |report| Some(report.bytes_per_row)));
    let labels = ["Bytes that a node receives for each row change (simulated)", "nodes", "bytes"];
    chart(&dir.join("bytes-by-size.svg"), labels, &bytes, &[])?;

    let cpu = lines(&|reports| by_size(reports, |it| Some(it.network_micros_per_row_by_node[1])));
    let labels = ["The busiest relay's CPU for each row change (simulated)", "nodes", "µs"];
    chart(&dir.join("cpu-by-size.svg"), labels, &cpu, &[])?;

    let failure = lines(&|reports| {
        let frozen = reports.iter().find(|report| report.setup.scenario == Scenario::Freeze);
        let steps = frozen.into_iter().flat_map(|report| &report.timeline);
        steps.filter_map(|(since, p99)| Some((*since, (*p99)? as f64))).collect()
    });
    let labels =
        ["p99 lag when 5% of the nodes freeze (simulated)", "seconds since they froze", "ms"];
    chart(&dir.join("lag-through-failure.svg"), labels, &failure, &[])
}

/// Draws the lag and the reads of a real run with faults, from `meshrow bench --json` on its
/// driver and on each of its proxies.
pub fn draw_run(run: &Value, proxies: &[Value], dir: &Path) -> Result<()> {
    let untouched = &run["figures"]["untouched"];
    let phases = untouched["phases"].as_array().context("that is no valid run with faults")?;
    let event = |phase: &Value| {
        let name = phase["event"].as_str()?.split(' ').next()?.to_lowercase();
        Some((phase["at"].as_f64()?, name))
    };
    let events: Vec<_> = phases.iter().skip(1).filter_map(event).collect();
    let seconds =
        || (0..).map(f64::from).zip(untouched["seconds"].as_array().into_iter().flatten());
    let lag = ["p99", "p50"].map(|rank| {
        (rank.into(), seconds().filter_map(|(at, lag)| Some((at, lag[rank].as_f64()?))).collect())
    });
    let title = format!("Lag among the untouched of {} real nodes", run["nodes"]);
    chart(&dir.join("run-lag.svg"), [&title, "seconds", "ms"], &lag, &events)?;

    let among_nodes = |share: f64| -> Points {
        let step = |ten: usize| {
            let p99 = |proxy: &Value| proxy["figures"]["reads"]["p99_by_ten_secs"][ten].as_f64();
            let mut all: Vec<_> = proxies.iter().filter_map(p99).collect();
            all.sort_by(f64::total_cmp);
            Some((ten as f64 * 10.0 + 5.0, *all.get((all.len() as f64 * share) as usize)?))
        };
        (0..).map_while(step).collect()
    };
    let reads = [("95th of 100 nodes", 0.95), ("median node", 0.5)];
    let reads = reads.map(|(name, share)| (name.into(), among_nodes(share)));
    let title = format!("p99 of reads on {} real nodes", proxies.len());
    chart(&dir.join("run-reads.svg"), [&title, "seconds", "ms"], &reads, &events)
}

/// The worst steady run at each size.
fn by_size(reports: &[Report], figure: impl Fn(&Report) -> Option<f64>) -> Points {
    let steady = reports.iter().filter(|report| report.setup.scenario == Scenario::Steady);
    let mut points: Vec<_> = steady
        .filter_map(|report| Some((f64::from(report.setup.nodes), figure(report)?)))
        .collect();
    points.sort_by(|a, b| a.0.total_cmp(&b.0).then(b.1.total_cmp(&a.1)));
    points.dedup_by_key(|point| point.0);
    points
}

/// Each of `events` is named above an upright line.
fn chart(
    path: &Path,
    [title, across, up]: [&str; 3],
    lines: &[Line],
    events: &[(f64, String)],
) -> Result<()> {
    let points = || lines.iter().flat_map(|(_, points)| points);
    let left = points().map(|point| point.0).fold(0.0, f64::min);
    let right = points().map(|point| point.0).fold(1.0, f64::max);
    let top = points().map(|point| point.1).fold(1.0, f64::max);
    let area = SVGBackend::new(path, (720, 400)).into_drawing_area();
    area.fill(&WHITE)?;
    let mut chart = ChartBuilder::on(&area)
        .caption(title, ("sans-serif", 20))
        .margin(16)
        .x_label_area_size(44)
        .y_label_area_size(60)
        .build_cartesian_2d(left..right * 1.03, 0.0..top * 1.5)?;
    let whole = |value: &f64| format!("{value:.0}");
    chart
        .configure_mesh()
        .max_light_lines(0)
        .bold_line_style(BLACK.mix(0.08))
        .label_style(("sans-serif", 15))
        .x_label_formatter(&whole)
        .y_label_formatter(&whole)
        .x_desc(across)
        .y_desc(up)
        .draw()?;
    for ((at, name), height) in events.iter().zip([1.03, 1.11].into_iter().cycle()) {
        let line = PathElement::new([(*at, 0.0), (*at, top * height)], BLACK.mix(0.4));
        chart.draw_series([line])?;
        let place = (*at - right / 40.0, top * (height + 0.06));
        chart.draw_series([Text::new(name.clone(), place, ("sans-serif", 14))])?;
    }
    for ((name, points), colour) in lines.iter().zip(COLOURS.iter().cycle()) {
        let style = colour.filled().stroke_width(2);
        chart
            .draw_series(
                LineSeries::new(points.iter().copied(), style).point_size(if points.len() > 100 {
                    0
                } else {
                    2
                }),
            )?
            .label(name)
            .legend(move |(x, y)| PathElement::new([(x, y), (x + 20, y)], style));
    }
    let mut legend = chart.configure_series_labels();
    legend.position(SeriesLabelPosition::UpperRight).label_font(("sans-serif", 15));
    legend.background_style(WHITE.mix(0.9)).draw()?;
    Ok(area.present()?)
}
