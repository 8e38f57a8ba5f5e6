//! Classifies statements: some go to SQLite on the node, and the session handles the others itself.

use meshrow_schema::Catalog;
use meshrow_schema::lexer::{Kind, Token, closing, items, outermost, starts_with};

use super::{Copy, CursorCommand, locking_clauses, parameter_number};
use crate::catalog;
use crate::error::{Error, Result, fail, state};
use crate::names::{self, quote_if_needed};
use crate::settings::{Isolation, spelt};
use crate::translate::string_value;

/// The settings that take several values.
const LISTS: [&str; 3] = ["datestyle", "meshrow.after", "search_path"];

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Command {
    Empty,
    /// `locking` is for `FOR UPDATE` and `FOR SHARE`.
    Read {
        locking: bool,
    },
    /// With the start of its tag.
    Write(&'static str),
    /// With its tag.
    Ddl(String),
    /// A read of PostgreSQL's catalog.
    Catalog,
    Copy(Box<Copy>),
    Cursor(Box<CursorCommand>),
    Begin(Modes),
    SetTransaction(Modes),
    SetDefaultTransaction(Modes),
    Commit,
    Rollback,
    Savepoint(String),
    Release(String),
    RollbackTo(String),
    /// Without a value, it restores the default.
    Set {
        name: String,
        value: Option<String>,
        local: bool,
    },
    SetConfig {
        name: Argument,
        /// Without one, it restores the default.
        value: Option<Argument>,
        local: bool,
        column: String,
    },
    ResetAll,
    Show {
        name: Argument,
        column: String,
    },
    /// Without a name, all statements.
    Deallocate(Option<String>),
    DiscardAll,
    /// Pools send these to clear what a session here never has. With its tag.
    Nothing(&'static str),
}

/// Text that is written out, or the index of the parameter that will give it.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Argument {
    Text(String),
    Parameter(usize),
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Modes {
    pub isolation: Option<Isolation>,
    pub read_only: Option<bool>,
}

impl Command {
    pub fn parse(tokens: &[Token], schema: &Catalog) -> Result<Self> {
        let Some((first, rest)) = tokens.split_first() else { return Ok(Self::Empty) };
        let verb = match first.is("WITH") {
            true => main_verb(rest).unwrap_or(first),
            false => first,
        };
        Ok(match verb.text.to_ascii_uppercase().as_str() {
            "SELECT" => select(tokens, schema),
            "INSERT" | "REPLACE" => Self::Write("INSERT 0"),
            "UPDATE" => Self::Write("UPDATE"),
            "DELETE" => Self::Write("DELETE"),
            verb @ ("CREATE" | "ALTER" | "DROP") => {
                let object = rest.first().map(|it| it.text.to_ascii_uppercase());
                Self::Ddl(format!("{verb} {}", object.unwrap_or_default()))
            }
            "BEGIN" => begin(rest)?,
            "START" if starts_with(rest, &["TRANSACTION"]) => Self::Begin(modes(&rest[1..])?),
            "COMMIT" | "END" => end(without_noise(rest)).map(|()| Self::Commit)?,
            "ROLLBACK" | "ABORT" => match without_noise(rest) {
                [to, target @ ..] if to.is("TO") => {
                    Self::RollbackTo(name(one_name(target, "SAVEPOINT")?))
                }
                other => end(other).map(|()| Self::Rollback)?,
            },
            "SAVEPOINT" => Self::Savepoint(name(one_name(rest, "")?)),
            "RELEASE" => Self::Release(name(one_name(rest, "SAVEPOINT")?)),
            "SET" => set(rest)?,
            "RESET" if starts_with(rest, &["ALL"]) => end(&rest[1..]).map(|()| Self::ResetAll)?,
            "RESET" => Self::Set { name: setting(rest)?, value: None, local: false },
            "SHOW" => {
                let name = setting(rest)?;
                Self::Show { column: spelt(&name), name: Argument::Text(name) }
            }
            "DEALLOCATE" => {
                let target = one_name(rest, "PREPARE")?;
                Self::Deallocate((!target.is("ALL")).then(|| name(target)))
            }
            "DISCARD" if starts_with(rest, &["ALL"]) => {
                end(&rest[1..]).map(|()| Self::DiscardAll)?
            }
            "UNLISTEN" if matches!(rest, [it] if it.is_name() || it.is("*")) => {
                Self::Nothing("UNLISTEN")
            }
            "DECLARE" | "FETCH" | "MOVE" | "CLOSE" => {
                Self::Cursor(Box::new(CursorCommand::parse(tokens, schema)?))
            }
            "COPY" => Self::Copy(Box::new(Copy::parse(rest)?)),
            "TRUNCATE" => fail!(NOT_SUPPORTED, "TRUNCATE is not supported: use DELETE"),
            verb @ ("LISTEN" | "NOTIFY") => {
                fail!(NOT_SUPPORTED, "{verb} is not supported: subscribe to a query over HTTP")
            }
            verb @ ("PREPARE" | "EXECUTE") => fail!(
                NOT_SUPPORTED,
                "{verb} is not supported: use the driver's own prepared statements"
            ),
            _ => Self::Read { locking: locking_clauses(tokens).next().is_some() },
        })
    }

    /// The one column that a session's command returns.
    pub fn column(&self) -> Option<&str> {
        match self {
            Self::Show { column, .. } | Self::SetConfig { column, .. } => Some(column),
            _ => None,
        }
    }

    /// The cursor whose rows it returns.
    pub fn fetches_from(&self) -> Option<&str> {
        let Self::Cursor(command) = self else { return None };
        let CursorCommand::Fetch { name, sends: true, .. } = &**command else { return None };
        Some(name)
    }

    /// How many parameters a session's command takes.
    pub fn parameter_count(&self) -> usize {
        let needs = |argument: &Argument| match argument {
            Argument::Text(_) => 0,
            Argument::Parameter(index) => index + 1,
        };
        match self {
            Self::Show { name, .. } => needs(name),
            Self::SetConfig { name, value, .. } => needs(name).max(value.as_ref().map_or(0, needs)),
            _ => 0,
        }
    }

    /// Whether it may run in a transaction that has failed.
    pub fn ends_failure(&self) -> bool {
        matches!(self, Self::Commit | Self::Rollback | Self::RollbackTo(_) | Self::Empty)
    }
}

/// The verb after a `WITH` clause, which follows a closing parenthesis.
fn main_verb<'t, 'a>(tokens: &'t [Token<'a>]) -> Option<&'t Token<'a>> {
    let verbs = ["SELECT", "VALUES", "INSERT", "REPLACE", "UPDATE", "DELETE"];
    let found =
        outermost(tokens).find(|(at, it)| *at > 0 && tokens[at - 1].is(")") && it.is_any(&verbs));
    found.map(|(_, token)| token)
}

fn select(tokens: &[Token], schema: &Catalog) -> Command {
    if let Some(command) = setting_function(&tokens[1..]) {
        return command;
    }
    match catalog::is_used_by(tokens, schema) {
        true => Command::Catalog,
        false => Command::Read { locking: locking_clauses(tokens).next().is_some() },
    }
}

/// A lone call of `set_config` or `current_setting`.
fn setting_function(mut call: &[Token]) -> Option<Command> {
    if starts_with(call, &["pg_catalog", "."]) {
        call = &call[2..];
    }
    let function = call.first().filter(|it| it.is_any(&["set_config", "current_setting"]))?;
    let close = closing(call, 1).filter(|&close| close > 1)?;
    let column = match &call[close + 1..] {
        [] => name(function),
        [keyword, alias] if keyword.is("AS") && alias.is_name() => names::of_token(alias),
        _ => return None,
    };
    let argument = |tokens: &[Token]| match tokens {
        _ if let Some(text) = string(tokens) => Some(Argument::Text(text)),
        [parameter] => Some(Argument::Parameter(parameter_number(parameter)? - 1)),
        _ => None,
    };
    match (function.is("set_config"), &items(&call[2..close])[..]) {
        (true, [name, value, [local]]) if local.is_any(&["true", "false"]) => {
            let is_null = matches!(value, [word] if word.is("NULL"));
            let (name, value) =
                (argument(name)?, if is_null { None } else { Some(argument(value)?) });
            Some(Command::SetConfig { name, value, local: local.is("true"), column })
        }
        (false, [name]) => Some(Command::Show { name: argument(name)?, column }),
        (false, [name @ [text], _]) if text.is("'meshrow.read_token'") => {
            Some(Command::Show { name: argument(name)?, column })
        }
        _ => None,
    }
}

fn set(mut tokens: &[Token]) -> Result<Command> {
    let defaults = ["SESSION", "CHARACTERISTICS", "AS", "TRANSACTION"];
    if starts_with(tokens, &defaults) {
        return modes(&tokens[defaults.len()..]).map(Command::SetDefaultTransaction);
    }
    let local = starts_with(tokens, &["LOCAL"]);
    if local || starts_with(tokens, &["SESSION"]) {
        tokens = &tokens[1..];
    }
    if starts_with(tokens, &["TRANSACTION"]) {
        return modes(&tokens[1..]).map(Command::SetTransaction);
    }
    let (name, value) = match tokens.iter().position(|token| token.is_any(&["=", "TO"])) {
        _ if starts_with(tokens, &["TIME", "ZONE"]) => (setting(&tokens[..2])?, &tokens[2..]),
        Some(at) => (setting(&tokens[..at])?, &tokens[at + 1..]),
        None if starts_with(tokens, &["NAMES"]) => ("client_encoding".to_owned(), &tokens[1..]),
        None if tokens
            .first()
            .is_some_and(|it| it.is_any(&["CONSTRAINTS", "ROLE", "SCHEMA", "AUTHORIZATION"])) =>
        {
            fail!(NOT_SUPPORTED, "SET {} is not supported", tokens[0].text)
        }
        None => fail!(SYNTAX, "syntax error: write SET name = value"),
    };
    if let [interval, offset, unit @ ..] = value
        && interval.is("INTERVAL")
        && name.eq_ignore_ascii_case("timezone")
    {
        let offset = offset.unquoted();
        let offset = match unit {
            [] => offset,
            [hour] if hour.is("HOUR") && offset.parse::<i32>().is_ok() => offset + " hours",
            [_, _, _] if starts_with(unit, &["HOUR", "TO", "MINUTE"]) && offset.contains(':') => {
                offset
            }
            _ => fail!(NOT_SUPPORTED, "this unit is not supported: write INTERVAL '9 hours'"),
        };
        return Ok(Command::Set { name, value: Some(format!("INTERVAL '{offset}'")), local });
    }
    let word = |tokens: &&[Token]| match set_value(tokens) {
        // Each item of a path is one name, whatever it holds.
        Some(schema) if name == "search_path" => Ok(quote_if_needed(&schema)),
        Some(value) => Ok(value),
        None => fail!(SYNTAX, "syntax error: put the value of {name:.63} in single quotes"),
    };
    let is_list = LISTS.iter().any(|it| it.eq_ignore_ascii_case(&name));
    let value = match value {
        [] => fail!(SYNTAX, "syntax error: SET needs a value"),
        [default] if default.is("DEFAULT") || default.is("LOCAL") && name == "timezone" => None,
        _ if items(value).len() > 1 && !is_list => {
            fail!(BAD_SETTING, "SET {name:.63} takes only one argument")
        }
        _ => Some(items(value).iter().map(word).collect::<Result<Vec<_>>>()?.join(", ")),
    };
    Ok(Command::Set { name, value, local })
}

/// A string, a name or a number.
fn set_value(tokens: &[Token]) -> Option<String> {
    let number =
        |it: &Token| it.text.parse::<i32>().map_or(it.text.to_owned(), |it| it.to_string());
    string(tokens).or_else(|| match tokens {
        [digits] if digits.kind == Kind::Number => Some(number(digits)),
        [sign, digits] if digits.kind == Kind::Number && sign.is_any(&["+", "-"]) => {
            Some(sign.text.replace('+', "") + &number(digits))
        }
        [word] if word.is_name() => Some(name(word)),
        _ => None,
    })
}

/// The value of a string in any kind of quotes.
fn string(tokens: &[Token]) -> Option<String> {
    match tokens {
        [text] if text.kind == Kind::String => Some(text.unquoted()),
        [text] if text.kind == Kind::Symbol => string_value(text.text),
        [letter, text] if letter.is("E") && letter.end() == text.offset => {
            string_value(&format!("E{}", text.text))
        }
        _ => None,
    }
}

fn setting(tokens: &[Token]) -> Result<String> {
    let is = |words: &[&str]| tokens.len() == words.len() && starts_with(tokens, words);
    let fits =
        |(at, token): (usize, &Token)| if at % 2 == 0 { token.is_name() } else { token.is(".") };
    match () {
        () if is(&["TRANSACTION", "ISOLATION", "LEVEL"]) => Ok("transaction_isolation".to_owned()),
        () if is(&["SESSION", "AUTHORIZATION"]) => Ok("session_authorization".to_owned()),
        () if is(&["TIME", "ZONE"]) || tokens.iter().enumerate().all(fits) => {
            Ok(tokens.iter().map(name).collect())
        }
        () => fail!(SYNTAX, "syntax error: a setting has one name"),
    }
}

/// It may first have one of SQLite's modes.
fn begin(tokens: &[Token]) -> Result<Command> {
    let own = tokens.first().filter(|it| it.is_any(&["DEFERRED", "IMMEDIATE", "EXCLUSIVE"]));
    let mut modes = modes(without_noise(&tokens[usize::from(own.is_some())..]))?;
    if own.is_some_and(|it| !it.is("DEFERRED")) {
        modes.isolation = Some(Isolation::Serializable);
    }
    Ok(Command::Begin(modes))
}

/// `DEFERRABLE` only spares a transaction a conflict, which here is an error like any other.
fn modes(mut tokens: &[Token]) -> Result<Modes> {
    let mut modes = Modes::default();
    while let Some(first) = tokens.first() {
        let length = if starts_with(tokens, &["ISOLATION", "LEVEL"]) {
            let length = if starts_with(&tokens[2..], &["SERIALIZABLE"]) { 3 } else { 4 };
            let level: Vec<_> = tokens.iter().take(length).skip(2).map(|it| it.text).collect();
            modes.isolation = Some(Isolation::named(&level.join(" ")).ok_or(near(first))?);
            length
        } else if first.is("READ") {
            let mode = tokens.get(1).filter(|it| it.is_any(&["ONLY", "WRITE"]));
            modes.read_only = Some(mode.ok_or(near(first))?.is("ONLY"));
            2
        } else if starts_with(tokens, &["NOT", "DEFERRABLE"]) {
            2
        } else if first.is_any(&[",", "DEFERRABLE"]) {
            1
        } else {
            return Err(near(first));
        };
        tokens = &tokens[length..];
    }
    Ok(modes)
}

fn without_noise<'t, 'a>(tokens: &'t [Token<'a>]) -> &'t [Token<'a>] {
    &tokens[usize::from(tokens.first().is_some_and(|it| it.is_any(&["WORK", "TRANSACTION"])))..]
}

/// A name, perhaps after `keyword`, and nothing else.
fn one_name<'t, 'a>(tokens: &'t [Token<'a>], keyword: &str) -> Result<&'t Token<'a>> {
    match tokens {
        [only] if only.is_name() => Ok(only),
        [first, only] if first.is(keyword) && only.is_name() => Ok(only),
        _ => fail!(SYNTAX, "syntax error: this statement needs one name"),
    }
}

fn end(tokens: &[Token]) -> Result<()> {
    tokens.first().map_or(Ok(()), |token| Err(near(token)))
}

fn near(token: &Token) -> Error {
    Error::new(state::SYNTAX, format!("syntax error at or near \"{}\"", token.text))
}

/// PostgreSQL folds a name to lower case unless it is quoted.
fn name(token: &Token) -> String {
    if token.kind == Kind::Word { token.text.to_ascii_lowercase() } else { token.unquoted() }
}
