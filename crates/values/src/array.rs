//! Arrays, which SQLite holds as the text that PostgreSQL prints.

use meshrow_model::Value;

use crate::{Error, Result, Type, Zone, cast, parse};

pub const MAX_DIMENSIONS: usize = 6;
/// A series is held whole.
const MAX_SERIES: usize = 100_000;

#[derive(Debug, Default)]
pub struct Array {
    /// Of each dimension. An empty array has none.
    pub lengths: Vec<usize>,
    pub elements: Vec<Value>,
}

/// What an array's text is made of.
enum Piece {
    /// A brace or a comma.
    Sign(char),
    Element(Value),
}

/// Gives `take` each piece, and keeps none. It returns the length of each dimension.
fn read(
    text: &str,
    kind: Type,
    zone: &Zone,
    mut take: impl FnMut(Piece) -> Result<()>,
) -> Result<Vec<usize>> {
    if text.trim_ascii().starts_with('[') {
        return Err(Error::unsupported("an array with bounds of its own"));
    }
    let (mut rest, mut outcome) = (text.trim_ascii(), Ok(()));
    let mut typed = |piece| match piece {
        _ if outcome.is_err() => {}
        Piece::Element(Value::Text(text)) if kind != Type::Text => {
            outcome = parse(&text, kind, zone).map(Piece::Element).and_then(&mut take);
        }
        piece => outcome = take(piece),
    };
    let lengths = dimension(&mut rest, &mut typed, 1).filter(|_| rest.is_empty());
    let lengths = lengths.ok_or_else(|| match text.contains('\\') {
        true => {
            Error::unsupported("an array that is malformed, or has a backslash outside quotes,")
        }
        false => Error::invalid("array", text),
    })?;
    outcome.map(|()| lengths)
}

/// The array as PostgreSQL prints it.
pub(crate) fn respell(text: &str, kind: Type) -> Result<String> {
    let mut out = String::with_capacity(text.len());
    read(text, kind, &Zone::default(), |piece| {
        match piece {
            Piece::Sign(sign) => out.push(sign),
            Piece::Element(value) => out += &print_element(&value, kind)?,
        }
        Ok(())
    })?;
    Ok(out)
}

fn print_element(element: &Value, kind: Type) -> Result<String> {
    let Some(text) = text_of(element, kind)? else { return Ok("NULL".to_owned()) };
    let is_special = |it: char| "{},\"\\ \t\n\r\x0b\x0c".contains(it);
    let is_plain = !text.is_empty() && !text.eq_ignore_ascii_case("NULL");
    Ok(match is_plain && !text.contains(is_special) {
        true => text,
        false => format!("\"{}\"", text.replace('\\', r"\\").replace('"', "\\\"")),
    })
}

impl Array {
    /// Reads an array such as `{1,"a b",NULL}`.
    pub fn parse(text: &str, kind: Type, zone: &Zone) -> Result<Self> {
        let mut elements = Vec::new();
        let lengths = Self::visit(text, kind, zone, |element| elements.push(element))?;
        Ok(Self { lengths, elements })
    }

    /// The same, but it hands over one element at a time, and returns the lengths.
    pub fn visit(
        text: &str,
        kind: Type,
        zone: &Zone,
        mut take: impl FnMut(Value),
    ) -> Result<Vec<usize>> {
        read(text, kind, zone, |piece| {
            if let Piece::Element(value) = piece {
                take(value);
            }
            Ok(())
        })
    }

    /// Reads a value of `kind`, which is an array or a vector.
    pub fn of(text: &str, kind: Type) -> Result<Self> {
        let (element, zone) = (kind.element().unwrap_or(Type::Text), Zone::default());
        if let Type::Array(_) = kind {
            return Self::parse(text, element, &zone);
        }
        let elements = text.split_ascii_whitespace().map(|it| parse(it, element, &zone));
        elements.collect::<Result<_>>().map(Self::flat)
    }

    fn flat(elements: Vec<Value>) -> Self {
        Self { lengths: Vec::from_iter(Some(elements.len()).filter(|&it| it > 0)), elements }
    }

    pub fn print(&self, kind: Type) -> Result<String> {
        let print = |element| print_element(element, kind);
        let mut items = self.elements.iter().map(print).collect::<Result<Vec<_>>>()?;
        for &length in self.lengths.iter().rev() {
            items = items.chunks(length.max(1)).map(|it| format!("{{{}}}", it.join(","))).collect();
        }
        Ok(items.pop().unwrap_or_else(|| "{}".to_owned()))
    }
}

fn text_of(element: &Value, kind: Type) -> Result<Option<String>> {
    Ok(match cast(element, kind, Type::Text, &Zone::default())? {
        Value::Text(text) if kind == Type::Bool => Some(text[..1].to_owned()),
        Value::Text(text) => Some(text),
        _ => None,
    })
}

/// The text of each element. In JSON, this is the form in which SQLite takes an array apart.
pub(crate) type List = Vec<Option<String>>;

/// Nothing, for `null`.
pub(crate) fn read_list(json: &str) -> Result<Option<List>> {
    serde_json::from_str(json).map_err(|_| Error::invalid("array", json))
}

pub(crate) fn write_list(list: List) -> Value {
    serde_json::Value::from(list).to_string().into()
}

pub(crate) fn to_list(text: &str, kind: Type, is_flattened: bool) -> Result<List> {
    let (array, element) = (Array::of(text, kind)?, kind.element().unwrap_or(Type::Text));
    if array.lengths.len() > 1 && !is_flattened {
        return Err(Error::unsupported("this use of an array of several dimensions"));
    }
    array.elements.iter().map(|it| text_of(it, element)).collect()
}

pub(crate) fn from_list(list: List, element: Type) -> Result<Value> {
    let value = |text: Option<String>| {
        text.map_or(Ok(Value::Null), |it| parse(&it, element, &Zone::default()))
    };
    Array::flat(list.into_iter().map(value).collect::<Result<_>>()?).print(element).map(Value::Text)
}

/// Whether all elements of `part`, or any, are in `whole`. NULL equals no element.
pub(crate) fn among(whole: &str, part: &str, kind: Type, needs_all: bool) -> Result<bool> {
    fn key(element: &Value) -> (Option<i64>, Option<&str>) {
        (element.as_i64(), element.as_str())
    }
    let (mut whole, part) = (Array::of(whole, kind)?.elements, Array::of(part, kind)?.elements);
    whole.sort_unstable_by(|a, b| key(a).cmp(&key(b)));
    let is_in =
        |it: &Value| *it != Value::Null && whole.binary_search_by_key(&key(it), key).is_ok();
    Ok(if needs_all { part.iter().all(is_in) } else { part.iter().any(is_in) })
}

/// A list of rows, each with one element of every list. Shorter lists are filled with NULL.
pub(crate) fn zip(lists: Vec<List>) -> Result<Value> {
    let longest = lists.iter().map(Vec::len).max().unwrap_or(0);
    // The result stays within the room that is kept for the call.
    if longest * lists.len() > 4 * lists.iter().map(Vec::len).sum::<usize>() + 1000 {
        return Err(Error::unsupported("unnest of many arrays of such different lengths"));
    }
    let row = |at| Vec::from_iter(lists.iter().map(|it| it.get(at).and_then(Option::as_deref)));
    let rows = Vec::from_iter((0..longest).map(row));
    Ok(serde_json::to_string(&rows).expect("they are plain data").into())
}

/// What `generate_series` gives, in JSON.
pub(crate) fn series(first: i64, last: i64, step: i64) -> Result<Value> {
    if step == 0 {
        return Err(Error::new(crate::error::BAD_ARGUMENT, "step size cannot equal zero"));
    }
    let all = std::iter::successors(Some(first), |it| it.checked_add(step));
    let all = all.take_while(|&it| if step > 0 { it <= last } else { it >= last });
    match Vec::from_iter(all.take(MAX_SERIES + 1)) {
        numbers if numbers.len() <= MAX_SERIES => Ok(format!("{numbers:?}").into()),
        _ => Err(Error::unsupported(format_args!(
            "a series of more than {MAX_SERIES} numbers, except by WITH RECURSIVE,"
        ))),
    }
}

/// Takes what is in the braces that start `rest`, and gives its lengths.
fn dimension(rest: &mut &str, take: &mut impl FnMut(Piece), depth: usize) -> Option<Vec<usize>> {
    *rest = rest.strip_prefix('{').filter(|_| depth <= MAX_DIMENSIONS)?.trim_ascii_start();
    take(Piece::Sign('{'));
    if *rest == "}" && depth == 1 {
        take(Piece::Sign('}'));
        *rest = "";
        return Some(Vec::new());
    }
    let mut first = None;
    for count in 1.. {
        let inner = match rest.starts_with('{') {
            true => dimension(rest, take, depth + 1)?,
            false => element(rest).map(|it| take(Piece::Element(it))).map(|()| Vec::new())?,
        };
        if *first.get_or_insert_with(|| inner.clone()) != inner {
            return None;
        }
        let (sign, after) = rest.trim_ascii_start().split_at_checked(1)?;
        *rest = after.trim_ascii_start();
        take(Piece::Sign(sign.chars().next()?));
        if sign != "," {
            return (sign == "}").then(|| [vec![count], inner].concat());
        }
    }
    None
}

fn element(rest: &mut &str) -> Option<Value> {
    let Some(quoted) = rest.strip_prefix('"') else {
        let (word, after) = rest.split_at(rest.find([',', '}'])?);
        let word = Some(word.trim_ascii())
            .filter(|it| !it.is_empty() && !it.contains(['{', '"', '\\']))?;
        *rest = after;
        return Some(if word.eq_ignore_ascii_case("NULL") { Value::Null } else { word.into() });
    };
    let (mut element, mut chars) = (String::new(), quoted.chars());
    loop {
        match chars.next()? {
            '"' => break,
            '\\' => element.push(chars.next()?),
            other => element.push(other),
        }
    }
    *rest = chars.as_str();
    Some(element.into())
}
