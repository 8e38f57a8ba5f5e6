//! How a value is printed in each kind of file. What has no exact spelling there is an error.

use std::borrow::Cow;
use std::fmt::Write;

use minijinja::value::{Kwargs, Rest, ValueKind, ValueOrKwargs};
use minijinja::{AutoEscape, Environment, Error, HtmlEscape, Output, State, Value, filters};

use super::render::invalid;
use super::textless;

/// The way of escaping for every file whose extension implies none.
const ONE_LINE: AutoEscape = AutoEscape::Custom(Cow::Borrowed("one line"));

pub fn set_up(environment: &mut Environment) {
    environment.set_auto_escape_callback(way_of_escaping);
    environment.set_formatter(print);
    environment.add_filter("escape", escape);
    environment.add_filter("e", escape);
    environment.add_filter("tojson", |value: &Value, indent: Option<Value>, options: Kwargs| {
        let json = filters::tojson(value, indent, options)?;
        Ok::<_, Error>(Value::from_safe_string(fit_for_yaml(&json.to_string())))
    });
    // Keys that differ in case are different keys, as they are in SQL.
    for (name, filter) in [
        ("groupby", Value::from_function(filters::groupby)),
        ("unique", Value::from_function(filters::unique)),
        ("sort", Value::from_function(filters::sort)),
        ("dictsort", Value::from_function(filters::dictsort)),
        ("min", Value::from_function(filters::min)),
        ("max", Value::from_function(filters::max)),
    ] {
        environment.add_filter(name, move |state: &mut State, given: Rest<ValueOrKwargs>| {
            let mut given = Vec::from_iter(given.0.into_iter().map(ValueOrKwargs::into_value));
            if given.first().is_some_and(Value::is_none) {
                return Ok(Value::from(()));
            }
            let mut options = vec![("case_sensitive".to_owned(), Value::from(true))];
            if let Some(own) = given.pop_if(|it| it.is_kwargs()) {
                for name in own.try_iter()? {
                    options.push((name.to_string(), own.get_item(&name)?));
                }
            }
            given.push(Kwargs::from_iter(options).into());
            filter.call(state, &given)
        });
    }
}

fn way_of_escaping(name: &str) -> AutoEscape {
    match minijinja::default_auto_escape_callback(&name.to_ascii_lowercase()) {
        AutoEscape::None => ONE_LINE,
        other => other,
    }
}

/// To MiniJinja, `{% autoescape true %}` means the file's own way, which for [`ONE_LINE`] escapes nothing.
pub fn with_real_autoescape(name: &str, source: &str) -> String {
    let mut parts = source.split("autoescape");
    let mut text = parts.next().unwrap_or_default().to_owned();
    for part in parts {
        let is_tag = text.trim_end().trim_end_matches(['-', '+']).ends_with("{%");
        let rest =
            ["true", "True"].iter().find_map(|it| part.trim_start_matches(' ').strip_prefix(it));
        match rest.filter(|_| is_tag && way_of_escaping(name) == ONE_LINE) {
            Some(rest) => text.extend(["autoescape 'html'", rest]),
            None => text.extend(["autoescape", part]),
        }
    }
    text
}

fn escape(state: &mut State, value: &Value) -> Result<Value, Error> {
    let escaped = match state.auto_escape() {
        _ if value.is_safe() => return Ok(value.clone()),
        way if *way == ONE_LINE => HtmlEscape(&one_line(value)?).to_string(),
        AutoEscape::Html => markup(value)?,
        AutoEscape::Json => json(state, value)?,
        _ => HtmlEscape(&text(value)?).to_string(),
    };
    Ok(Value::from_safe_string(escaped))
}

fn print(out: &mut Output, state: &mut State, value: &Value) -> Result<(), Error> {
    let text = match state.auto_escape() {
        _ if value.is_safe() => text(value)?,
        way if *way == ONE_LINE => one_line(value)?,
        AutoEscape::Html => markup(value)?.into(),
        AutoEscape::Json => json(state, value)?.into(),
        _ => text(value)?,
    };
    Ok(out.write_str(&text)?)
}

fn text(value: &Value) -> Result<Cow<'_, str>, Error> {
    textless::check(value)?;
    Ok(value.as_bytes().map_or_else(|| value.to_string().into(), String::from_utf8_lossy))
}

/// A row must not be able to add a line to a configuration.
fn one_line(value: &Value) -> Result<Cow<'_, str>, Error> {
    let text = text(value)?;
    if text.contains(|it: char| it.is_control() && it != '\t') {
        return Err(invalid(
            "a value to print has a line break or another control character: add `| safe` if it may",
        ));
    }
    Ok(text)
}

/// XML has no way to write most control characters, and its parsers drop a bare carriage return.
fn markup(value: &Value) -> Result<String, Error> {
    let text = text(value)?;
    if text.contains(|it| matches!(it, '\0'..='\x08' | '\x0b' | '\x0c' | '\x0e'..='\x1f' | '\u{fffe}' | '\u{ffff}')) {
        return Err(invalid("a value to print has a control character that HTML and XML cannot hold"));
    }
    Ok(HtmlEscape(&text).to_string().replace('\r', "&#13;"))
}

fn json(state: &mut State, value: &Value) -> Result<String, Error> {
    let is_real = value.kind() == ValueKind::Number && !value.is_integer();
    if is_real && !f64::try_from(value.clone())?.is_finite() {
        return Err(invalid("a value to print is infinite, which JSON cannot hold"));
    }
    Ok(fit_for_yaml(&filters::escape(state, value)?.to_string()))
}

/// JSON allows these characters in a string. YAML forbids them, or takes them for line breaks.
fn fit_for_yaml(json: &str) -> String {
    let mut fit = String::with_capacity(json.len());
    for it in json.chars() {
        match it {
            '\x7f'..='\u{9f}' | '\u{2028}' | '\u{2029}' | '\u{feff}' | '\u{fffe}' | '\u{ffff}' => {
                write!(fit, "\\u{:04x}", u32::from(it)).expect("a string has room")
            }
            _ => fit.push(it),
        }
    }
    fit
}
