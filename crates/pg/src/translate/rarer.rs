//! Functions that both dialects have, and that only views and other SQL of the schema may call.

use super::casts::Context;
use super::term::{Term, list, plain};
use super::{Result, Translator};
use crate::types::Type;

const WINDOWS: [&str; 4] = ["nth_value", "ntile", "cume_dist", "percent_rank"];

impl Translator<'_> {
    pub(super) fn is_rarer_window(&self, name: &str) -> bool {
        self.is_stored && WINDOWS.contains(&name)
    }

    /// Nothing, if this is no such call.
    pub(super) fn rarer_call(&mut self, name: &str, arguments: &[Term]) -> Result<Option<Term>> {
        let is_number = |term: &Term| term.kind.known().is_some_and(Type::is_number);
        Ok(Some(match (name, arguments) {
            _ if !self.is_stored => return Ok(None),
            ("sign", [number]) if is_number(number) => {
                let kind = if number.is(Type::Numeric) { Type::Numeric } else { Type::Float8 };
                // SQLite gives an integer.
                self.audit_choice(&Term::constant(0.into(), Type::Int4), kind);
                Term::new(
                    format!("pg_math('sign', {})", self.coerce(number.clone(), kind)?.sql),
                    kind,
                )
            }
            ("concat_ws", [_, _, ..]) => {
                let text = |term: &Term| {
                    self.convert(term.clone().with_spaces(), Type::Text, Context::Explicit)
                };
                let texts = arguments.iter().map(text).collect::<Result<Vec<_>>>()?;
                Term::new(format!("concat_ws({})", list(&texts, plain)), Type::Text)
            }
            _ => return Ok(None),
        }))
    }

    /// The same for a window function: the text of its arguments, with the type of its result.
    pub(super) fn rarer_window(&mut self, name: &str, arguments: &[Term]) -> Result<Option<Term>> {
        let mut count = |term: &Term| self.coerce(term.clone(), Type::Int8).map(|it| it.sql);
        Ok(Some(match (name, arguments) {
            ("cume_dist" | "percent_rank", []) => Term::new(String::new(), Type::Float8),
            ("ntile", [parts]) => Term::new(count(parts)?, Type::Int4),
            ("sum" | "avg", [value]) if value.is(Type::Float8) => {
                // SQLite corrects its rounding, and PostgreSQL does not.
                self.differs(|| format!("a window's {name} of floats"));
                value.clone()
            }
            ("lag" | "lead" | "nth_value", [value, place, default @ ..]) => {
                let place = count(place)?;
                let values = self.unify([value].into_iter().chain(default).cloned().collect())?;
                let mut texts: Vec<_> = values.iter().map(plain).collect();
                texts.insert(1, place);
                values[0].chosen_by(texts.join(", "))
            }
            _ => return Ok(None),
        }))
    }
}
