//! What decides which rows an `UPDATE` or `DELETE` changes.

use meshrow_schema::Table;
use meshrow_schema::lexer::{Kind, Token, outermost, tokenize, tokens};

use super::access::Columns;

/// A longer statement is not worth reading again.
const MAX_SQL_BYTES: usize = 16 << 10;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Selection {
    /// Only a write of these can make it change a row that it has left alone.
    pub columns: Columns,
    /// It names a whole key.
    pub is_one_row: bool,
    /// It has no condition.
    pub is_every_row: bool,
}

impl Selection {
    const ANY: Self = Self { columns: Columns::ALL, is_one_row: false, is_every_row: false };

    /// Its condition counts only if it `is_plain`: row-wise, and sure to change each row that it selects.
    pub fn of(table: &Table, sql: &str, is_plain: bool) -> Self {
        if sql.len() > MAX_SQL_BYTES {
            return Self::ANY;
        }
        let tokens = tokenize(sql);
        let start = outermost(&tokens).find(|(_, it)| it.is("WHERE")).map(|(at, _)| at + 1);
        let is_every_row =
            start.is_none() && tokens.first().is_some_and(|it| it.is_any(&["UPDATE", "DELETE"]));
        if !is_plain {
            return Self { is_every_row, ..Self::ANY };
        }
        let condition = &tokens[start.unwrap_or(tokens.len())..];
        let names = condition.iter().map(Token::unquoted).filter(|it| table.column(it).is_some());
        let columns = names.fold(Columns::INSERTS, |all, it| all | Columns::named(table, &it));
        Self { columns, is_one_row: names_key(table, condition), is_every_row }
    }
}

/// Whether the condition is only `column = value AND …`, with each of the key's columns.
fn names_key(table: &Table, condition: &[Token]) -> bool {
    let is_value = |it: &Token| !it.is_name() && it.kind != Kind::Symbol;
    let column = |term: &[Token]| match term {
        [name, sign, value] if name.is_name() && sign.is("=") && is_value(value) => {
            table.column(&name.unquoted()).map(|it| it.id)
        }
        _ => None,
    };
    let terms = condition.split(|it| it.is_any(&["AND", ";"])).filter(|it| !it.is_empty());
    let named: Vec<_> = terms.map(column).collect::<Option<_>>().unwrap_or_default();
    // A column that compares otherwise than the key does can equal one value in two rows.
    table.key.iter().all(|part| named.contains(&part.column))
        && !tokens(&table.sql).any(|it| it.is("COLLATE"))
}
