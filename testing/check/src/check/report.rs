//! The verdict on a history, and what the run reached.

use std::{collections::BTreeMap, fmt};

use super::Promise;
use crate::{
    history::{Failure, Route},
    model::{Fate, Model},
};

const EXAMPLES: usize = 5;

#[derive(Debug)]
pub struct Finding {
    pub promise: Promise,
    pub is_of_followers: bool,
    pub violations: usize,
    pub examples: Vec<String>,
    /// Counts of the cases that could have broken the promise. If any is 0 the check is vacuous.
    pub needs: Vec<(&'static str, usize)>,
    pub notes: Vec<String>,
}

impl Finding {
    pub(super) fn new(promise: Promise) -> Finding {
        Finding {
            promise,
            is_of_followers: false,
            violations: 0,
            examples: Vec::new(),
            needs: Vec::new(),
            notes: Vec::new(),
        }
    }

    pub(super) fn violation(&mut self, text: fmt::Arguments) {
        self.violations += 1;
        if self.examples.len() < EXAMPLES {
            self.examples.push(text.to_string());
        }
    }

    pub(super) fn needs(&mut self, count: usize, what: &'static str) {
        self.needs.push((what, count));
    }

    pub(super) fn note(&mut self, value: impl fmt::Display, what: &str) {
        self.notes.push(format!("{value} {what}"));
    }

    pub fn is_vacuous(&self) -> bool {
        self.needs.iter().any(|&(_, count)| count == 0)
    }
}

#[derive(Debug)]
pub struct Report {
    pub findings: Vec<Finding>,
    /// Counts of faults, requests and their outcomes, under a heading each.
    pub reached: BTreeMap<&'static str, BTreeMap<String, usize>>,
    required: Vec<Promise>,
    title: String,
}

impl Report {
    pub(super) fn new(model: &Model, findings: Vec<Finding>, required: &[Promise]) -> Report {
        let mut reached: BTreeMap<_, BTreeMap<_, _>> = BTreeMap::new();
        let mut count = |heading, name: &str| {
            *reached.entry(heading).or_default().entry(name.into()).or_default() += 1
        };
        model
            .timeline
            .faults
            .iter()
            .for_each(|fault| count("faults", &format!("{:?}", fault.kind)));
        if let Some((all, first)) = &model.with_followers {
            let faults =
                all.timeline.faults.iter().filter(|it| it.nodes.iter().any(|it| it >= first));
            faults.for_each(|fault| count("faults of followers", &format!("{:?}", fault.kind)));
            let views = all.views[*first..].iter().flatten();
            views.for_each(|view| count("reads of followers", &format!("{:?}", view.via)));
        }
        for txn in model.txns() {
            let first = &txn.attempts[0];
            let outcome = first.reply.as_ref().err().map_or("ok", Failure::code);
            count("writes", outcome);
            if first.route != Route::Http {
                count("writes over PostgreSQL", outcome);
                first
                    .conflicts
                    .iter()
                    .for_each(|_| count("writes over PostgreSQL", "reruns after 40001"));
            }
            if first.reply.is_ok() {
                let strict = if first.strict { " strict" } else { "" };
                count("writes acknowledged", &format!("{:?}{strict}", first.route));
                let kinds = [(first.slow, "slow"), (first.other_region, "other_region")];
                for (_, kind) in kinds.into_iter().filter(|(is, _)| *is) {
                    count("writes acknowledged", kind);
                }
            }
            if txn.attempts.len() > 1 {
                count(
                    "retried",
                    if txn.fate == Fate::Committed { "committed" } else { "in doubt" },
                );
            }
        }
        model.all_views().for_each(|view| count("reads", &format!("{:?}", view.via)));
        model.failed_reads.iter().for_each(|(_, failure)| count("failed reads", failure.code()));
        for migration in &model.migrations {
            let outcome = migration.reply.as_ref().err().map_or("ok", Failure::code);
            count("schema changes", outcome);
            if migration.postgres {
                count("schema changes over PostgreSQL", outcome);
            }
        }
        for (node, _) in model.names.iter().enumerate() {
            let mut before = 0;
            for status in model.timeline.statuses_of(node) {
                let installed = status.counters.snapshots_installed;
                (before..installed).for_each(|_| count("snapshots", "installed"));
                before = installed;
            }
        }
        let length =
            model.all_views().map(|view| view.done).max().unwrap_or(0) / crate::history::SECOND;
        let title = format!("{} nodes, {length} s, seed {}", model.names.len(), model.seed);
        Report { findings, reached, required: required.to_vec(), title }
    }

    pub fn violated(&self) -> Vec<Promise> {
        self.findings
            .iter()
            .filter(|finding| finding.violations > 0)
            .map(|finding| finding.promise)
            .collect()
    }

    /// Required promises that the run did not put to the test.
    pub fn vacuous(&self) -> Vec<Promise> {
        let vacuous = self.findings.iter().filter(|finding| finding.is_vacuous());
        vacuous
            .map(|finding| finding.promise)
            .filter(|promise| self.required.contains(promise))
            .collect()
    }

    pub fn passed(&self) -> bool {
        self.violated().is_empty() && self.vacuous().is_empty()
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "{}", self.title)?;
        for (heading, counts) in &self.reached {
            let counts: Vec<_> =
                counts.iter().map(|(name, count)| format!("{name} {count}")).collect();
            writeln!(f, "{heading}: {}", counts.join(", "))?;
        }
        writeln!(f)?;
        for finding in &self.findings {
            let (number, whose) = (
                finding.promise as usize + 1,
                if finding.is_of_followers { "followers/" } else { "" },
            );
            let verdict = match (finding.violations, finding.is_vacuous()) {
                (0, false) => "kept".into(),
                (0, true) if self.required.contains(&finding.promise) => "VACUOUS".into(),
                (0, true) => "no violation, not fully tested".into(),
                (count, _) => format!("VIOLATED {count} times"),
            };
            let needs = finding.needs.iter().map(|(what, count)| format!("{count} {what}"));
            let evidence: Vec<_> = needs.chain(finding.notes.iter().cloned()).collect();
            writeln!(
                f,
                "{number:2} {:16} {verdict}: {}",
                format!("{whose}{}", finding.promise.name()),
                evidence.join("; ")
            )?;
            finding.examples.iter().try_for_each(|example| writeln!(f, "     - {example}"))?;
        }
        writeln!(f, "\n{}", if self.passed() { "PASSED" } else { "FAILED" })
    }
}
