//! Random DDL for one table, `t`. SQLite refuses some of it.

use super::dice::Dice;

const COLLATIONS: &str = "||||COLLATE NOCASE|COLLATE RTRIM|COLLATE BINARY";

pub struct Schema {
    /// Columns are named `c0`, `c1` and so on.
    columns: usize,
    is_strict: bool,
    /// Whether it has generated columns, and partial and expression indexes.
    computes: bool,
}

impl Schema {
    pub fn new(dice: &mut Dice<'_>) -> (Self, String) {
        let mut schema = Self { columns: 0, is_strict: dice.one_in(5), computes: dice.one_in(2) };
        let count = if dice.one_in(30) { 60 + dice.below(80) } else { 1 + dice.below(7) };
        let mut parts = Vec::from_iter((0..count).map(|_| schema.new_column(dice)));
        let key = Vec::from_iter((0..dice.pick(&[1, 1, 2, 3])).map(|_| schema.term(dice, false)));
        let kind = dice.word("PRIMARY KEY|PRIMARY KEY|PRIMARY KEY|PRIMARY KEY|PRIMARY KEY|UNIQUE|");
        parts.extend((!kind.is_empty()).then(|| format!("{kind} ({})", key.join(", "))));
        let without = (kind == "PRIMARY KEY" && !dice.one_in(3)).then_some("WITHOUT ROWID");
        let options =
            Vec::from_iter(without.into_iter().chain(schema.is_strict.then_some("STRICT")));
        (schema, format!("CREATE TABLE t ({}) {}", parts.join(", "), options.join(", ")))
    }

    pub fn change(&mut self, dice: &mut Dice<'_>) -> String {
        match dice.below(8) {
            0 | 1 => format!("ALTER TABLE t ADD {}", self.new_column(dice)),
            2 => format!("ALTER TABLE t DROP {}", self.column(dice)),
            3 => format!("DROP INDEX i{}", dice.below(6)),
            _ => {
                let terms = Vec::from_iter((0..=dice.below(3)).map(|_| self.term(dice, true)));
                let index = format!("CREATE INDEX i{} ON t ({})", dice.below(6), terms.join(", "));
                let is_partial = self.computes && dice.one_in(3);
                if is_partial { format!("{index} WHERE {}", self.expression(dice)) } else { index }
            }
        }
    }

    fn column(&self, dice: &mut Dice<'_>) -> String {
        format!("c{}", dice.below(self.columns))
    }

    fn new_column(&mut self, dice: &mut Dice<'_>) -> String {
        let declared = match dice.word("INTEGER|INTEGER|INT|REAL|TEXT|TEXT|TEXT|BLOB||DATE") {
            "" | "DATE" if self.is_strict => "ANY",
            declared => declared,
        };
        let defaults = match declared {
            "TEXT" => "'x'|''|'1.10'|word",
            "BLOB" => "x''|x'00ff'",
            "INT" | "INTEGER" | "REAL" => "0|1|-7|'12'|3000000000|(1 + 2)",
            _ => "NULL|2.5|'text'|TRUE|-1|x'01'",
        };
        let rest = match dice.below(6) {
            0 if self.computes && self.columns > 0 => {
                format!("AS ({}) {}", self.expression(dice), dice.word("STORED|VIRTUAL"))
            }
            1 | 2 => format!("{} DEFAULT {}", dice.word("|NOT NULL"), dice.word(defaults)),
            3 if self.columns < 10 => "NOT NULL".into(),
            _ => String::new(),
        };
        self.columns += 1;
        format!("c{} {declared} {} {rest}", self.columns - 1, dice.word(COLLATIONS))
    }

    fn term(&self, dice: &mut Dice<'_>, may_compute: bool) -> String {
        let computes = may_compute && self.computes && dice.one_in(3);
        let term =
            if computes { format!("({})", self.expression(dice)) } else { self.column(dice) };
        format!("{term} {} {}", dice.word(COLLATIONS), dice.word("||DESC"))
    }

    /// None of these turns a real into text, which versions of SQLite do differently.
    fn expression(&self, dice: &mut Dice<'_>) -> String {
        let form = dice.word(
            "A|A + 1|A > B|A = B|A > 100|A < 'b'|A = '12'|A IS NOT NULL|abs(A)|coalesce(A, B)|max(A, B)|\
             typeof(A)|CAST(A AS REAL)|A % 3|iif(typeof(A) = 'text', upper(A), B)|7|\
             iif(A = 'now', date(A), 1)",
        );
        let (a, b) = (self.column(dice), self.column(dice));
        let words = form.split_inclusive([' ', '(', ')', ',']);
        String::from_iter(words.map(|word| match word.trim_end_matches([' ', ')', ',']) {
            "A" => word.replace('A', &a),
            "B" => word.replace('B', &b),
            _ => word.into(),
        }))
    }
}
