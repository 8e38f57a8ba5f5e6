//! Arithmetic, with PostgreSQL's ranges, rounding and numbers of decimal places.

use std::cmp::Ordering;

use bigdecimal::num_bigint::BigInt;
use bigdecimal::{BigDecimal, RoundingMode, Signed, ToPrimitive, Zero};
use meshrow_model::Value;

use crate::{Error, Result, Type};

/// On each side of the point. Longer numbers would make one function call slow.
const MAX_DIGITS: i64 = 1000;

fn too_long() -> Error {
    Error::unsupported(format_args!("a numeric of more than {MAX_DIGITS} digits"))
}

pub(crate) fn parse(text: &str) -> Result<BigDecimal> {
    let digits = text.trim_ascii();
    if digits.len() > 3 * MAX_DIGITS as usize {
        return Err(too_long());
    }
    match digits.parse::<f64>() {
        Ok(_) if digits.contains(|it: char| it.is_ascii_digit()) => {}
        Ok(_) => return Err(Error::unsupported(format_args!("the numeric {digits}"))),
        Err(_) => return Err(Error::invalid("numeric", text)),
    }
    let number: BigDecimal = digits.parse().map_err(|_| too_long())?;
    if number.fractional_digit_count().abs() > MAX_DIGITS {
        return Err(too_long());
    }
    Ok(number.with_scale(number.fractional_digit_count().max(0)))
}

pub(crate) fn print(number: &BigDecimal) -> Result<Value> {
    let scale = number.fractional_digit_count();
    if scale > MAX_DIGITS || number.digits() as i64 - scale > MAX_DIGITS {
        return Err(too_long());
    }
    Ok(number.with_scale(scale.max(0)).to_plain_string().into())
}

/// Halves go away from zero.
pub(crate) fn round(number: &BigDecimal, scale: i64) -> BigDecimal {
    number.with_scale_round(scale.clamp(-MAX_DIGITS - 1, MAX_DIGITS + 1), RoundingMode::HalfUp)
}

pub(crate) fn compare(left: &str, right: &str) -> Ordering {
    parse(left).ok().cmp(&parse(right).ok())
}

/// Checks that a result fits its type.
pub(crate) fn integer(number: Option<i64>, kind: Type) -> Result<Value> {
    let fits = |number: &i64| match kind {
        Type::Int2 => i16::try_from(*number).is_ok(),
        Type::Int4 => i32::try_from(*number).is_ok(),
        _ => true,
    };
    number.filter(fits).map(Value::Integer).ok_or_else(|| Error::out_of_range(kind.name()))
}

/// Rounds a result to its type. It may be infinite only if it came from an infinity.
pub(crate) fn float(number: f64, kind: Type, from_finite: bool) -> Result<Value> {
    let rounded = if kind == Type::Float4 { f64::from(number as f32) } else { number };
    if rounded.is_nan() {
        return Err(Error::unsupported("NaN, which SQLite would store as NULL,"));
    }
    if from_finite && rounded.is_infinite() || rounded == 0.0 && number != 0.0 {
        return Err(Error::out_of_range(kind.name()));
    }
    Ok(rounded.into())
}

pub(crate) fn on_integers(operator: &str, left: i64, right: i64, kind: Type) -> Result<Value> {
    let result = match operator {
        "+" => left.checked_add(right),
        "-" => left.checked_sub(right),
        "*" => left.checked_mul(right),
        // As in PostgreSQL, bits fall off the end, and the count wraps round at the type's width.
        "<<" if kind == Type::Int8 => Some(left.wrapping_shl(right as u32)),
        ">>" if kind == Type::Int8 => Some(left.wrapping_shr(right as u32)),
        "<<" if kind == Type::Int2 => {
            Some(((left as i32).wrapping_shl(right as u32) as i16).into())
        }
        "<<" => Some((left as i32).wrapping_shl(right as u32).into()),
        ">>" => Some((left as i32).wrapping_shr(right as u32).into()),
        _ if right == 0 => return Err(Error::division_by_zero()),
        "/" => left.checked_div(right),
        _ => Some(left.wrapping_rem(right)),
    };
    integer(result, kind)
}

pub(crate) fn on_floats(operator: &str, left: f64, right: f64, kind: Type) -> Result<Value> {
    let result = match operator {
        "+" => left + right,
        "-" => left - right,
        "*" => left * right,
        "^" => left.powf(right),
        _ if right == 0.0 => return Err(Error::division_by_zero()),
        _ => left / right,
    };
    let are_finite = left.is_finite() && right.is_finite();
    let scales = !matches!(operator, "+" | "-") && left != 0.0 && right != 0.0;
    if result == 0.0 && scales && are_finite {
        return Err(Error::out_of_range(kind.name()));
    }
    float(result, kind, are_finite)
}

pub(crate) fn on_numerics(operator: &str, left: &BigDecimal, right: &BigDecimal) -> Result<Value> {
    let scales = (left.fractional_digit_count(), right.fractional_digit_count());
    let longer = scales.0.max(scales.1);
    print(&match operator {
        "+" => (left + right).with_scale(longer),
        "-" => (left - right).with_scale(longer),
        "*" => (left * right).with_scale(scales.0 + scales.1),
        _ if right.is_zero() => return Err(Error::division_by_zero()),
        "/" => divide(left, right, longer),
        _ => (left % right).with_scale(longer),
    })
}

/// PostgreSQL gives at least 16 digits, judging by the first groups of four on each side.
fn divide(left: &BigDecimal, right: &BigDecimal, least_scale: i64) -> BigDecimal {
    let first = |number| {
        let (weight, groups) = groups_of_four(number);
        (weight, groups.first().copied().unwrap_or(0))
    };
    let (above, below) = (first(left), first(right));
    let weight = above.0 - below.0 - i64::from(above.1 <= below.1);
    let scale = (16 - 4 * weight).max(least_scale).clamp(0, MAX_DIGITS);
    let (divisor, shift) = right.as_bigint_and_exponent();
    let (dividend, _) = left.with_scale(scale + 1 + shift).into_bigint_and_exponent();
    round(&BigDecimal::new(dividend / divisor, scale + 1), scale)
}

/// The digits in base 10,000 without zeros at either end, and the power of the first.
fn groups_of_four(number: &BigDecimal) -> (i64, Vec<u16>) {
    if number.is_zero() {
        return (0, Vec::new());
    }
    let below_point = (number.fractional_digit_count() + 3) / 4;
    let digits = number.abs().with_scale(4 * below_point).into_bigint_and_exponent().0.to_string();
    let value =
        |group: &[u8]| group.iter().fold(0, |sum, digit| sum * 10 + u16::from(digit - b'0'));
    let mut groups: Vec<_> = digits.as_bytes().rchunks(4).rev().map(value).collect();
    let weight = groups.len() as i64 - 1 - below_point;
    while groups.pop_if(|last| *last == 0).is_some() {}
    (weight, groups)
}

pub(crate) fn to_integer(number: &BigDecimal, kind: Type) -> Result<Value> {
    integer(round(number, 0).to_i64(), kind)
}

const NEGATIVE: u16 = 0x4000;

/// Four words of header, and then the digits in groups of four.
pub fn numeric_to_binary(text: &str) -> Option<Vec<u8>> {
    let number = parse(text).ok()?;
    let (weight, groups) = groups_of_four(&number);
    let sign = if number.is_negative() { NEGATIVE } else { 0 };
    let header = [groups.len() as u16, weight as u16, sign, number.fractional_digit_count() as u16];
    Some(header.iter().chain(&groups).flat_map(|word| word.to_be_bytes()).collect())
}

pub fn numeric_from_binary(bytes: &[u8]) -> Result<Value> {
    let words: Vec<_> = bytes.as_chunks().0.iter().map(|word| u16::from_be_bytes(*word)).collect();
    let &[_, weight, sign @ (0 | NEGATIVE), scale, ref groups @ ..] = &words[..] else {
        return Err(Error::unsupported("a numeric that is malformed, infinite or NaN"));
    };
    let (weight, scale, count) = (i64::from(weight as i16), i64::from(scale), groups.len() as i64);
    if weight.abs().max(scale).max(count) > MAX_DIGITS {
        return Err(too_long());
    }
    let digits = groups.iter().fold(BigInt::zero(), |sum, &group| sum * 10_000 + group);
    let number = BigDecimal::new(digits, 4 * (count - 1 - weight)).with_scale(scale);
    print(&if sign == 0 { number } else { -number })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_numeric_survives_its_binary_form() {
        for text in ["0", "0.00", "-12.5", "70000", "0.00001230", "123456789012345678901.5"] {
            assert_eq!(numeric_from_binary(&numeric_to_binary(text).unwrap()), Ok(text.into()));
        }
        assert_eq!(numeric_to_binary("-12.5").unwrap(), [0, 2, 0, 0, 64, 0, 0, 1, 0, 12, 19, 136]);
    }

    #[test]
    fn huge_numerics_are_refused_before_they_are_expanded() {
        for text in ["1e999999999", "1e-999999999", "1e99999999999999999999", &"9".repeat(9999)] {
            assert_eq!(parse(text).unwrap_err().state, "0A000");
        }
    }
}
