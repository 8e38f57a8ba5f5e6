//! Makes JSON of other values, and changes a `jsonb`.

use meshrow_model::Value;

use crate::error::BAD_ARGUMENT;
use crate::json::Jsonb;
use crate::{Array, Error, Result, Type, Zone, cast};

/// What `to_json` gives.
pub(crate) fn json_of(value: &Value, kind: Type, zone: &Zone) -> Result<String> {
    let text = match (cast(value, kind, Type::Text, zone)?, value) {
        // A cast would add the length of its prefix.
        (_, Value::Text(address)) if kind == Type::Inet => address.clone(),
        (Value::Text(text), _) => text,
        _ => return Ok("null".to_owned()),
    };
    let text = match kind {
        Type::Bool | Type::Json | Type::Jsonb => return Ok(text),
        _ if kind.is_number() && !text.ends_with("Infinity") => return Ok(text),
        _ if let Some(element) = kind.element() => {
            let Array { lengths, elements } = Array::of(&text, kind)?;
            if lengths.len() > 1 {
                return Err(Error::unsupported("JSON of an array of several dimensions"));
            }
            let items = elements.iter().map(|it| json_of(it, element, zone));
            return Ok(format!("[{}]", items.collect::<Result<Vec<_>>>()?.join(",")));
        }
        Type::Timestamptz if text.rsplit(['+', '-']).next().is_some_and(|it| it.len() == 2) => {
            text.replace(' ', "T") + ":00"
        }
        Type::Timestamp | Type::Timestamptz => text.replace(' ', "T"),
        _ => text,
    };
    Ok(serde_json::Value::from(text).to_string())
}

impl Jsonb<'_> {
    /// The operator `||`.
    pub fn merged(self, other: Self) -> Self {
        let items = |it| if let Self::Array(items) = it { items } else { vec![it] };
        match (self, other) {
            (Self::Object(own), Self::Object(new)) => {
                Self::Object(own.into_iter().chain(new).collect())
            }
            (own, new) => Self::Array(items(own).into_iter().chain(items(new)).collect()),
        }
    }

    /// What the operator `?` finds.
    pub fn into_keys(self) -> Vec<String> {
        let string = |it| if let Self::String(text) = it { Some(text.into()) } else { None };
        match self {
            Self::Object(members) => members.into_keys().map(|(_, key)| key.into()).collect(),
            Self::Array(items) => items.into_iter().filter_map(string).collect(),
            other => string(other).into_iter().collect(),
        }
    }

    /// The operator `-`.
    pub fn without(mut self, key: &str) -> Result<Self> {
        match &mut self {
            Self::Object(members) => drop(members.remove(&(key.len(), key.to_owned().into()))),
            Self::Array(items) => items.retain(|it| !matches!(it, Self::String(it) if it == key)),
            _ => return Err(Error::new(BAD_ARGUMENT, "cannot delete from scalar")),
        }
        Ok(self)
    }

    /// `jsonb_set`. It `creates` only the last step.
    pub fn set(mut self, path: &[Option<String>], value: Self, creates: bool) -> Result<Self> {
        if !matches!(self, Self::Object(_) | Self::Array(_)) {
            return Err(Error::new(BAD_ARGUMENT, "cannot set path in scalar"));
        }
        let mut place = &mut self;
        for (at, step) in path.iter().enumerate() {
            let step = step.as_ref().ok_or_else(|| Error::unsupported("NULL in a path"))?;
            let may_add = creates && at + 1 == path.len();
            place = match place {
                Self::Object(members) => match members.entry((step.len(), step.clone().into())) {
                    std::collections::btree_map::Entry::Vacant(_) if !may_add => return Ok(self),
                    entry => entry.or_insert(Self::Word("null")),
                },
                Self::Array(items) => {
                    let index = step.trim_ascii_start().parse::<i32>();
                    let index = index.map_err(|_| {
                        Error::unsupported(format_args!("the index \"{step:.80}\""))
                    })?;
                    let index = i64::from(index) + if index < 0 { items.len() as i64 } else { 0 };
                    let nearest = index.clamp(0, items.len() as i64) as usize;
                    match (0..items.len() as i64).contains(&index) {
                        true => {}
                        false if may_add => items.insert(nearest, Self::Word("null")),
                        false => return Ok(self),
                    }
                    &mut items[nearest]
                }
                _ => return Ok(self),
            };
        }
        if !path.is_empty() {
            *place = value;
        }
        Ok(self)
    }
}
