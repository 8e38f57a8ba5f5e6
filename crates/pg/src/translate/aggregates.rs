//! The supported aggregates and window functions.

use sqlparser::ast::{
    DuplicateTreatment, Function, FunctionArgumentClause, FunctionArguments, WindowFrame,
    WindowFrameBound, WindowFrameUnits, WindowSpec, WindowType,
};

use super::casts::Context;
use super::comparisons::{check_comparable, check_sortable};
use super::expressions::written_number;
use super::functions::{no_function, signature};
use super::padding::Padding;
use super::queries::as_key;
use super::term::{Kind, Origin, Term};
use super::{Result, Translator, rejected, unsupported};
use crate::types::Type;

/// The aggregates that list their values.
const LISTS: [&str; 4] = ["array_agg", "string_agg", "json_agg", "jsonb_agg"];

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
        // PostgreSQL finds the distinct values by sorting them, which shows where they are listed.
        let listed =
            arguments.iter().flatten().next().filter(|_| is_distinct && LISTS.contains(&name));
        let order = match &list.clauses[..] {
            [] if let Some(value) = listed => {
                check_sortable(value)?;
                format!(" ORDER BY {} NULLS LAST", as_key(value))
            }
            [] => String::new(),
            [FunctionArgumentClause::OrderBy(keys)] => {
                for key in keys.iter().filter(|_| is_distinct) {
                    let key = self.term(&key.expr)?;
                    if arguments.iter().flatten().all(|it| it.sql != key.sql) {
                        return rejected("42P10", "DISTINCT can be sorted only by an argument");
                    }
                }
                self.order(keys, &[])?
            }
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
        // With `DISTINCT`, SQLite's aggregates take only one argument.
        let joined = |text: &str, separator: &str| match is_distinct {
            true => format!(
                "iif({}, pg_json_join({}, coalesce({separator}, '')), NULL)",
                call("count", text),
                call("json_group_array", text)
            ),
            false => call("string_agg", &format!("{text}, {separator}")),
        };
        let arguments = match arguments {
            Some(arguments) => arguments,
            None if name == "count" => return Ok(Term::new(call(name, "*"), Type::Int8)),
            None => Vec::new(),
        };
        if is_distinct {
            arguments.iter().try_for_each(check_comparable)?;
        }
        // A list keeps each value's text, and equal values of these kinds have several.
        let has_spellings = |it: &Term| {
            [Type::Numeric, Type::Interval, Type::Float4, Type::Float8]
                .into_iter()
                .any(|kind| it.is(kind))
                || it.padding == Padding::Loose
        };
        if is_distinct && LISTS.contains(&name) && arguments.iter().any(has_spellings) {
            return unsupported(format_args!("DISTINCT in {}", signature(name, &arguments)));
        }
        if self.is_stored
            && function.over.is_some()
            && let Some(inside) = self.rarer_window(name, &arguments)?
        {
            return Ok(inside.chosen_by(call(name, &inside.sql)));
        }
        // A column may ignore case, and a function around it would hide that from `DISTINCT`.
        let keeps_collation = |it: &Term| is_distinct && it.is(Type::Text) && !it.sql.contains('(');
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
            ("array_agg", [value]) if value.kind != Kind::Unknown => {
                self.array_agg(value.clone(), keeps_collation(value), call)?
            }
            ("json_agg" | "jsonb_agg", [value])
                if keeps_collation(value) && !value.padding.is_char() =>
            {
                let array = self.array_agg(value.clone(), true, call)?;
                self.json_of_texts(name, array)?
            }
            ("json_agg" | "jsonb_agg", [value]) => {
                self.json_agg(name, value, |item| joined(item, "', '"))?
            }
            ("bool_and" | "every" | "bool_or", [value]) => {
                let value = self.coerce(value.clone(), Type::Bool)?;
                Term::new(
                    call(if name == "bool_or" { "max" } else { "min" }, &value.sql),
                    Type::Bool,
                )
            }
            ("string_agg", [value, separator]) if !value.is(Type::Bytes) => {
                let is_fixed =
                    matches!(separator.origin, Origin::Constant(_) | Origin::Parameter(_));
                if is_distinct && !is_fixed {
                    return unsupported("string_agg with DISTINCT and a computed separator");
                }
                let value = self.coerce(value.clone(), Type::Text)?.sql;
                let separator = self.coerce(separator.clone(), Type::Text)?.sql;
                Term::new(joined(&value, &separator), Type::Text)
            }
            ("first_value" | "last_value" | "lag" | "lead", [value]) => {
                let value = self.settle(value.clone())?;
                value.chosen_by(call(name, &value.sql))
            }
            ("sum" | "avg", [value]) => {
                let is_window = function.over.is_some();
                // Only SQLite's own sum serves in a window, and that is exact for integers.
                let value = &match is_window && value.is(Type::Numeric) && value.is_whole {
                    true => self.convert(value.clone(), Type::Int8, Context::Assignment)?,
                    false => value.clone(),
                };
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
