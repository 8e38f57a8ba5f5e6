//! Settles a doubt about a [failing constant](super::folding), by simplifying as PostgreSQL's planner does.
//!
//! The statement is translated a second time, and that text is never run. Parameters and constant
//! columns give way to their values, and a subquery's constants count only once something reads them.

use meshrow_api::Value;
use sqlparser::ast::{BinaryOperator, Expr};

use super::folding::{Constant, Mark};
use super::scope::Column;
use super::term::{Origin, Term};
use super::{Result, Translator};

#[derive(Default)]
pub(super) struct Planning {
    /// Those of the parameters.
    values: Vec<Value>,
    parts: Vec<Part>,
    /// Of the expressions that are still open, the operands that are constants.
    operands: Vec<String>,
    /// What may become of the next query's results.
    next_results: Option<Results>,
    /// It looks only at conditions, as PostgreSQL may move them into a subquery that it computes apart.
    pub moves_conditions: bool,
    /// It has met such a subquery.
    pub has_one_apart: bool,
}

/// A result of a subquery, or a whole query of `WITH`.
struct Part {
    constants: Vec<Constant>,
    /// It is this constant.
    value: Option<Term>,
    is_read: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Results {
    /// Those that nothing reads are left out.
    Pruned,
    /// And the others take their readers' places.
    Inlined,
}

impl Planning {
    pub fn with(values: &[Value], moves_conditions: bool) -> Self {
        Self { values: values.to_vec(), moves_conditions, ..Self::default() }
    }
}

impl Translator<'_> {
    pub(super) fn expect_results(&mut self, results: Option<Results>) {
        if let Some(planning) = &mut self.planning {
            planning.next_results = results;
        }
    }

    pub(super) fn expected_results(&mut self) -> Option<Results> {
        self.planning.as_mut()?.next_results.take()
    }

    /// What is left of `results` for a query that sorts, groups or drops duplicates.
    pub(super) fn results_apart(&mut self, results: Option<Results>) -> Option<Results> {
        let planning = self.planning.as_mut().filter(|_| results == Some(Results::Inlined))?;
        planning.has_one_apart = true;
        results.filter(|_| planning.moves_conditions)
    }

    /// Puts away the constants since `mark`, until their part is [read](Self::read_part).
    pub(super) fn set_aside(&mut self, mark: Mark, value: Option<&Term>) -> Option<usize> {
        let value = value.filter(|_| self.is_constant_since(mark));
        self.folding.constant_results += usize::from(value.is_some());
        let parts = &mut self.planning.as_mut()?.parts;
        let constants = self.folding.take_since(mark);
        parts.push(Part { constants, value: value.cloned(), is_read: false });
        Some(parts.len() - 1)
    }

    /// Says whether it had been read before.
    pub(super) fn read_part(&mut self, part: Option<usize>) -> bool {
        let Some((planning, at)) = self.planning.as_mut().zip(part) else { return false };
        let part = &mut planning.parts[at];
        part.constants.iter().for_each(|it| self.folding.note(it.clone()));
        std::mem::replace(&mut part.is_read, true)
    }

    /// Does to a query's results what becomes of them. With `None`, all are computed.
    pub(super) fn plan_results(&mut self, columns: &mut [Column], results: Option<Results>) {
        for column in columns {
            match (results, self.planning.as_mut().zip(column.part)) {
                (None, _) => _ = self.read_part(column.part.take()),
                (Some(Results::Pruned), Some((planning, at))) => planning.parts[at].value = None,
                _ => {}
            }
        }
    }

    pub(super) fn planned_column(&mut self, column: Column) -> Term {
        self.read_part(column.part);
        let part = self.planning.as_ref().zip(column.part).map(|(it, at)| &it.parts[at]);
        match part.and_then(|it| it.value.clone()).filter(|_| !column.is_padded) {
            Some(value) => {
                self.folding.settled += 1;
                Term { kind: column.term.kind, ..value }
            }
            None => column.term,
        }
    }

    pub(super) fn planned_parameter(&mut self, at: usize, term: Term) -> Term {
        match self.planning.as_ref().and_then(|it| it.values.get(at)) {
            Some(value) => {
                self.folding.settled += 1;
                Term::constant(value.clone(), term.kind).padded(term.padding)
            }
            None => term,
        }
    }

    /// Translates `expr` by `work`, and gives a constant if one of its operands decides it.
    pub(super) fn planned(
        &mut self,
        expr: &Expr,
        work: impl FnOnce(&mut Self) -> Result<Term>,
    ) -> Result<Term> {
        let Some(first) = self.planning.as_ref().map(|it| it.operands.len()) else {
            return work(self);
        };
        let (mark, mut term) = (self.mark(), work(self)?);
        let operands = self.planning.as_mut().map(|it| it.operands.split_off(first));
        if let Some(value) = deciding_value(expr).filter(|_| !self.is_constant_since(mark))
            && operands.iter().flatten().any(|operand| self.is_value(operand, &value))
        {
            self.settle_since(mark);
            term = Term { origin: Origin::Computed, ..Term::constant(value, term.kind) };
        }
        let constant = self.is_constant_since(mark).then(|| term.sql.clone());
        self.planning.iter_mut().for_each(|it| it.operands.extend(constant.clone()));
        Ok(term)
    }

    fn is_value(&self, constant: &str, value: &Value) -> bool {
        // All that the schema tells of a query is whether it fails.
        let sql = format!("SELECT iif(({constant}) IS {value}, NULL, pg_refuse('it differs'))");
        self.schema.compute(&sql).is_ok()
    }
}

/// The value that `expr` has if any operand has it.
fn deciding_value(expr: &Expr) -> Option<Value> {
    use BinaryOperator::{And, Or, StringConcat};
    match expr {
        Expr::BinaryOp { op: op @ (And | Or), .. } => Some((*op == Or).into()),
        Expr::BinaryOp { op, .. } if *op != StringConcat => Some(Value::Null),
        Expr::Like { .. } | Expr::ILike { .. } => Some(Value::Null),
        _ => None,
    }
}
