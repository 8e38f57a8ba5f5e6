//! Guards each place where a text is read as a number, since SQLite before 3.55 takes `Inf` for 0.
//!
//! No affinity converts that text. So comparisons need no guard, but a column of numbers may hold it.

use super::{ANY_OLDER, Guard};
use crate::Affinity;
use crate::defaults::says_inf;
use crate::lexer::Kind;
use crate::normalise::flow::{Id, Nature, Role};
use crate::normalise::portable::{ARITHMETIC, Class, is_among};
use crate::normalise::trace::Operation;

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
                self.fail_if(self.site(*result), &self.infinities(operands)?)
            }
            _ => Some(()),
        }
    }

    /// Guards a value that is taken as true or false.
    pub(super) fn condition(&mut self, value: Id) -> Option<()> {
        let Some(test) = self.infinities(&[value])?.pop() else { return Some(()) };
        self.fail_beside(self.site(value), &format!("{ANY_OLDER} AND {test}"))
    }

    /// For each of these values that could be that text, whether it is.
    fn infinities(&self, values: &[Id]) -> Option<Vec<String>> {
        let test = |value| {
            format!(
                "typeof({value}) IN ('text', 'blob') \
                 AND ltrim({value}, char(9, 10, 11, 12, 13) || ' +-') GLOB '[Ii][Nn][Ff]'"
            )
        };
        values
            .iter()
            .filter(|&&id| self.may_be_inf(id))
            .map(|&id| self.copy(id).map(test))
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
