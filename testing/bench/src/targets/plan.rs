//! The targets and their runs, as `targets.toml` gives them.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use serde::Deserialize;
use serde_json::Value;

use crate::launch::core_counts;

/// Pinned nodes leave the driver at least as many cores.
const DRIVER_CORES: usize = 2;
const UNPINNED_NODES_PER_CORE: usize = 2;
const FEWEST_NODES: usize = 3;

#[derive(Deserialize)]
pub(super) struct Plan {
    pub runs: BTreeMap<String, Recipe>,
    pub rows: Vec<Row>,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct Recipe {
    pub nodes: usize,
    fewest: Option<usize>,
    pub regions: usize,
    pub cores: Vec<u16>,
    flags: String,
    short: Option<String>,
    pub keep: bool,
    pub search: Option<f64>,
    pub needs: Option<Need>,
    pub smaller: Option<String>,
}

#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(super) enum Need {
    Postgres,
    SlowDisk,
}

#[derive(Deserialize)]
pub(super) struct Row {
    pub id: String,
    pub what: String,
    #[serde(flatten)]
    pub method: Method,
}

#[derive(Deserialize)]
#[serde(untagged)]
pub(super) enum Method {
    Measured {
        run: String,
        figure: String,
        unit: String,
        #[serde(flatten)]
        bound: Bound,
    },
    Beyond {
        target: String,
        beyond: String,
    },
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Bound {
    AtMost(f64),
    AtLeast(f64),
}

impl Bound {
    pub fn admits(self, figure: f64) -> bool {
        match self {
            Self::AtMost(most) => figure <= most,
            Self::AtLeast(least) => figure >= least,
        }
    }
}

impl Plan {
    /// With the rows that these ids or groups name, or with all. The bad hour gets only their phases.
    pub fn of(only: &[String]) -> Result<Self> {
        let mut plan: Self = toml::from_str(include_str!("../../targets.toml"))?;
        let names = |name: &String, row: &Row| {
            row.id.strip_prefix(name).is_some_and(|rest| rest.is_empty() || rest.starts_with('.'))
        };
        for name in only {
            ensure!(
                plan.rows.iter().any(|row| names(name, row)),
                "no row or group is called `{name}`; --list shows them"
            );
        }
        plan.rows.retain(|row| only.is_empty() || only.iter().any(|name| names(name, row)));
        for (name, recipe) in &mut plan.runs {
            let phases: BTreeSet<_> =
                plan.rows.iter().flat_map(|row| row.phases_of(name)).collect();
            if !phases.is_empty() {
                recipe.flags += &format!(" --phases {}", Vec::from_iter(phases).join(","));
            }
        }
        Ok(plan)
    }
}

impl Row {
    fn phases_of(&self, name: &str) -> Vec<&str> {
        let Method::Measured { run, figure, .. } = &self.method else { return Vec::new() };
        match figure.split('/').collect::<Vec<_>>()[..] {
            ["bad_hour", phases, ..] if run == name => phases.split(',').collect(),
            _ => Vec::new(),
        }
    }

    pub fn target(&self) -> String {
        match &self.method {
            Method::Measured { bound: Bound::AtMost(most), unit, .. } => format!("≤ {most} {unit}"),
            Method::Measured { bound: Bound::AtLeast(least), unit, .. } => {
                format!("≥ {least} {unit}")
            }
            Method::Beyond { target, .. } => target.clone(),
        }
    }
}

impl Recipe {
    /// The most nodes that fit on so many cores, or the fewest with which the figures make sense.
    pub fn nodes_on(&self, cores: usize) -> usize {
        let fewest = self.fewest.unwrap_or(FEWEST_NODES);
        (fewest..=self.nodes).rfind(|&nodes| self.cores_for(nodes) <= cores).unwrap_or(fewest)
    }

    pub fn cores_for(&self, nodes: usize) -> usize {
        match self.cores.is_empty() {
            true => nodes.div_ceil(UNPINNED_NODES_PER_CORE),
            false => core_counts(&self.cores, nodes).sum::<usize>() + DRIVER_CORES,
        }
    }

    /// A flag of the short form takes the place of every one of its name.
    pub fn flags(&self, short: bool) -> Option<Vec<String>> {
        let words = |text: &str| Vec::from_iter(text.split_whitespace().map(str::to_owned));
        let full = words(&self.flags);
        if !short {
            return Some(full);
        }
        let short = words(self.short.as_ref()?);
        if self.needs == Some(Need::Postgres) {
            return Some(short);
        }
        let stay = full
            .chunk_by(|_, next| !next.starts_with("--"))
            .filter(|flag| !short.contains(&flag[0]));
        Some(words("--warmup 1").iter().chain(stay.flatten()).chain(&short).cloned().collect())
    }
}

/// The highest of the numbers that a path names, all of which must be there. A `null` among a
/// set of percentiles is infinite.
pub(super) fn pick(figures: &Value, path: &str) -> Option<f64> {
    let (names, rest) =
        path.split_once('/').map_or((path, None), |(names, rest)| (names, Some(rest)));
    let one = |name: &str| match (figures.pointer(&format!("/{name}"))?, rest) {
        (inner, Some(rest)) => pick(inner, rest),
        (Value::Null, None) => figures.get("count").map(|_| f64::INFINITY),
        (number, None) => number.as_f64(),
    };
    names.split(',').try_fold(f64::NEG_INFINITY, |most, name| Some(most.max(one(name)?)))
}

#[cfg(test)]
mod tests {
    use clap::Parser;
    use serde_json::json;

    use super::*;
    use crate::{Launch, Options};

    #[derive(Parser)]
    #[command(args_override_self = true)]
    struct Bench {
        #[command(flatten)]
        options: Options,
        #[command(flatten)]
        launch: Launch,
    }

    #[test]
    fn every_row_has_a_run_whose_flags_are_valid_in_both_forms() {
        let plan = Plan::of(&[]).unwrap();
        for row in &plan.rows {
            let Method::Measured { run, .. } = &row.method else { continue };
            let recipe = &plan.runs[run];
            let forms = [false, true].map(|short| recipe.flags(short)).into_iter().flatten();
            for flags in forms.filter(|_| recipe.needs != Some(Need::Postgres)) {
                let line = ["bench", "--nodes=3"].map(str::to_owned).into_iter().chain(flags);
                Bench::try_parse_from(line).expect(run).options.validate().expect(run);
            }
        }
    }

    #[test]
    fn one_row_on_few_cores_gets_a_smaller_fleet_and_only_its_phases() {
        let plan = Plan::of(&["large.sqlite".into()]).unwrap();
        let recipe = &plan.runs["bad-hour"];
        assert_eq!([32, 15, 2].map(|cores| recipe.nodes_on(cores)), [9, 6, 3]);
        assert!(recipe.flags.ends_with(" --phases backfill,delete"), "{}", recipe.flags);
    }

    #[test]
    fn the_worst_of_several_figures_counts_and_none_may_be_missing() {
        let figures =
            json!({"a": {"p99": 1}, "b": {"p99": 7}, "c": {"count": 1, "p99": null}, "d": null});
        assert_eq!(pick(&figures, "a,b/p99"), Some(7.0));
        assert_eq!(pick(&figures, "a,c/p99"), Some(f64::INFINITY));
        assert_eq!([pick(&figures, "a,d/p99"), pick(&figures, "d")], [None, None]);
    }
}
