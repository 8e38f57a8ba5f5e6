//! Keeps filters and operators from making text or a number of a cell that has none: a NULL, or bytes that are not UTF-8.
//!
//! MiniJinja would spell those as `None` and with U+FFFD. The cells stay what they are, so they compare as ever, and
//! each way of spelling one has a guard. Filters get theirs here, and operators get theirs [in the source](super::guards).

use std::collections::BTreeMap;
use std::fmt;
use std::sync::{Arc, LazyLock, OnceLock};

use minijinja::value::{Kwargs, Object, ObjectRepr, Rest, ValueKind, ValueOrKwargs};
use minijinja::{Environment, Error, ErrorKind, State, Value, filters, tests};

use super::guards::{GUARD, OR_ZERO};
use super::render::invalid;

const NULL: &str = "a value to print is NULL: test it with `is none`, or use coalesce()";
const BINARY: &str = "a value to print has bytes that are not UTF-8: select hex() of it";
const NO_NUMBER: &str = "a value to make a number of is NULL: give a default, as in `| int(0)`";
/// A namespace can hold itself.
const MOST_DEPTH: usize = 16;

pub fn set_up(environment: &mut Environment) {
    environment.add_filter(GUARD, |value: Value| check(&value).map(|()| value));
    environment.add_filter(OR_ZERO, |it: Value| if it.is_none() { Value::from(0) } else { it });
    environment.set_unknown_method_callback(|_, value, name, _| match name {
        GUARD if value.is_none() => Err(invalid(NULL)),
        GUARD => Ok(value.clone()),
        _ => Err(ErrorKind::UnknownMethod.into()),
    });
    for (name, filter) in [
        ("capitalize", Value::from_function(filters::capitalize)),
        ("format", Value::from_function(filters::format)),
        ("indent", Value::from_function(filters::indent)),
        ("join", Value::from_function(filters::join)),
        ("lower", Value::from_function(filters::lower)),
        ("pprint", Value::from_function(filters::pprint)),
        ("replace", Value::from_function(replace)),
        ("safe", Value::from_function(filters::safe)),
        ("string", Value::from_function(filters::string)),
        ("title", Value::from_function(filters::title)),
        ("trim", Value::from_function(filters::trim)),
        ("upper", Value::from_function(filters::upper)),
    ] {
        let required = match name {
            "format" => usize::MAX,
            "replace" => 3,
            _ => 1,
        };
        environment.add_filter(name, move |state: &mut State, given: Rest<ValueOrKwargs>| {
            spell(state, &filter, &given.into_values(), required)
        });
    }
    // These refuse a NULL themselves.
    for (name, filter) in [
        ("lines", Value::from_function(filters::lines)),
        ("split", Value::from_function(filters::split)),
    ] {
        environment.add_filter(name, move |state: &mut State, given: Rest<ValueOrKwargs>| {
            let given = given.into_values();
            given.iter().filter(|it| it.kind() == ValueKind::Bytes).try_for_each(check)?;
            filter.call(state, &given)
        });
    }
    for (name, filter) in [
        ("int", Value::from_function(filters::int)),
        ("float", Value::from_function(filters::float)),
        ("sum", Value::from_function(filters::sum)),
    ] {
        environment.add_filter(name, move |state: &mut State, given: Rest<ValueOrKwargs>| {
            match &given.into_values()[..] {
                [value] if value.is_none() => Err(invalid(NO_NUMBER)),
                given => filter.call(state, given),
            }
        });
    }
    for (name, test) in [
        ("startingwith", Value::from_function(tests::is_startingwith)),
        ("endingwith", Value::from_function(tests::is_endingwith)),
    ] {
        environment.add_test(name, move |state: &mut State, given: Rest<ValueOrKwargs>| {
            spell(state, &test, &given.into_values(), 2).map(|it| it.is_true())
        });
    }
}

/// MiniJinja exports only the form that takes no count.
fn replace(state: &mut State, given: Rest<ValueOrKwargs>) -> Result<Value, Error> {
    static PLAIN: LazyLock<Environment> = LazyLock::new(Environment::new);
    match &given.into_values()[..] {
        given @ [_, _, _] => Value::from_function(filters::replace).call(state, given),
        given => PLAIN.empty_state().apply_filter("replace", given),
    }
}

/// Fails if the value is such a cell, or holds one.
pub fn check(value: &Value) -> Result<(), Error> {
    fault_in(value, MOST_DEPTH).map_or(Ok(()), |why| Err(invalid(why)))
}

fn fault_in(value: &Value, depth: usize) -> Option<&'static str> {
    let within = |it: Value| fault_in(&it, depth.checked_sub(1)?);
    match value.kind() {
        ValueKind::None => Some(NULL),
        ValueKind::Bytes => str::from_utf8(value.as_bytes()?).is_err().then_some(BINARY),
        ValueKind::Seq | ValueKind::Iterable => value.try_iter().ok()?.find_map(within),
        ValueKind::Map => {
            value.as_object()?.try_iter_pairs()?.flat_map(<[_; 2]>::from).find_map(within)
        }
        _ => None,
    }
}

/// Runs a filter that makes text. As in SQL, it makes NULL of NULL.
///
/// It may use only a part of what it is given, as `join(attribute=…)` does. So it gets a trap for each such cell.
/// After the `required` arguments, a NULL only leaves one out.
fn spell(
    state: &mut State,
    filter: &Value,
    given: &[Value],
    required: usize,
) -> Result<Value, Error> {
    if given.first().is_some_and(Value::is_none) {
        return Ok(Value::from(()));
    }
    let sprung = Arc::default();
    let (required, optional) = given.split_at(required.min(given.len()));
    let required = required.iter().map(|it| with_traps(it.clone(), MOST_DEPTH, &sprung));
    let given = Vec::from_iter(required.chain(optional.iter().map(|it| as_option(it, &sprung))));
    let outcome = filter.call(state, &given);
    sprung.get().map_or(outcome, |why| Err(invalid(why)))
}

fn as_option(value: &Value, sprung: &Arc<OnceLock<&'static str>>) -> Value {
    match value.as_object().and_then(|it| it.try_iter_pairs()) {
        Some(pairs) if value.is_kwargs() => {
            Kwargs::from_iter(pairs.map(|it| (it.0.to_string(), as_option(&it.1, sprung)))).into()
        }
        _ if value.is_none() => value.clone(),
        _ => with_traps(value.clone(), MOST_DEPTH, sprung),
    }
}

fn with_traps(value: Value, depth: usize, sprung: &Arc<OnceLock<&'static str>>) -> Value {
    let Some(why) = fault_in(&value, depth) else { return value };
    let Some(object) = value.as_object() else {
        return Value::from_object(Trap { why, sprung: sprung.clone() });
    };
    let within = |it| with_traps(it, depth - 1, sprung);
    let pairs = || object.try_iter_pairs().into_iter().flatten();
    match value.kind() {
        _ if value.is_kwargs() => {
            Kwargs::from_iter(pairs().map(|it| (it.0.to_string(), within(it.1)))).into()
        }
        ValueKind::Map => {
            BTreeMap::from_iter(pairs().map(|it| (within(it.0), within(it.1)))).into()
        }
        _ => object.try_iter().into_iter().flatten().map(within).collect(),
    }
}

/// Notes that it has been spelt.
#[derive(Debug)]
struct Trap {
    why: &'static str,
    sprung: Arc<OnceLock<&'static str>>,
}

impl Object for Trap {
    fn repr(self: &Arc<Self>) -> ObjectRepr {
        ObjectRepr::Plain
    }

    fn render(self: &Arc<Self>, _: &mut fmt::Formatter) -> fmt::Result {
        self.sprung.get_or_init(|| self.why);
        Ok(())
    }
}
