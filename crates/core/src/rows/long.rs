//! A long value that is left in its transaction's bytes, so that it can be read a piece at a time.

use std::borrow::Cow;

use super::codec::HEX_PAIRS;
use crate::mapped::in_memory;

/// UTF-8 has at most this many bytes after a character's first.
const MOST_FOLLOWERS: usize = 3;

#[derive(Clone, Copy, Debug)]
pub struct LongValue<'a> {
    pub is_text: bool,
    pub(super) bytes: &'a [u8],
    /// The hex digits that end the text, two to a byte.
    pub(super) packed: &'a [u8],
}

impl<'a> LongValue<'a> {
    pub(super) fn len(&self) -> usize {
        self.bytes.len() + 2 * self.packed.len()
    }

    /// Its bytes, in pieces of about this size. No piece is empty, and none ends inside a character.
    pub fn pieces(self, size: usize) -> impl Iterator<Item = Cow<'a, [u8]>> {
        let mut rest = self.bytes;
        let plain = std::iter::from_fn(move || {
            let ahead = rest.get(size..).unwrap_or_default().iter().take(MOST_FOLLOWERS);
            let end = size + ahead.take_while(|byte| *byte & 0xc0 == 0x80).count();
            rest.split_off(..end.min(rest.len())).filter(|it| !it.is_empty())
        });
        let unpack = |packed: &[u8]| {
            in_memory(packed).iter().flat_map(|it| HEX_PAIRS[*it as usize]).collect()
        };
        plain.map(in_memory).chain(self.packed.chunks(size.div_ceil(2)).map(unpack))
    }
}

#[cfg(test)]
mod tests {
    use crate::rows::{Effect, EffectReader, Op, Value, encode};

    #[test]
    fn the_pieces_of_a_long_value_read_as_the_whole_does() {
        let hex = format!("né{}", "0123456789abcdef".repeat(40));
        let broken = [&b"\xf0\x9f\x98\x80\x80\x80\x80\x80\xe2\x82a"[..]; 50].concat();
        for text in [hex.into_bytes(), "aé€😀".repeat(60).into_bytes(), broken] {
            let (key, cells) = (vec![Value::Integer(1)], vec![(1, Value::Text(text.clone()))]);
            let effect = Effect { op: Op::Insert, key, cells, ..Effect::default() };
            let bytes = encode([effect.clone(), effect]);
            let (mut reader, mut long) = (EffectReader::new(&bytes), Vec::new());
            for _ in 0..2 {
                assert_eq!(
                    reader.read_around(&mut long).unwrap().unwrap().key,
                    [Value::Integer(1)]
                );
                let [(1, value)] = long[..] else { panic!("{long:?}") };
                for size in 1..12 {
                    let lossy = |piece: &[u8]| String::from_utf8_lossy(piece).into_owned();
                    assert_eq!(
                        String::from_iter(value.pieces(size).map(|it| lossy(&it))),
                        lossy(&text)
                    );
                }
            }
        }
    }
}
