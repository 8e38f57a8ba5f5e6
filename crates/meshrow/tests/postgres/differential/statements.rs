//! Fills in the templates at random.

use fastrand::Rng;

use super::grammar::{ORDERED, OUTSIDE, OUTSIDE_READS, PLAIN, READS, SHARED, TYPES, Type, WRITES};

pub struct Statement {
    pub sql: String,
    /// Absent for the simple protocol.
    pub parameters: Option<Vec<(u32, String)>>,
    pub is_listed: bool,
    pub writes: bool,
    pub is_ordered: bool,
}

struct Builder<'r> {
    rng: &'r mut Rng,
    session: usize,
    parameters: Option<Vec<(u32, String)>>,
    /// What may come before a column's name.
    tables: Vec<&'static str>,
    returns: bool,
}

pub fn statement(rng: &mut Rng, session: usize, only_fill: bool) -> Statement {
    let (list, is_listed) = match rng.u8(..10) {
        _ if only_fill => (WRITES, true),
        0..2 => (WRITES, true),
        2..5 => (OUTSIDE_READS, false),
        _ => (READS, true),
    };
    let parameters = rng.bool().then(Vec::new);
    let mut builder = Builder { rng, session, parameters, tables: Vec::new(), returns: false };
    let template =
        if only_fill { WRITES.lines().nth(1).unwrap().trim() } else { builder.line(list) };
    builder.tables = match () {
        () if template.contains("%x") => vec!["x.", "p."],
        () if template.contains('#') => vec!["x."],
        () => Vec::new(),
    };
    let sql = builder.expand(template, 3, 'i');
    let special =
        |it| ['|', '[', ']', '\n'].get((it as usize).wrapping_sub(1)).copied().unwrap_or(it);
    let last_clause = &template[template.rfind(')').unwrap_or(0)..];
    Statement {
        sql: sql.chars().map(special).collect(),
        parameters: builder.parameters,
        // Arbitrary text can be a date in a spelling that is not listed.
        is_listed: is_listed && !(template.contains("<S>::date") && sql.ends_with("::date")),
        writes: list == WRITES,
        is_ordered: is_listed && last_clause.contains("ORDER BY"),
    }
}

fn type_of(letter: char) -> &'static Type {
    TYPES.iter().find(|it| it.letter == letter.to_ascii_lowercase()).unwrap()
}

impl Builder<'_> {
    fn line(&mut self, list: &'static str) -> &'static str {
        self.rng.choice(list.lines().collect::<Vec<_>>()).unwrap().trim()
    }

    fn letter(&mut self, letters: &str) -> char {
        self.rng.choice(letters.as_bytes()).map(|&it| char::from(it)).unwrap()
    }

    /// `own` is the letter for `<@>`.
    fn expand(&mut self, template: &str, depth: u8, own: char) -> String {
        let mut chosen = template.to_owned();
        while let Some(close) = chosen.find(']') {
            let open = chosen[..close].rfind('[').unwrap();
            let choice = self.rng.choice(chosen[open + 1..close].split('|').collect::<Vec<_>>());
            chosen = [&chosen[..open], choice.unwrap(), &chosen[close + 1..]].concat();
        }
        let (ordered, plain) = (self.letter(ORDERED), self.letter(PLAIN));
        let (mut sql, mut rest) = (String::new(), chosen.as_str());
        while let Some(first) = rest.chars().next() {
            let is_top = depth == 3;
            self.returns |= is_top && rest.starts_with("RETURNING");
            let (text, length) = match rest.as_bytes() {
                [b'<', b'?', b'>', ..] => (self.untyped(ordered), 3),
                [b'<', b'{', b'>', ..] => {
                    (self.given(["{1,2,80}", "{}", "{3,NULL}"][depth as usize % 3], 0), 3)
                }
                [b'<', b'+', b'>', ..] => {
                    let template = self.line(OUTSIDE);
                    let depth = self.rng.u8(..2);
                    (self.expand(template, depth, own), 3)
                }
                [b'<', mark, b'>', ..] if mark.is_ascii_alphabetic() || b"@*=~!".contains(mark) => {
                    let letter = match mark {
                        b'@' => own,
                        b'*' => ordered.to_ascii_uppercase(),
                        b'=' | b'~' => plain,
                        b'!' => self.letter("iinnffssbbdtzvujky"),
                        _ => char::from(*mark),
                    };
                    (self.expression(letter, depth), 3)
                }
                [b'?', letter @ b'a'..=b'z', ..] if is_top => {
                    (self.untyped(char::from(*letter)), 2)
                }
                [b'#', b'a', ..] if is_top => {
                    let locks = chosen.contains(" FOR ");
                    (format!("{} x", ["a", "o", "v"][self.rng.usize(..3 - usize::from(locks))]), 2)
                }
                [b'#', b'w', ..] if is_top => (format!("{} AS x", self.letter("ao")), 2),
                [b'%', alias @ (b'x' | b'p'), ..] if is_top => {
                    (format!("{} {}", self.letter("aov"), char::from(*alias)), 2)
                }
                [b'$', ..] if is_top => (self.session.to_string(), 1),
                [b'^', ..] if is_top => ((2 * self.rng.usize(..8) + self.session).to_string(), 1),
                _ => (first.to_string(), first.len_utf8()),
            };
            sql += &text;
            rest = &rest[length..];
        }
        sql
    }

    /// A capital letter asks for one that can be an operand as it is.
    fn expression(&mut self, letter: char, depth: u8) -> String {
        let kind = type_of(letter);
        if depth == 0 || self.rng.u8(..3) == 0 {
            return self.leaf(kind);
        }
        let template = match self.rng.u8(..10) {
            0 => self.line(SHARED),
            1 if PLAIN.contains(kind.letter) => "[nullif|greatest|least](<@>, <@>)",
            _ => self.line(kind.forms),
        };
        if self.returns && template.contains("SELECT") {
            return self.leaf(kind);
        }
        let sql = self.expand(template, depth - 1, kind.letter);
        if letter.is_uppercase()
            || self.rng.bool() && kind.letter != 'b'
            || !"inb".contains(kind.letter) && depth < 3
        {
            format!("({sql})")
        } else {
            sql
        }
    }

    fn leaf(&mut self, kind: &Type) -> String {
        let table = self.rng.choice(&self.tables).copied().filter(|_| !"nv".contains(kind.letter));
        let text = self.constant(kind);
        match (table, self.rng.u8(..20)) {
            (Some(table), ..12) => format!("{table}{}", kind.letter),
            (_, 12) => format!("NULL::{}", kind.name),
            (_, 13..15) if self.parameters.is_some() => self.given(text, kind.oid),
            _ if "in".contains(kind.letter) && text.starts_with('-') => format!("({text})"),
            _ if "in".contains(kind.letter)
                || ["true", "false"].contains(&text) && kind.letter == 'b' =>
            {
                text.to_owned()
            }
            (_, 15) => format!("{} '{}'", kind.name, text.replace('\'', "''")),
            _ => format!("{}::{}", self.given(text, 0), kind.name),
        }
    }

    fn constant(&mut self, kind: &Type) -> &'static str {
        self.rng.choice(kind.constants.split(';').collect::<Vec<_>>()).unwrap()
    }

    fn untyped(&mut self, letter: char) -> String {
        let text = self.constant(type_of(letter));
        if self.rng.u8(..8) == 0 { "NULL".to_owned() } else { self.given(text, 0) }
    }

    /// A parameter or a string.
    fn given(&mut self, text: &str, oid: u32) -> String {
        match &mut self.parameters {
            Some(parameters) if oid != 0 || self.rng.bool() => {
                parameters.push((oid, text.to_owned()));
                format!("${}", parameters.len())
            }
            _ => format!("'{}'", text.replace('\'', "''")),
        }
    }
}
