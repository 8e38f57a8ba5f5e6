//! One check for each promise. Each file gives its reasoning.
//!
//! A write whose outcome is unknown may be present or absent, so no check demands either. A check also counts
//! the cases that could have broken its promise; with none, it has shown nothing and is *vacuous*.

mod converges;
mod followers;
mod forward;
mod linearizable;
mod local;
mod no_stale_answers;
mod one_schema;
mod ordered;
mod report;
mod same_winner;
mod saved;
mod stays_deleted;
mod strict;
mod whole;

pub use report::{Finding, Report};

use crate::model::Model;

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Promise {
    Saved,
    Strict,
    Whole,
    Forward,
    Ordered,
    Converges,
    SameWinner,
    StaysDeleted,
    OneSchema,
    Local,
    NoStaleAnswers,
    Linearizable,
}

impl Promise {
    pub fn all() -> &'static [Promise] {
        clap::ValueEnum::value_variants()
    }

    pub fn name(self) -> String {
        clap::ValueEnum::to_possible_value(&self)
            .map(|value| value.get_name().into())
            .unwrap_or_default()
    }

    fn check(self, model: &Model) -> Finding {
        let mut finding = Finding::new(self);
        let check = match self {
            Promise::Saved => saved::check,
            Promise::Strict => strict::check,
            Promise::Whole => whole::check,
            Promise::Forward => forward::check,
            Promise::Ordered => ordered::check,
            Promise::Converges => converges::check,
            Promise::SameWinner => same_winner::check,
            Promise::StaysDeleted => stays_deleted::check,
            Promise::OneSchema => one_schema::check,
            Promise::Local => local::check,
            Promise::NoStaleAnswers => no_stale_answers::check,
            Promise::Linearizable => linearizable::check,
        };
        check(model, &mut finding);
        if model.endings.is_empty() && matches!(self, Promise::Saved | Promise::Strict) {
            finding.needs(0, "nodes that gave their rows at the end");
        }
        finding
    }
}

/// The promises that a run must put to the test unless it says otherwise: all of them under the nemesis,
/// and those that need no fault when somebody else makes the faults.
pub fn required_by_default(model: &Model) -> Vec<Promise> {
    let mut required = match model.sees_faults {
        true => Promise::all().to_vec(),
        false => vec![Promise::Whole, Promise::Ordered, Promise::Converges, Promise::SameWinner],
    };
    required.retain(|it| *it != Promise::Linearizable);
    required.extend((!model.claims.is_empty()).then_some(Promise::Linearizable));
    required
}

pub fn check(model: &Model, required: &[Promise]) -> Report {
    let findings = std::thread::scope(|scope| {
        let mut running: Vec<_> =
            Promise::all().iter().map(|promise| scope.spawn(|| promise.check(model))).collect();
        if let Some((all, first)) = &model.with_followers {
            running.extend(
                followers::PROMISES
                    .map(|it| scope.spawn(move || followers::check(it, all, *first))),
            );
        }
        running.into_iter().map(|thread| thread.join().expect("a check panicked")).collect()
    });
    Report::new(model, findings, required)
}
