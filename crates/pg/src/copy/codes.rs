//! Corrects the characters for which the decoder, which follows the web's encoding standard,
//! differs from PostgreSQL.

use std::ops::RangeInclusive;

use encoding_rs::{BIG5, EUC_JP, Encoding, GB18030, KOI8_U};

use super::Options;
use crate::error::{Result, fail};

const BIG5_SIGNS: [u16; 18] = [
    0xa145, 0xa14e, 0xa15a, 0xa1c2, 0xa1c3, 0xa1c5, 0xa1e3, 0xa1f2, 0xa1f3, 0xa1fe, 0xa240, 0xa241,
    0xa242, 0xa244, 0xa246, 0xa247, 0xa2cc, 0xa2ce,
];
const BIG5_EXTENSION: RangeInclusive<u16> = 0xc6a1..=0xc7fc;
const GB18030_SIGNS: [u16; 20] = [
    0xa3a0, 0xa6d9, 0xa6da, 0xa6db, 0xa6dc, 0xa6dd, 0xa6de, 0xa6df, 0xa6ec, 0xa6ed, 0xa6f3, 0xa8bc,
    0xfe59, 0xfe61, 0xfe66, 0xfe67, 0xfe6d, 0xfe7e, 0xfe90, 0xfea0,
];

/// Decoded text, as PostgreSQL reads it.
pub(super) fn corrected(text: String, options: &Options) -> String {
    let pairs: Vec<_> = match options.encoding {
        encoding if encoding == KOI8_U => vec![('ў', '╝'), ('Ў', '╬')],
        encoding if encoding == EUC_JP => vec![('¦', '￤')],
        encoding if options.has_controls => {
            let controls: Vec<u8> = (0x80..=0x9f).collect();
            let (signs, _) = encoding.decode_without_bom_handling(&controls);
            signs.chars().zip(controls.iter().map(|&it| char::from(it))).collect()
        }
        _ => return text,
    };
    let own = |it| pairs.iter().find(|pair| pair.0 == it).map_or(it, |pair| pair.1);
    text.chars().map(|it| if it.is_ascii() { it } else { own(it) }).collect()
}

/// Refuses a code of two bytes on which the tables differ. `first` keeps a first byte between pieces.
pub(super) fn check_pairs(
    bytes: &[u8],
    encoding: &'static Encoding,
    first: &mut Option<u8>,
) -> Result<()> {
    let differs: fn(u16) -> bool = match () {
        () if encoding == BIG5 => |it| BIG5_SIGNS.contains(&it) || BIG5_EXTENSION.contains(&it),
        () if encoding == GB18030 => |it| GB18030_SIGNS.contains(&it),
        () => return Ok(()),
    };
    for &byte in bytes {
        match first.take().map(|first| u16::from_be_bytes([first, byte])) {
            Some(code) if differs(code) => fail!(
                NOT_SUPPORTED,
                "programs disagree on the character {code:#x} of {}: save the file as UTF-8",
                encoding.name()
            ),
            Some(_) => {}
            None => *first = Some(byte).filter(|&it| it > 0x80),
        }
    }
    Ok(())
}
