//! Arrays, which SQLite holds as the text that PostgreSQL prints.

use meshrow_api::Value;

use crate::{Error, Result, Type, Zone, cast, parse};

pub const MAX_DIMENSIONS: usize = 6;

#[derive(Debug, Default)]
pub struct Array {
    /// Of each dimension. An empty array has none.
    pub lengths: Vec<usize>,
    pub elements: Vec<Value>,
}

impl Array {
    /// Reads an array such as `{1,"a b",NULL}`.
    pub fn parse(text: &str, kind: Type, zone: &Zone) -> Result<Self> {
        if text.trim_ascii().starts_with('[') {
            return Err(Error::unsupported("an array with bounds of its own"));
        }
        let (mut rest, mut elements) = (text.trim_ascii(), Vec::new());
        let lengths = dimension(&mut rest, &mut elements, 1).filter(|_| rest.is_empty());
        let lengths = lengths.ok_or_else(|| Error::invalid("array", text))?;
        for element in &mut elements {
            if let Value::Text(text) = element {
                *element = parse(text, kind, zone)?;
            }
        }
        Ok(Self { lengths, elements })
    }

    pub fn print(&self, kind: Type) -> Result<String> {
        let print = |element: &Value| {
            let text = match cast(element, kind, Type::Text, &Zone::default())? {
                Value::Text(text) if kind == Type::Bool => return Ok(text[..1].to_owned()),
                Value::Text(text) => text,
                _ => return Ok("NULL".to_owned()),
            };
            let is_special = |it: char| "{},\"\\ \t\n\r\x0b\x0c".contains(it);
            let is_plain = !text.is_empty() && !text.eq_ignore_ascii_case("NULL");
            Ok(match is_plain && !text.contains(is_special) {
                true => text,
                false => format!("\"{}\"", text.replace('\\', r"\\").replace('"', "\\\"")),
            })
        };
        let mut items = self.elements.iter().map(print).collect::<Result<Vec<_>>>()?;
        for &length in self.lengths.iter().rev() {
            items = items.chunks(length.max(1)).map(|it| format!("{{{}}}", it.join(","))).collect();
        }
        Ok(items.pop().unwrap_or_else(|| "{}".to_owned()))
    }
}

/// Takes what is in the braces that start `rest`, and gives its lengths.
fn dimension(rest: &mut &str, elements: &mut Vec<Value>, depth: usize) -> Option<Vec<usize>> {
    *rest = rest.strip_prefix('{').filter(|_| depth <= MAX_DIMENSIONS)?.trim_ascii_start();
    if *rest == "}" && depth == 1 {
        *rest = "";
        return Some(Vec::new());
    }
    let mut first = None;
    for count in 1.. {
        let inner = match rest.starts_with('{') {
            true => dimension(rest, elements, depth + 1)?,
            false => element(rest).map(|it| elements.push(it)).map(|()| Vec::new())?,
        };
        if *first.get_or_insert_with(|| inner.clone()) != inner {
            return None;
        }
        let (sign, after) = rest.trim_ascii_start().split_at_checked(1)?;
        *rest = after.trim_ascii_start();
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
