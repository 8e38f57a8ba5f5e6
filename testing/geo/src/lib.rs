//! Larkspan's 60 regions, 90 more for a larger fleet, and a model of the network between them.
//!
//! Link shaping, the simulator and the benchmark all take their delays from here, so their figures compare.

use std::{sync::LazyLock, time::Duration};

/// One-way delay between two nodes of one region.
pub const LOCAL_DELAY: Duration = Duration::from_micros(250);
/// What a node's link carries, in Mbit/s.
pub const LINK_MBIT: f64 = 1000.0;
/// How much of the link may go to other regions, in Mbit/s.
pub const WAN_MBIT: f64 = 300.0;

const EARTH_RADIUS_KM: f64 = 6371.0;
const KM_PER_MS: f64 = 140.0;

#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Region {
    pub name: &'static str,
    pub city: &'static str,
    pub latitude: f64,
    pub longitude: f64,
}

/// The bands of distance by which lag is reported, nearest first.
pub const DISTANCES: [&str; 4] =
    ["in one region", "under 20 ms apart", "20 to 80 ms apart", "over 80 ms apart"];

/// Which of [`DISTANCES`] a one-way delay falls in.
pub fn distance_of(millis: f64) -> &'static str {
    DISTANCES[[1.0, 20.0, 80.0].partition_point(|limit| *limit <= millis)]
}

/// Larkspan's regions. A fleet with fewer takes the first ones.
pub fn regions() -> &'static [Region] {
    &all_regions()[..60]
}

/// [`regions`], and then those of a fleet that has outgrown them.
pub fn all_regions() -> &'static [Region] {
    static REGIONS: LazyLock<Vec<Region>> = LazyLock::new(|| {
        let lines = include_str!("../regions.csv").lines().skip(1);
        lines.map(|line| Region::parse(line).expect("regions.csv is well formed")).collect()
    });
    &REGIONS
}

/// The region with this name, such as `fra`.
pub fn region(name: &str) -> Option<&'static Region> {
    all_regions().iter().find(|region| region.name == name)
}

/// The region of node number `node` when nodes are dealt out evenly over the first `region_count` regions.
pub fn region_of_node(node: usize, region_count: usize) -> &'static Region {
    &regions()[node % region_count.clamp(1, regions().len())]
}

/// One-way delay between two regions by name, or `None` if they differ and either is unknown.
pub fn delay(from: &str, to: &str) -> Option<Duration> {
    if from == to { Some(LOCAL_DELAY) } else { Some(region(from)?.delay_to(region(to)?)) }
}

impl Region {
    /// One-way delay from a node here to a node in `other`.
    pub fn delay_to(&self, other: &Region) -> Duration {
        if self.name == other.name {
            return LOCAL_DELAY;
        }
        Duration::from_secs_f64((1.0 + self.km_to(other) / KM_PER_MS) / 1000.0)
    }

    /// Great-circle distance, by the haversine formula.
    fn km_to(&self, other: &Region) -> f64 {
        let haversine = |degrees: f64| (degrees.to_radians() / 2.0).sin().powi(2);
        let shrink = self.latitude.to_radians().cos() * other.latitude.to_radians().cos();
        let h = haversine(other.latitude - self.latitude)
            + shrink * haversine(other.longitude - self.longitude);
        2.0 * EARTH_RADIUS_KM * h.sqrt().min(1.0).asin()
    }

    fn parse(line: &'static str) -> Option<Region> {
        let mut fields = line.split(',').map(str::trim);
        Some(Region {
            name: fields.next()?,
            city: fields.next()?,
            latitude: fields.next()?.parse().ok()?,
            longitude: fields.next()?.parse().ok()?,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delays_between_all_regions_match_the_workloads_figures() {
        let pairs = regions().iter().flat_map(|a| regions().iter().map(|b| a.delay_to(b)));
        let mut ms: Vec<f64> = pairs.map(|delay| delay.as_secs_f64() * 1000.0).collect();
        ms.sort_by(f64::total_cmp);
        assert_eq!(ms.len(), 60 * 60);
        for (rank, expected) in [(1800, 64.0), (3564, 133.0), (3599, 143.0)] {
            assert!((ms[rank] - expected).abs() < 1.5, "rank {rank} is {} ms", ms[rank]);
        }
    }

    #[test]
    fn all_regions_have_different_names() {
        let names: std::collections::BTreeSet<_> = all_regions().iter().map(|it| it.name).collect();
        assert_eq!((names.len(), all_regions().len()), (150, 150));
    }

    #[test]
    fn an_unknown_region_has_a_delay_only_to_itself() {
        assert_eq!(delay("moon", "moon"), Some(LOCAL_DELAY));
        assert_eq!(delay("moon", "iad"), None);
    }

    #[test]
    fn nodes_are_dealt_out_evenly() {
        let names: Vec<_> = (0..4).map(|node| region_of_node(node, 3).name).collect();
        assert_eq!(names, ["iad", "fra", "sin", "iad"]);
    }
}
