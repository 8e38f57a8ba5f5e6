//! The supported aggregates and window functions.

use sqlparser::ast::{
    DuplicateTreatment, Function, FunctionArgumentClause, FunctionArguments, WindowFrame,
    WindowFrameBound, WindowFrameUnits, WindowSpec, WindowType,
};

use super::comparisons::{check_comparable, check_sortable};
use super::expressions::written_number;
use super::functions::{no_function, signature};
use super::term::{Kind, Term};
use super::{Result, Translator, unsupported};
use crate::types::Type;

pub(super) fn is_listed(name: &str) -> bool {
    "count sum avg min max bool_and bool_or every array_agg string_agg row_number rank dense_rank lag lead \
     first_value last_value json_agg jsonb_agg"
        .split(' ')
        .any(|listed| listed == name)
}

impl Translator<'_> {
    /// `arguments` is `None` for `(*)`.
    pub(super) fn aggregate(
        &mut self,
        name: &str,
        function: &Function,
        arguments: Option<Vec<Term>>,
    ) -> Result<Term> {
        let FunctionArguments::List(list) = &function.args else { return unsupported(name) };
        let is_distinct = list.duplicate_treatment == Some(DuplicateTreatment::Distinct);
        let order = match &list.clauses[..] {
            [] => String::new(),
            [FunctionArgumentClause::OrderBy(keys)] => self.order(keys, &[])?,
            _ => return unsupported(format_args!("this clause in {name}")),
        };
        let mut after = match &function.filter {
            Some(filter) => format!(" FILTER (WHERE {})", self.condition(filter)?),
            None => String::new(),
        };
        match &function.over {
            Some(window) => after += &self.window(window)?,
            None => self.counts.aggregates += 1,
        }
        let distinct = if is_distinct { "DISTINCT " } else { "" };
        let call = |name: &str, inside: &str| format!("{name}({distinct}{inside}{order}){after}");
        let arguments = match arguments {
            Some(arguments) => arguments,
            None if name == "count" => return Ok(Term::new(call(name, "*"), Type::Int8)),
            None => Vec::new(),
        };
        if is_distinct {
            arguments.iter().try_for_each(check_comparable)?;
        }
        if self.is_stored
            && function.over.is_some()
            && let Some(inside) = self.rarer_window(name, &arguments)?
        {
            return Ok(inside.chosen_by(call(name, &inside.sql)));
        }
        let term = match (name, &arguments[..]) {
            ("row_number" | "rank" | "dense_rank", []) => Term::new(call(name, ""), Type::Int8),
            ("count", [value]) => Term::new(call(name, &value.collated()), Type::Int8),
            ("min" | "max", [value]) => {
                let value = self.settle(value.clone())?.into_operand();
                check_sortable(&value)?;
                let is_oid = value.kind.known().is_some_and(Type::is_oid);
                let value = if is_oid { self.coerce(value, Type::Oid)? } else { value };
                if [Type::MacAddress, Type::Bool, Type::Uuid, Type::Bytes]
                    .into_iter()
                    .any(|kind| value.is(kind))
                {
                    return no_function(name, &arguments);
                }
                value.chosen_by(call(name, &value.collated()))
            }
            ("array_agg", [value]) if !is_distinct && value.kind != Kind::Unknown => {
                self.array_agg(value.clone(), call)?
            }
            ("json_agg" | "jsonb_agg", [value]) if !is_distinct => {
                self.json_agg(name, value, call)?
            }
            ("bool_and" | "every" | "bool_or", [value]) => {
                let value = self.coerce(value.clone(), Type::Bool)?;
                Term::new(
                    call(if name == "bool_or" { "max" } else { "min" }, &value.sql),
                    Type::Bool,
                )
            }
            ("string_agg", [value, separator]) if !is_distinct && !value.is(Type::Bytes) => {
                let value = self.coerce(value.clone(), Type::Text)?.sql;
                let separator = self.coerce(separator.clone(), Type::Text)?.sql;
                Term::new(call(name, &format!("{value}, {separator}")), Type::Text)
            }
            ("first_value" | "last_value" | "lag" | "lead", [value]) => {
                let value = self.settle(value.clone())?;
                value.chosen_by(call(name, &value.sql))
            }
            ("sum" | "avg", [value]) => {
                let is_window = function.over.is_some();
                let own = match value.kind {
                    Kind::Known(own) if own.is_integer() => own,
                    Kind::Known(own @ (Type::Numeric | Type::Float8)) if !is_window => own,
                    Kind::Known(own @ Type::Float4) if !is_window && name == "sum" => {
                        return Ok(Term::new(call("pg_real_sum", &value.sql), own));
                    }
                    Kind::Known(Type::Float4) if !is_window => Type::Float8,
                    Kind::Known(own)
                        if !own.is_number() && ![Type::Interval, Type::Time].contains(&own) =>
                    {
                        return no_function(name, &arguments);
                    }
                    Kind::Any => return no_function(name, &arguments),
                    _ => return unsupported(format_args!("{} here", signature(name, &arguments))),
                };
                let is_small = own < Type::Int8;
                let sum =
                    call(if is_small || is_window { "sum" } else { "pg_sum" }, &value.collated());
                let sum = match own {
                    _ if is_small => Term::new(sum, Type::Int8),
                    Type::Float8 => Term::new(sum, own),
                    _ => Term::new(format!("({sum} || '')"), Type::Numeric)
                        .whole_if(own.is_integer() || value.is_whole),
                };
                if name == "sum" {
                    return Ok(sum);
                }
                let sum = self.coerce(sum, own.max(Type::Numeric))?;
                self.operator(sum, "/", Term::new(call("count", &value.collated()), Type::Int8))?
            }
            ("min" | "max" | "count", _) => return no_function(name, &arguments),
            _ => return unsupported(format_args!("this form of {}", signature(name, &arguments))),
        };
        Ok(term)
    }

    fn window(&mut self, window: &WindowType) -> Result<String> {
        match window {
            WindowType::WindowSpec(it) if self.is_stored || it.window_name.is_none() => {
                Ok(format!(" OVER {}", self.over(it)?))
            }
            WindowType::NamedWindow(name) if self.is_stored => Ok(format!(" OVER {name}")),
            _ => unsupported("a named window"),
        }
    }

    /// A window's definition, in its parentheses.
    pub(super) fn over(&mut self, spec: &WindowSpec) -> Result<String> {
        let keys = self.terms(&spec.partition_by)?;
        keys.iter().try_for_each(check_comparable)?;
        let partition = match super::term::list(&keys, Term::collated) {
            keys if keys.is_empty() => keys,
            keys => format!("PARTITION BY {keys}"),
        };
        let frame = spec.window_frame.as_ref().map_or(Ok(String::new()), frame)?;
        let base = spec.window_name.as_ref().map_or(String::new(), |name| format!("{name} "));
        Ok(format!("({base}{partition}{}{frame})", self.order(&spec.order_by, &[])?))
    }
}

fn frame(frame: &WindowFrame) -> Result<String> {
    let bound = |bound: &WindowFrameBound| match bound {
        WindowFrameBound::Preceding(Some(count)) | WindowFrameBound::Following(Some(count))
            if frame.units != WindowFrameUnits::Rows
                || written_number(count).is_none_or(|it| it.parse::<u32>().is_err()) =>
        {
            unsupported("a window frame whose size is not a plain number of ROWS")
        }
        _ => Ok(bound.to_string()),
    };
    let end = frame.end_bound.as_ref().unwrap_or(&WindowFrameBound::CurrentRow);
    Ok(format!(" {} BETWEEN {} AND {}", frame.units, bound(&frame.start_bound)?, bound(end)?))
}
