//! Guards each place where a text is read as a number, since SQLite before 3.55 takes `Inf` for 0.
//!
//! No affinity converts that text. So comparisons need no guard, but a column of numbers may hold it.

use super::{ANY_OLDER, FAIL, Guard};
use crate::defaults::says_inf;
use crate::lexer::{Kind, outermost};
use crate::normalise::flow::{Id, Nature, Role};
use crate::normalise::portable::{ARITHMETIC, Class, is_among};
use crate::normalise::trace::Operation;
use crate::{Affinity, quote};

impl Guard<'_, '_> {
    /// Guards one operator or function.
    pub(super) fn infinite_operands(&mut self, at: usize, operation: &Operation) -> Option<()> {
        let (survey, Operation { operands, result }) = (self.survey, operation);
        let is_truth = |id| matches!(survey.text_of(id), [it] if it.is_any(&["TRUE", "FALSE"]));
        match (&*survey.word(at), &operands[..]) {
            ("and" | "not" | "or", _) => operands.iter().try_for_each(|&id| self.condition(id)),
            ("if" | "iif", _) => operands.chunks_exact(2).try_for_each(|it| self.condition(it[0])),
            ("is", &[value, truth]) if is_truth(truth) => self.condition(value),
            ("cast", _)
                if survey.classes[*result] == Class::INTEGER
                    || matches!(survey.cast_to(*result), Affinity::Text | Affinity::None) =>
            {
                Some(())
            }
            ("avg" | "cast" | "sum" | "total", &[value]) => {
                self.fail_if(self.site(value), &self.infinities(operands)?)
            }
            (word, _) if word == "round" || is_among(word, ARITHMETIC) => {
                let site = self.site(*result);
                if survey.result.is_none() && self.check_free(site.clone()).is_none() {
                    return operands.iter().try_for_each(|&id| self.scan_for_inf(id));
                }
                self.fail_if(site, &self.infinities(operands)?)
            }
            _ => Some(()),
        }
    }

    /// Guards a value that is taken as true or false.
    pub(super) fn condition(&mut self, value: Id) -> Option<()> {
        let Some(test) = self.infinities(&[value])?.pop() else { return Some(()) };
        self.fail_beside(self.site(value), &format!("{ANY_OLDER} AND {test}"))
    }

    /// Guards a value without touching its expression, which an index may serve.
    fn scan_for_inf(&mut self, id: Id) -> Option<()> {
        let (survey, flow) = (self.survey, &self.survey.reader.flow);
        if flow.values[id].has_parts() {
            return flow.parts(id).try_for_each(|part| self.scan_for_inf(part));
        }
        if self.may_be_inf(id) {
            let (table, column) =
                survey.column(id).filter(|_| flow.values[id].role == Role::Name)?;
            let (table, test) = (quote(&table.name), is_inf(quote(&column.name)));
            self.scans.insert(format!("EXISTS (SELECT 1 FROM {table} WHERE {test})"));
        }
        Some(())
    }

    /// Makes an older SQLite run those scans before the view's query.
    pub(super) fn run_scans(&mut self) -> Option<()> {
        if self.scans.is_empty() {
            return Some(());
        }
        let tokens = self.survey.reader.tokens;
        let start = outermost(tokens).find(|(_, it)| it.is("AS"))?.0 + 1;
        let found = Vec::from_iter(std::mem::take(&mut self.scans)).join(" OR ");
        let end = format!(") WHERE CASE WHEN {ANY_OLDER} AND ({found}) THEN {FAIL} ELSE 1 END");
        self.wrap(start..tokens.len(), "SELECT * FROM (".into(), &end)
    }

    /// For each of these values that could be that text, whether it is.
    fn infinities(&self, values: &[Id]) -> Option<Vec<String>> {
        values
            .iter()
            .filter(|&&id| self.may_be_inf(id))
            .map(|&id| self.copy(id).map(is_inf))
            .collect()
    }

    fn may_be_inf(&self, id: Id) -> bool {
        let (survey, flow) = (self.survey, &self.survey.reader.flow);
        match (&flow.values[id], survey.text_of(id)) {
            (value, _) if value.has_parts() => flow.parts(id).any(|part| self.may_be_inf(part)),
            (value, _) if matches!(value.nature, Nature::Typed(_)) => false,
            (value, _) if value.role == Role::Name => {
                value.nature != Nature::NUMBER && survey.classes[id] != Class::INTEGER
            }
            (_, [only]) if only.kind == Kind::String => says_inf(only),
            _ => survey.classes[id].converted(Affinity::Numeric).is_some(),
        }
    }
}

fn is_inf(value: String) -> String {
    format!(
        "typeof({value}) IN ('text', 'blob') \
         AND ltrim({value}, char(9, 10, 11, 12, 13) || ' +-') GLOB '[Ii][Nn][Ff]'"
    )
}
