//! Measures each of the project's targets that one machine can, and prints it beside its figure.

mod plan;
mod runner;
mod search;

use std::collections::BTreeMap;
use std::io::Write;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use meshrow_fleet::Cores;
use serde::Serialize;
use serde_json::json;

use self::plan::{Method, Plan, Row, pick};
use self::runner::{Outcome, Runner};
use crate::launch::scratch;
use crate::report::figure;
use crate::run::until_signal;

#[derive(Clone, Debug, clap::Args)]
pub struct Targets {
    /// Use little data and short runs. That shows a change, but not whether a target is met
    #[arg(long)]
    short: bool,
    /// Only these rows or groups, such as calm,rate.own,rate.wide.4
    #[arg(long, value_name = "IDS", value_delimiter = ',')]
    only: Vec<String>,
    /// Try only this many rows a second, where a row would search for the highest rate
    #[arg(long, value_name = "RATE", value_parser = crate::options::rate)]
    at: Option<f64>,
    /// Print the rows and their targets, and measure nothing
    #[arg(long)]
    list: bool,
    /// The `meshrow` program that the nodes run [default: this one]
    #[arg(long, value_name = "PATH")]
    binary: Option<PathBuf>,
    /// Keep the loaded fleets and the gaps in this directory, for later runs
    #[arg(long, value_name = "DIR")]
    keep: Option<PathBuf>,
    /// A directory on a disk that is capped at 3,000 operations a second
    #[arg(long, value_name = "DIR")]
    slow_disk: Option<PathBuf>,
    /// Print JSON, with all the figures of every run
    #[arg(long)]
    json: bool,
    /// Flags for every `meshrow bench`, which override the run's own, such as `-- --shape 7`
    #[arg(last = true, value_name = "FLAGS")]
    flags: Vec<String>,
}

#[derive(Serialize)]
struct Line<'a> {
    id: &'a str,
    what: &'a str,
    target: String,
    run: Option<&'a str>,
    figure: Option<f64>,
    /// Only the run that a target is set for gives a verdict.
    met: Option<bool>,
    notes: Vec<String>,
}

impl Targets {
    /// Fails, after printing the other rows, if a run failed. A missed target is no failure.
    pub fn run(&self, out: &mut impl Write) -> Result<()> {
        let plan = Plan::of(&self.only)?;
        let (mut outcomes, mut failed) = (BTreeMap::new(), Vec::new());
        let cores = Cores::allowed()?.0.len();
        if !self.list {
            let scratch = scratch()?;
            let keep = self.keep.as_deref().unwrap_or(scratch.path());
            let runner = Runner { targets: self, keep, cores };
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            runtime.block_on(until_signal(async {
                for row in &plan.rows {
                    let Method::Measured { run, .. } = &row.method else { continue };
                    if !outcomes.contains_key(run) {
                        let outcome = runner.run(&plan.runs[run]).await.unwrap_or_else(|error| {
                            failed.push(run.as_str());
                            Outcome::none(format!("FAILED: {error:#}"))
                        });
                        outcomes.insert(run.clone(), outcome);
                    }
                }
                Ok(())
            }))?;
        }
        let mut lines: Vec<_> = plan.rows.iter().map(|row| Line::new(row, &outcomes)).collect();
        for line in &mut lines {
            let is_whole = line.run.map(|run| &plan.runs[run]).is_some_and(|recipe| {
                recipe.smaller.is_none() && recipe.cores_for(recipe.nodes) <= cores
            });
            line.met = line.met.filter(|_| is_whole && self.is_standard());
        }
        if self.json {
            let runs: BTreeMap<_, _> =
                outcomes.iter().map(|(run, it)| (run, &it.figures)).collect();
            writeln!(
                out,
                "{:#}",
                json!({ "short": self.short, "flags": self.flags, "rows": lines, "runs": runs })
            )?;
        } else {
            self.print(&lines, out)?;
        }
        ensure!(failed.is_empty(), "these runs failed: {}", failed.join(", "));
        Ok(())
    }

    fn is_standard(&self) -> bool {
        !self.short && self.at.is_none() && self.flags.is_empty()
    }

    fn print(&self, lines: &[Line], out: &mut impl Write) -> Result<()> {
        writeln!(out, "{:<17}{:<56}{:>7}  {:<5}Target", "Row", "", "Figure", "")?;
        for Line { id, what, target, figure: found, met, .. } in lines {
            let found = found.map_or("-".to_owned(), |found| figure(found as f32));
            let verdict = met.map_or("", |met| if met { "ok" } else { "MISS" });
            writeln!(out, "{id:<17}{what:<56}{found:>7}  {verdict:<5}{target}")?;
        }
        writeln!(out)?;
        let mut told = Vec::new();
        for line in lines {
            let about = line.run.map_or_else(|| line.id.to_owned(), |run| format!("Run {run}"));
            if !told.contains(&about) {
                line.notes.iter().try_for_each(|note| writeln!(out, "{about}: {note}"))?;
                told.push(about);
            }
        }
        if !self.is_standard() {
            writeln!(
                out,
                "These are not the runs that the targets are set for. Compare them only with their like."
            )?;
        }
        Ok(())
    }
}

impl<'a> Line<'a> {
    fn new(row: &'a Row, outcomes: &BTreeMap<String, Outcome>) -> Self {
        let (run, figure, met, notes) = match &row.method {
            Method::Beyond { beyond, .. } => {
                (None, None, None, vec![format!("not measured, since {beyond}")])
            }
            Method::Measured { run, figure, bound, .. } => {
                let outcome = outcomes.get(run);
                let found = outcome.and_then(|outcome| pick(&outcome.figures, figure));
                let notes = outcome.map(|outcome| outcome.notes.clone()).unwrap_or_default();
                (Some(run.as_str()), found, found.map(|found| bound.admits(found)), notes)
            }
        };
        Self { id: &row.id, what: &row.what, target: row.target(), run, figure, met, notes }
    }
}
