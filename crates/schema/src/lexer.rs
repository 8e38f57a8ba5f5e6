//! Splits SQL into tokens as SQLite does. It never fails: SQLite judges what is malformed.

/// What sort of text a [`Token`] is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// A keyword or a bare name.
    Word,
    /// A name in double quotes, backticks or brackets.
    Quoted,
    String,
    Blob,
    Number,
    /// `?`, `?1`, `$1`, `:name` or `@name`.
    Parameter,
    Symbol,
}

/// A piece of SQL, never white space or a comment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Token<'a> {
    pub kind: Kind,
    pub text: &'a str,
    /// Where it starts in the source, in bytes.
    pub offset: usize,
}

impl Token<'_> {
    /// Whether this is the given keyword, in any case, or the given symbol.
    pub fn is(&self, text: &str) -> bool {
        self.text.eq_ignore_ascii_case(text)
    }

    /// Whether this [`is`](Self::is) one of `texts`.
    pub fn is_any(&self, texts: &[&str]) -> bool {
        texts.iter().any(|text| self.is(text))
    }

    /// Whether this can be a name.
    pub fn is_name(&self) -> bool {
        matches!(self.kind, Kind::Word | Kind::Quoted)
    }

    /// Where it ends in the source, in bytes.
    pub fn end(&self) -> usize {
        self.offset + self.text.len()
    }

    /// The name as PostgreSQL takes it: in lower case, unless it is in quotes.
    pub(crate) fn folded(&self) -> String {
        if self.kind == Kind::Word { self.text.to_ascii_lowercase() } else { self.unquoted() }
    }

    /// The name or string without its quotes.
    pub fn unquoted(&self) -> String {
        if !matches!(self.kind, Kind::Quoted | Kind::String) {
            return self.text.to_owned();
        }
        let (open, rest) = self.text.split_at(1);
        match open {
            "[" => rest.strip_suffix(']').unwrap_or(rest).to_owned(),
            _ => rest.strip_suffix(open).unwrap_or(rest).replace(&open.repeat(2), open),
        }
    }
}

/// `text` as a SQL string literal.
pub fn quote_text(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

/// `name` in double quotes, safe to put in SQL.
pub fn quote(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

/// Joins conditions with `AND`, in a tree shallow enough for SQLite however many they are.
pub fn all_of(terms: &[String]) -> String {
    const IN_A_ROW: usize = 100;
    match terms.len() {
        ..=IN_A_ROW => terms.join(" AND "),
        _ => {
            let groups = terms.chunks(IN_A_ROW).map(|group| format!("({})", all_of(group)));
            all_of(&groups.collect::<Vec<_>>())
        }
    }
}

/// The tokens of `sql`.
pub fn tokenize(sql: &str) -> Vec<Token<'_>> {
    tokens(sql).collect()
}

/// The kind and length of the token that starts `rest`. White space and comments have no kind.
pub fn first_token(rest: &str) -> (Option<Kind>, usize) {
    scan(rest.as_bytes())
}

/// The tokens of `sql`, for a caller that need not hold them all.
pub fn tokens(sql: &str) -> impl Iterator<Item = Token<'_>> {
    let mut end = 0;
    std::iter::from_fn(move || {
        while end < sql.len() {
            let (offset, (kind, length)) = (end, scan(&sql.as_bytes()[end..]));
            end += length;
            if let Some(kind) = kind {
                return Some(Token { kind, text: &sql[offset..end], offset });
            }
        }
        None
    })
}

/// `sql` with a line feed for each lone carriage return that is not in quotes. Editors and
/// PostgreSQL end a `--` comment there, and SQLite would take the lines after it for more comment.
pub fn with_line_feeds(sql: &str) -> String {
    let fed = sql.split("\r\n").map(|it| it.replace('\r', "\n")).collect::<Vec<_>>().join("\r\n");
    let (mut text, mut copied) = (String::with_capacity(sql.len()), 0);
    for token in tokens(&fed) {
        text.extend([&fed[copied..token.offset], &sql[token.offset..token.end()]]);
        copied = token.end();
    }
    text + &fed[copied..]
}

/// The bytes of a statement that are not in a string or a number.
pub fn without_literals(sql: &str) -> impl Iterator<Item = u8> {
    let (mut quoted, mut in_name) = (false, false);
    sql.bytes().filter(move |&byte| {
        quoted ^= byte == b'\'';
        let in_number = byte.is_ascii_digit() && !in_name;
        in_name = !in_number && (byte.is_ascii_alphanumeric() || byte == b'_');
        !quoted && !in_number
    })
}

/// The statements among `tokens`, without their semicolons. Empty ones are left out.
pub fn statements<'t, 'a>(tokens: &'t [Token<'a>]) -> impl Iterator<Item = &'t [Token<'a>]> {
    tokens.split(|token| token.is(";")).filter(|statement| !statement.is_empty())
}

/// Whether `tokens` begin with these keywords or symbols.
pub fn starts_with(tokens: &[Token], words: &[&str]) -> bool {
    tokens.len() >= words.len() && tokens.iter().zip(words).all(|(token, word)| token.is(word))
}

/// The names of the functions that `tokens` may call, in lower case. Some operators and keywords are
/// functions to SQLite.
pub fn calls<'t>(tokens: &'t [Token]) -> impl Iterator<Item = String> + 't {
    const BARE: &[&str] = &[
        "->",
        "->>",
        "CURRENT_DATE",
        "CURRENT_TIME",
        "CURRENT_TIMESTAMP",
        "GLOB",
        "LIKE",
        "MATCH",
        "REGEXP",
    ];
    let is_call = |&(at, token): &(usize, &Token)| {
        token.is_any(BARE) || token.is_name() && starts_with(&tokens[at + 1..], &["("])
    };
    tokens.iter().enumerate().filter(is_call).map(|(_, it)| it.unquoted().to_ascii_lowercase())
}

/// The index of the `)` that closes the `(` at `open`.
pub fn closing(tokens: &[Token], open: usize) -> Option<usize> {
    let mut depth = 0i32;
    (open..tokens.len()).find(|&at| {
        depth += i32::from(tokens[at].is("(")) - i32::from(tokens[at].is(")"));
        depth == 0
    })
}

/// The tokens that are outside all parentheses, with their indexes. Parentheses count as inside.
pub fn outermost<'t, 'a>(tokens: &'t [Token<'a>]) -> impl Iterator<Item = (usize, &'t Token<'a>)> {
    let mut depth = 0i32;
    tokens.iter().enumerate().filter(move |(_, token)| {
        depth += i32::from(token.is("("));
        let outside = depth == 0;
        depth -= i32::from(token.is(")"));
        outside
    })
}

/// The items of a list that is separated by commas.
pub fn items<'t, 'a>(tokens: &'t [Token<'a>]) -> Vec<&'t [Token<'a>]> {
    let commas = outermost(tokens).filter(|(_, token)| token.is(",")).map(|(at, _)| at);
    let mut start = 0;
    commas
        .chain([tokens.len()])
        .map(|end| &tokens[std::mem::replace(&mut start, end + 1)..end])
        .collect()
}

/// `tokens` as SQL on one line: each run of white space and comments becomes one space.
pub fn render(tokens: &[Token]) -> String {
    render_with(tokens, |_| None)
}

/// Like [`render`], with the text that `replace` gives in place of some tokens.
pub fn render_with(tokens: &[Token], replace: impl Fn(&Token) -> Option<String>) -> String {
    let mut sql = String::new();
    for (at, token) in tokens.iter().enumerate() {
        if at > 0 && tokens[at - 1].end() != token.offset {
            sql.push(' ');
        }
        sql.push_str(replace(token).as_deref().unwrap_or(token.text));
    }
    sql
}

pub(crate) fn has_prefix(name: &str, prefix: &str) -> bool {
    name.get(..prefix.len()).is_some_and(|start| start.eq_ignore_ascii_case(prefix))
}

/// The kind and length of what starts `rest`. White space and comments have no kind.
fn scan(rest: &[u8]) -> (Option<Kind>, usize) {
    let through = |from: usize, end: &[u8]| {
        let found = rest[from..].windows(end.len()).position(|window| window == end);
        found.map_or(rest.len(), |at| from + at + end.len())
    };
    let word = |from: usize| from + rest[from..].iter().take_while(|&&b| is_word_byte(b)).count();
    match rest {
        [b' ' | b'\t' | b'\n' | b'\r' | 0x0b | 0x0c, ..] => (None, 1),
        [0xef, 0xbb, 0xbf, ..] => (None, 3),
        [b'-', b'-', ..] => (None, through(2, b"\n")),
        [b'/', b'*', ..] => (None, through(2, b"*/")),
        [b'\'', ..] => (Some(Kind::String), quoted_length(rest)),
        [b'"' | b'`', ..] => (Some(Kind::Quoted), quoted_length(rest)),
        [b'[', ..] => (Some(Kind::Quoted), through(1, b"]")),
        [b'x' | b'X', b'\'', ..] => (Some(Kind::Blob), through(2, b"'")),
        [b'0'..=b'9', ..] | [b'.', b'0'..=b'9', ..] => (Some(Kind::Number), number_length(rest)),
        [b':', b':', ..] => (Some(Kind::Symbol), 2),
        [b'?', ..] => {
            (Some(Kind::Parameter), 1 + rest[1..].iter().take_while(|b| b.is_ascii_digit()).count())
        }
        [b'$' | b':' | b'@', ..] => (Some(Kind::Parameter), word(1)),
        [first, ..] if is_word_byte(*first) => (Some(Kind::Word), word(0)),
        [b'-', b'>', b'>', ..] => (Some(Kind::Symbol), 3),
        [b'-' | b'<' | b'>', b'>', ..]
        | [b'<' | b'>' | b'=' | b'!', b'=', ..]
        | [b'<', b'<', ..]
        | [b'|', b'|', ..] => (Some(Kind::Symbol), 2),
        _ => (Some(Kind::Symbol), 1),
    }
}

fn is_word_byte(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || matches!(byte, b'_' | b'$' | 0x80..)
}

fn quoted_length(rest: &[u8]) -> usize {
    let mut at = 1;
    while at < rest.len() {
        match (rest[at] == rest[0], rest.get(at + 1) == Some(&rest[0])) {
            (true, true) => at += 2,
            (true, false) => return at + 1,
            (false, _) => at += 1,
        }
    }
    rest.len()
}

fn number_length(rest: &[u8]) -> usize {
    let hexadecimal = matches!(rest, [b'0', b'x' | b'X', ..]);
    let continues = |at: usize| match rest[at] {
        b'+' | b'-' => !hexadecimal && matches!(rest[at - 1], b'e' | b'E'),
        byte => byte == b'.' || is_word_byte(byte),
    };
    (1..rest.len()).find(|&at| !continues(at)).unwrap_or(rest.len())
}
