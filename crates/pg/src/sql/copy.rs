//! The syntax of `COPY`, with its options in parentheses or in the older form without them.

use std::collections::HashSet;

use meshrow_schema::lexer::{Kind, Token, closing, items, render, starts_with};

use crate::copy::{Columns, Format, Header, Options};
use crate::error::{Result, fail};
use crate::names;
use crate::translate::string_value;
use crate::types::parse_bool;

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Copy {
    pub kind: CopyKind,
    pub options: Options,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum CopyKind {
    /// A table and its columns. If none is listed, all that are not generated.
    From(String, Vec<String>),
    To(String, Vec<String>),
    Query(String),
}

/// An option's name in capitals, and its value.
type Setting<'t, 'a> = (String, &'t [Token<'a>]);

impl Copy {
    /// `tokens` follow the word `COPY`.
    pub fn parse(mut tokens: &[Token]) -> Result<Self> {
        if starts_with(tokens, &["public", "."]) || starts_with(tokens, &["\"public\"", "."]) {
            tokens = &tokens[2..];
        }
        let table = tokens.first().filter(|it| it.is_name()).map(names::of_token);
        let (list, rest) = group(&tokens[usize::from(table.is_some())..]);
        let kind = match (table, rest) {
            (Some(table), [from, stdin, ..]) if from.is("FROM") && stdin.is("STDIN") => {
                CopyKind::From(table, names(list)?)
            }
            (table, [to, stdout, ..]) if to.is("TO") && stdout.is("STDOUT") => match table {
                Some(table) => CopyKind::To(table, names(list)?),
                None => CopyKind::Query(render(list)),
            },
            (_, [way, _, ..]) if way.is_any(&["FROM", "TO"]) => fail!(
                NOT_SUPPORTED,
                "COPY takes only a table FROM STDIN, or a table or query TO STDOUT: \
                 for a file, use psql's \\copy"
            ),
            _ => {
                fail!(SYNTAX, "syntax error: write COPY table FROM STDIN, or COPY table TO STDOUT")
            }
        };
        let is_input = matches!(kind, CopyKind::From(..));
        let options =
            options(&rest[2 + usize::from(starts_with(&rest[2..], &["WITH"]))..], is_input)?;
        if options.encoding != encoding_rs::UTF_8 && !is_input {
            fail!(NOT_SUPPORTED, "COPY TO writes only UTF-8");
        }
        Ok(Self { kind, options })
    }
}

/// What is inside the parentheses that `tokens` begin with, if they do, and what follows.
fn group<'t, 'a>(tokens: &'t [Token<'a>]) -> (&'t [Token<'a>], &'t [Token<'a>]) {
    match closing(tokens, 0).filter(|_| tokens[0].is("(")) {
        Some(close) => (&tokens[1..close], &tokens[close + 1..]),
        None => (&[], tokens),
    }
}

fn names(list: &[Token]) -> Result<Vec<String>> {
    let name = |item: &[Token]| match item {
        [name] if name.is_name() => Ok(names::of_token(name)),
        _ => fail!(SYNTAX, "syntax error in COPY's list of columns"),
    };
    if list.is_empty() { Ok(Vec::new()) } else { items(list).into_iter().map(name).collect() }
}

fn options(tokens: &[Token], is_input: bool) -> Result<Options> {
    let settings = match group(tokens) {
        (list, []) => {
            let items = items(list).into_iter().filter_map(<[_]>::split_first);
            items.map(|(name, value)| (name.text.to_ascii_uppercase(), value)).collect()
        }
        _ => older_settings(tokens),
    };
    let mut seen = HashSet::new();
    if let Some((name, _)) = settings.iter().find(|(name, _)| !seen.insert(name)) {
        fail!(SYNTAX, "COPY has the option {name} twice");
    }
    let format = match settings.iter().find(|(name, _)| name == "FORMAT") {
        None => Format::Text,
        Some((_, value)) => match text(value)?.to_ascii_lowercase().as_str() {
            "text" => Format::Text,
            "csv" => Format::Csv,
            "binary" => Format::Binary,
            other => fail!(BAD_SETTING, "COPY format \"{other}\" not recognized"),
        },
    };
    let mut options = Options::of(format);
    settings.iter().try_for_each(|(name, value)| set(&mut options, name, value, is_input))?;
    if settings.iter().all(|(name, _)| name != "ESCAPE") {
        options.escape = options.quote;
    }
    let is_taken = match format {
        Format::Csv => options.delimiter == options.quote,
        _ => matches!(options.delimiter, b'\\' | b'.' | b'0'..=b'9' | b'a'..=b'z'),
    };
    if is_taken || options.null.bytes().any(|it| [options.delimiter, b'\r', b'\n'].contains(&it)) {
        fail!(BAD_SETTING, "COPY's delimiter could be mistaken for a quote, an escape or NULL");
    }
    Ok(options)
}

/// As in `CSV HEADER DELIMITER AS ';' FORCE QUOTE a, b`.
fn older_settings<'t, 'a>(mut tokens: &'t [Token<'a>]) -> Vec<Setting<'t, 'a>> {
    let mut settings = Vec::new();
    while let [word, rest @ ..] = tokens {
        let (mut name, mut rest) = (word.text.to_ascii_uppercase(), rest);
        while ["FORCE", "FORCE_NOT"].contains(&name.as_str())
            && let Some(next) = rest.split_off_first()
        {
            name = format!("{name}_{}", next.text.to_ascii_uppercase());
        }
        rest = &rest[usize::from(starts_with(rest, &["AS"]))..];
        let length = match name.as_str() {
            "CSV" | "BINARY" | "HEADER" | "FREEZE" => 0,
            _ if name.starts_with("FORCE") => {
                1 + 2 * rest.iter().skip(1).step_by(2).take_while(|it| it.is(",")).count()
            }
            _ => 1 + usize::from(starts_with(rest, &["E"])),
        };
        let (value, after) = rest.split_at(length.min(rest.len()));
        settings.push(match word.is_any(&["CSV", "BINARY"]) {
            true => ("FORMAT".to_owned(), &tokens[..1]),
            false => (name, value),
        });
        tokens = after;
    }
    settings
}

fn set(options: &mut Options, name: &str, value: &[Token], is_input: bool) -> Result<()> {
    let byte = || match *text(value)?.as_bytes() {
        [byte] if byte != b'\r' && byte != b'\n' => Ok(byte),
        _ => fail!(NOT_SUPPORTED, "COPY {name} must be a single one-byte character"),
    };
    let columns = || match group(value) {
        ([], [star]) if star.is("*") => Ok(Columns::All),
        (list, []) | ([], list) => names(list).map(Columns::Named),
        _ => fail!(SYNTAX, "syntax error after {name}"),
    };
    let (is_csv, is_text) = (options.format == Format::Csv, !options.is_binary());
    match name {
        "FORMAT" => {}
        // It only saves PostgreSQL a later vacuum.
        "FREEZE" if is_input && (value.is_empty() || parse_bool(&text(value)?).is_some()) => {}
        "HEADER" if is_text && (is_input || header(value)? != Header::Matching) => {
            options.header = header(value)?
        }
        "DELIMITER" if is_text => options.delimiter = byte()?,
        "NULL" if is_text => options.null = text(value)?,
        "ENCODING" if is_text => {
            let name = label(&text(value)?);
            options.encoding = encoding(&name)?;
            let page = options.encoding.name().strip_prefix("windows-");
            options.has_controls = page.is_some_and(|number| !name.contains(number));
        }
        "QUOTE" if is_csv => options.quote = byte()?,
        "ESCAPE" if is_csv => options.escape = byte()?,
        "FORCE_QUOTE" if is_csv && !is_input => options.force_quote = columns()?,
        "FORCE_NULL" if is_csv && is_input => options.force_null = columns()?,
        "FORCE_NOT_NULL" if is_csv && is_input => options.force_not_null = columns()?,
        _ => {
            fail!(NOT_SUPPORTED, "COPY has no option {name} with this value, format and direction")
        }
    }
    Ok(())
}

fn header(value: &[Token]) -> Result<Header> {
    let word = if value.is_empty() { "on".to_owned() } else { text(value)? };
    Ok(match parse_bool(&word) {
        Some(true) => Header::Present,
        Some(false) => Header::Absent,
        None if word.eq_ignore_ascii_case("match") => Header::Matching,
        None => fail!(SYNTAX, "HEADER requires a Boolean value or \"match\""),
    })
}

/// The web's label for what PostgreSQL means by this name of an encoding. Other names stay.
fn label(name: &str) -> String {
    let bare = name.to_ascii_lowercase().replace(|it: char| !it.is_ascii_alphanumeric(), "");
    let page = bare.strip_prefix("windows").or(bare.strip_prefix("win"));
    match bare.as_str() {
        "utf8" | "unicode" | "sqlascii" => "utf-8".into(),
        "latin7" => "iso885913".into(),
        "latin8" => "iso885914".into(),
        "latin9" => "iso885915".into(),
        "latin10" | "iso885916" => "iso-8859-16".into(),
        "koi8r" => "koi8-r".into(),
        "koi8u" => "koi8-u".into(),
        "eucjp" => "euc-jp".into(),
        "euckr" => "euc-kr".into(),
        "win866" | "windows866" | "alt" => "866".into(),
        _ if let Some(number) = page.filter(|it| !it.is_empty()) => format!("windows-{number}"),
        _ if bare.starts_with("latin") || bare.starts_with("iso8859") && bare.len() < 10 => bare,
        _ => name.into(),
    }
}

fn encoding(name: &str) -> Result<&'static encoding_rs::Encoding> {
    match encoding_rs::Encoding::for_label_no_replacement(name.as_bytes()) {
        Some(encoding) => Ok(encoding),
        None => fail!(BAD_SETTING, "COPY does not know the encoding \"{name}\""),
    }
}

fn text(value: &[Token]) -> Result<String> {
    match value {
        [word] if word.kind == Kind::Word => Ok(word.text.to_ascii_lowercase()),
        [only] if matches!(only.kind, Kind::String | Kind::Quoted) => Ok(only.unquoted()),
        [number] if number.kind == Kind::Number => {
            Ok(number.text.parse::<i32>().map_or(number.text.into(), |it| it.to_string()))
        }
        [only] if let Some(text) = string_value(only.text) => Ok(text),
        [mark, string] if mark.is("E") && string.kind == Kind::String => {
            match string_value(&format!("E{}", string.text)) {
                Some(text) => Ok(text),
                None => fail!(SYNTAX, "syntax error in the string E{}", string.text),
            }
        }
        _ => fail!(SYNTAX, "syntax error: each of these options of COPY takes one value"),
    }
}
