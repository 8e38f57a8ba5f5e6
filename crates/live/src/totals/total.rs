//! One aggregate function's value, kept exactly as arguments come and go.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use meshrow_core::rows::Value;

use crate::aggregate::Function;

/// Sums of reals up to this size cannot overflow.
const LARGEST_REAL: f64 = 1e280;

pub struct Total {
    function: Function,
    /// The arguments that are not `NULL`, and the reals among them.
    count: i64,
    reals: i64,
    integer_sum: i128,
    real_sum: ExactSum,
    /// The sum of the arguments without their signs.
    magnitude: ExactSum,
    /// Every argument so far has been a multiple of this power of two.
    grain: f64,
    /// The least or the greatest arguments, with how often each occurs.
    candidates: BTreeMap<Ordered, i64>,
    /// Arguments beyond the candidates have been left out.
    is_cut: bool,
}

impl Total {
    pub fn new(function: Function) -> Self {
        let (count, reals, integer_sum, real_sum, magnitude, candidates, is_cut) =
            Default::default();
        let grain = f64::INFINITY;
        Self { function, count, reals, integer_sum, real_sum, magnitude, grain, candidates, is_cut }
    }

    /// Adds an argument, or with a `sign` of -1 takes it away. It keeps at most `most` candidates.
    pub fn count(&mut self, argument: Value, sign: i64, most: usize) -> Result<(), &'static str> {
        match (self.function, argument) {
            (_, Value::Null) => return Ok(()),
            (Function::Count, _) => {}
            (Function::Min | Function::Max, value) => self.rank(value, sign, most),
            (_, Value::Integer(number)) => {
                self.integer_sum += i128::from(number) * i128::from(sign);
                self.magnitude.add((number as f64).abs() * sign as f64);
                self.grain = self.grain.min(1.0);
            }
            (_, Value::Real(number)) if number.abs() < LARGEST_REAL => {
                self.real_sum.add(number * sign as f64);
                self.magnitude.add(number.abs() * sign as f64);
                self.grain = self.grain.min(lowest_digit(number.abs()));
                self.reals += sign;
            }
            _ => return Err("it sums text, a blob or an enormous real"),
        }
        self.count += sign;
        Ok(())
    }

    fn rank(&mut self, value: Value, sign: i64, most: usize) {
        let value = Ordered { value, descending: self.function == Function::Max };
        if self.is_cut && self.candidates.last_key_value().is_none_or(|(last, _)| value > *last) {
            return;
        }
        let count = self.candidates.remove(&value).unwrap_or(0) + sign;
        if count > 0 {
            self.candidates.insert(value, count);
        }
        while self.candidates.len() > most {
            self.candidates.pop_last();
            self.is_cut = true;
        }
    }

    /// Whether arguments beyond its candidates have been left out.
    pub fn is_cut(&self) -> bool {
        self.is_cut
    }

    /// Whether it must be made again from all its arguments.
    pub fn has_run_out(&self) -> bool {
        self.is_cut && self.candidates.is_empty()
    }

    /// The sum as a real, if SQLite gets the same in whatever order it meets the arguments. It keeps
    /// what each addition loses in a second real, and only the rounding of that one can differ.
    fn real(&self) -> Result<f64, &'static str> {
        let sum = self.real_sum.rounded_with(self.integer_sum);
        // SQLite adds a large integer in two parts.
        let rounding = (2 * self.count + 2) as f64 * f64::EPSILON;
        let lost = rounding * self.magnitude.0.iter().sum::<f64>();
        let rounds_alike = |error: f64| {
            let mut moved = self.real_sum.clone();
            moved.add(error);
            moved.rounded_with(self.integer_sum) == sum
        };
        let is_sure = self.count == self.reals && self.count <= 2
            || lost * f64::EPSILON <= self.grain
            || rounds_alike(rounding * lost) && rounds_alike(-rounding * lost);
        if is_sure { Ok(sum) } else { Err("a sum of reals may depend on the order of its rows") }
    }

    pub fn value(&self) -> Result<Value, &'static str> {
        Ok(match self.function {
            Function::Count => Value::Integer(self.count),
            Function::Total => Value::Real(self.real()?),
            _ if self.count == 0 => Value::Null,
            Function::Sum if self.reals > 0 => Value::Real(self.real()?),
            Function::Sum => {
                Value::Integer(self.integer_sum.try_into().map_err(|_| "a sum overflows")?)
            }
            Function::Avg => Value::Real(self.real()? / self.count as f64),
            Function::Min | Function::Max => {
                let mut best = self.candidates.keys();
                let (first, second) = (best.next(), best.next());
                if first.zip(second).is_some_and(|(first, second)| first.may_equal(second)) {
                    return Err("an integer and a real tie for its least or greatest value");
                }
                first.map_or(Value::Null, |first| first.value.clone())
            }
        })
    }
}

/// The value of the last binary digit of a real that is not negative. Zero sets no bound.
fn lowest_digit(number: f64) -> f64 {
    let bits = number.to_bits();
    match bits.trailing_zeros() {
        64 => f64::INFINITY,
        52.. => number,
        _ => number - f64::from_bits(bits & (bits - 1)),
    }
}

/// A value in SQL's order under `BINARY`, or in the reverse.
#[derive(PartialEq, Eq)]
struct Ordered {
    value: Value,
    descending: bool,
}

impl Ordered {
    fn number(&self) -> Option<f64> {
        match self.value {
            Value::Integer(number) => Some(number as f64),
            Value::Real(number) => Some(number),
            _ => None,
        }
    }

    fn may_equal(&self, other: &Self) -> bool {
        let has_real = [self, other].iter().any(|it| matches!(it.value, Value::Real(_)));
        has_real && self.number() == other.number()
    }
}

impl Ord for Ordered {
    fn cmp(&self, other: &Self) -> Ordering {
        let by_number =
            self.number().zip(other.number()).map_or(Ordering::Equal, |(a, b)| a.total_cmp(&b));
        let order = match (&self.value, &other.value) {
            (Value::Integer(a), Value::Integer(b)) => a.cmp(b),
            (a, b) => by_number.then_with(|| a.cmp(b)),
        };
        if self.descending { order.reverse() } else { order }
    }
}

impl PartialOrd for Ordered {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// A sum with no rounding error, so that taking a term away leaves no trace of it. It is held as reals
/// of rising size whose digits do not overlap (Shewchuk's expansions).
#[derive(Clone, Default)]
struct ExactSum(Vec<f64>);

/// The rounded sum, and what the rounding lost.
fn two_sum(a: f64, b: f64) -> (f64, f64) {
    let (sum, (large, small)) = (a + b, if a.abs() < b.abs() { (b, a) } else { (a, b) });
    (sum, small - (sum - large))
}

impl ExactSum {
    fn add(&mut self, mut carry: f64) {
        self.0.retain_mut(|piece| {
            (carry, *piece) = two_sum(carry, *piece);
            *piece != 0.0
        });
        self.0.extend((carry != 0.0).then_some(carry));
    }

    /// The real nearest to the sum with `integer`.
    fn rounded_with(&self, mut integer: i128) -> f64 {
        let mut all = self.clone();
        while integer != 0 {
            all.add(integer as f64);
            integer -= integer as f64 as i128;
        }
        let (mut sum, mut lost) = (0.0, 0.0);
        while lost == 0.0
            && let Some(piece) = all.0.pop()
        {
            (sum, lost) = two_sum(sum, piece);
        }
        // If exactly half a step was lost, the pieces below it decide.
        let leans_away = all.0.last().is_some_and(|below| (*below < 0.0) == (lost < 0.0));
        let next = sum + 2.0 * lost;
        if leans_away && next - sum == 2.0 * lost { next } else { sum }
    }
}
