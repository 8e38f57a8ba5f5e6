//! Random choices, and values near the edges of SQLite's rules.

use meshrow_pages::ValueRef;

/// Each choice takes in a byte of the script while that lasts, so that a fuzzer can steer it.
pub struct Dice<'a> {
    rng: fastrand::Rng,
    script: &'a [u8],
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Value {
    Null,
    Integer(i64),
    /// Its bits.
    Real(u64),
    Text(Vec<u8>),
    Blob(Vec<u8>),
}

impl Value {
    pub fn of(value: ValueRef<'_>) -> Self {
        match value {
            ValueRef::Null => Self::Null,
            ValueRef::Integer(number) => Self::Integer(number),
            ValueRef::Real(number) => Self::Real(number.to_bits()),
            ValueRef::Text(bytes) => Self::Text(bytes.into()),
            ValueRef::Blob(bytes) => Self::Blob(bytes.into()),
        }
    }

    pub fn borrowed(&self) -> ValueRef<'_> {
        match self {
            Self::Null => ValueRef::Null,
            Self::Integer(number) => ValueRef::Integer(*number),
            Self::Real(bits) => ValueRef::Real(f64::from_bits(*bits)),
            Self::Text(bytes) => ValueRef::Text(bytes),
            Self::Blob(bytes) => ValueRef::Blob(bytes),
        }
    }
}

impl std::fmt::Debug for Value {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Text(bytes) => write!(out, "'{}'", bytes.escape_ascii()),
            Self::Blob(bytes) => write!(out, "x'{}'", bytes.escape_ascii()),
            _ => self.borrowed().fmt(out),
        }
    }
}

impl<'a> Dice<'a> {
    pub fn new(seed: u64, script: &'a [u8]) -> Self {
        Self { rng: fastrand::Rng::with_seed(seed), script }
    }

    pub fn below(&mut self, end: usize) -> usize {
        let turn = self.script.split_off_first().map_or(0, |byte| usize::from(*byte));
        (self.rng.u32(..) as usize + turn) % end
    }

    pub fn one_in(&mut self, count: usize) -> bool {
        self.below(count) == 0
    }

    pub fn pick<T: Clone>(&mut self, items: &[T]) -> T {
        items[self.below(items.len())].clone()
    }

    /// One of some texts that have `|` between them.
    pub fn word<'w>(&mut self, words: &'w str) -> &'w str {
        self.pick(&Vec::from_iter(words.split('|')))
    }

    /// Mostly one that suits the declared type. Text is up to about `len` long.
    pub fn value(&mut self, declared: &str, len: usize) -> Value {
        let any = self.word("INT|REAL|TEXT|TEXT|BLOB|NULL");
        match if self.one_in(40) || ["", "ANY"].contains(&declared) { any } else { declared } {
            "INT" | "INTEGER" => Value::Integer(self.integer()),
            "REAL" if self.one_in(8) => Value::Integer(self.below(300) as i64),
            "REAL" => Value::Real(self.real().to_bits()),
            "TEXT" => Value::Text(self.bytes(len)),
            "BLOB" => Value::Blob(self.bytes(len)),
            "DATE" => Value::Text(format!("{}-01-{:02}", self.below(3000), self.below(30)).into()),
            _ => Value::Null,
        }
    }

    fn integer(&mut self) -> i64 {
        match self.below(4) {
            0 => (self.pick(&[1i64, -1]) << self.below(64)).wrapping_add(self.below(3) as i64 - 1),
            1 => self.below(8) as i64 - 2,
            _ => self.below(3000) as i64,
        }
    }

    fn real(&mut self) -> f64 {
        match self.below(20) {
            0 => self.pick(&[0.0, -0.0, f64::NAN, f64::INFINITY, f64::NEG_INFINITY, 5e-324, 1e300]),
            1..8 => self.integer() as f64,
            _ => self.integer() as f64 / 8.0,
        }
    }

    /// Long ones often differ only near their ends.
    fn bytes(&mut self, len: usize) -> Vec<u8> {
        if self.one_in(8) {
            let odd =
                "|a|A|a |a  |a\0x|A\0y|a\0|é|É|_|12| 12 |1e3|1e-3|-.5|+7|5.|0x10|1\0x|1 2|now|[1]";
            return self.word(odd).into();
        }
        let shared = if self.one_in(3) { self.below(len) } else { 0 };
        let mut bytes = vec![self.pick(b"aaaA"); shared];
        bytes.extend((0..=self.below(12)).map(|_| self.pick(b"abcdABCZ_019 \0\xff")));
        bytes
    }
}
