//! The parameters in a request's URL.

use std::borrow::Cow;
use std::str::FromStr;
use std::time::Duration;

use axum::http::Uri;
use meshrow_api::{ApiError, Code, words};
use meshrow_core::token::Token;

use crate::Except;

pub(super) struct Params<'a>(Vec<(Cow<'a, str>, Cow<'a, str>)>);

impl<'a> Params<'a> {
    /// Refuses any name but the `known`: a misspelt `strict` must not pass for a plain write.
    pub fn of(uri: &'a Uri, known: &[&str]) -> Result<Self, ApiError> {
        let pairs = Vec::from_iter(form_urlencoded::parse(uri.query().unwrap_or("").as_bytes()));
        let Some((name, _)) = pairs.iter().find(|(name, _)| !known.contains(&name.as_ref())) else {
            return Ok(Self(pairs));
        };
        let known = if known.is_empty() { "none".to_owned() } else { known.join(", ") };
        Err(bad(format!("unknown parameter `{name}`: {} takes {known}", uri.path())))
    }

    /// Every value, repeated or separated by commas.
    pub fn list(&self, name: &str) -> impl Iterator<Item = &str> {
        self.all(name).flat_map(|values| values.split(','))
    }

    pub fn all(&self, name: &str) -> impl Iterator<Item = &str> {
        self.0.iter().filter(move |pair| pair.0 == name).map(|pair| pair.1.as_ref())
    }

    pub fn get<T>(
        &self,
        name: &str,
        expected: &str,
        parse: impl FnOnce(&str) -> Option<T>,
    ) -> Result<Option<T>, ApiError> {
        let mut given = self.all(name);
        let Some(text) = given.next() else { return Ok(None) };
        if given.next().is_some() {
            return Err(bad(format!("`{name}` is given twice")));
        }
        parse(text).map(Some).ok_or_else(|| bad(format!("`{name}` must be {expected}: {text:?}")))
    }

    pub fn flag(&self, name: &str) -> Result<Option<bool>, ApiError> {
        self.get(name, "true or false", |text| match text.to_ascii_lowercase().as_str() {
            "true" | "1" | "" => Some(true),
            "false" | "0" => Some(false),
            _ => None,
        })
    }

    pub fn number(&self, name: &str) -> Result<Option<u64>, ApiError> {
        self.get(name, "a whole number", |text| text.parse().ok())
    }

    pub fn seconds(&self, name: &str) -> Result<Option<Duration>, ApiError> {
        self.get(name, "a number of seconds", |it| {
            Duration::try_from_secs_f64(it.parse().ok()?).ok()
        })
    }

    /// Zero asks for as long as the node allows.
    pub fn timeout(&self) -> Result<Option<Duration>, ApiError> {
        Ok(self.seconds("timeout")?.map(|it| if it.is_zero() { Duration::MAX } else { it }))
    }

    pub fn share(&self) -> Result<Option<f64>, ApiError> {
        self.get("share", "a fraction above 0 and up to 1, or a percentage", words::share)
    }

    pub fn except(&self) -> Except {
        let names = |parameter| self.list(parameter).map(str::to_owned).collect();
        Except { members: names("except"), regions: names("except_region") }
    }

    pub fn token(&self) -> Result<Token, ApiError> {
        let text = self.get("token", "", |text| Some(text.to_owned()))?;
        parse_token(&text.ok_or_else(|| bad("`token` is missing".into()))?)
    }

    /// Every token given as `after`.
    pub fn after(&self) -> Result<Vec<Token>, ApiError> {
        self.list("after").map(parse_token).collect()
    }
}

pub fn parse_token(text: &str) -> Result<Token, ApiError> {
    Token::from_str(text).map_err(|error| bad(error.to_string()))
}

fn bad(message: String) -> ApiError {
    ApiError::new(Code::BadRequest, message)
}
