//! Draws saved reports as SVG.

use std::path::Path;

use anyhow::Result;
use plotters::prelude::*;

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

/// Writes three plots into `dir`. Each design has a name and its reports.
pub fn draw(designs: &[(String, Vec<Report>)], dir: &Path) -> Result<()> {
    let lines = |points: &dyn Fn(&[Report]) -> Points| -> Vec<Line> {
        designs.iter().map(|(name, reports)| (name.clone(), points(reports))).collect()
    };
    let mut lag = lines(&|reports| by_size(reports, |report| Some(report.lag_p99? as f64)));
    let floor = |(_, reports): &(_, Vec<_>)| by_size(reports, |r| Some(r.floor_p99? as f64));
    lag.extend(designs.first().map(|design| ("network delay alone".into(), floor(design))));
    chart(&dir.join("lag-by-size.svg"), ["p99 lag", "nodes", "ms"], &lag)?;

    let bytes = lines(&|reports| by_size(reports, |report| Some(report.bytes_per_row)));
    let labels = ["Bytes that a node receives for each row change", "nodes", "bytes"];
    chart(&dir.join("bytes-by-size.svg"), labels, &bytes)?;

    let failure = lines(&|reports| {
        let frozen = reports.iter().find(|report| report.setup.scenario == Scenario::Freeze);
        let steps = frozen.into_iter().flat_map(|report| &report.timeline);
        steps.filter_map(|(since, p99)| Some((*since, (*p99)? as f64))).collect()
    });
    let labels = ["p99 lag when 5% of the nodes freeze", "seconds since they froze", "ms"];
    chart(&dir.join("lag-through-failure.svg"), labels, &failure)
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

fn chart(path: &Path, [title, across, up]: [&str; 3], lines: &[Line]) -> Result<()> {
    let points = || lines.iter().flat_map(|(_, points)| points);
    let left = points().map(|point| point.0).fold(0.0, f64::min);
    let right = points().map(|point| point.0).fold(1.0, f64::max);
    let top = points().map(|point| point.1).fold(1.0, f64::max);
    let area = SVGBackend::new(path, (720, 400)).into_drawing_area();
    area.fill(&WHITE)?;
    let mut chart = ChartBuilder::on(&area)
        .caption(format!("{title} (simulated)"), ("sans-serif", 20))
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
    for ((name, points), colour) in lines.iter().zip(COLOURS.iter().cycle()) {
        let style = colour.filled().stroke_width(2);
        chart
            .draw_series(LineSeries::new(points.iter().copied(), style).point_size(2))?
            .label(name)
            .legend(move |(x, y)| PathElement::new([(x, y), (x + 20, y)], style));
    }
    let mut legend = chart.configure_series_labels();
    legend.position(SeriesLabelPosition::UpperRight).label_font(("sans-serif", 15));
    legend.background_style(WHITE.mix(0.9)).draw()?;
    Ok(area.present()?)
}
