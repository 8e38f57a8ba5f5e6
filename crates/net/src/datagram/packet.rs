//! One datagram: a header of five bytes, then its text, encrypted with AES-GCM, and a tag.
//!
//! A live connection sets up one *session*, which carries datagrams from the dialler and ends with
//! the connection. A datagram is a header of five bytes, its text under AES-256-GCM with the header
//! as associated data, and a 16-byte tag. It has at most 1,232 bytes, so it fits an MTU of 1,280.
//!
//! The header's fields, each after its count of bits, are:
//!
//! - 1: It comes from another region or is a report, so it need not wake the receiver at once.
//! - 1: The frame starts with the session's prefix, which is left out. That is the envelope's fleet
//!   and member.
//! - 2: 0 a frame, 1 a frame and a request for a report, 2 a request alone (a *probe*), 3 a report.
//! - 1: It holds one part of a frame.
//! - 19: The low bits of its number. Numbers count up from 0, and a report has that of its request.
//! - 16: The receiver's id for the session.
//!
//! The nonce is 1 for a report or else 0, three zero bytes, and the whole number as a big-endian
//! `u64`. A number that came before, or is over about 4,000 behind, is refused. After 2²⁷ datagrams
//! the connection is replaced, and with it the key.
//!
//! A text has these, as far as they apply, before its frame or its part of one:
//!
//! - In a request, the dialler's own `u16` id for the session.
//! - A *stamp*, which is a `u16`: a set bit, a bit that marks a repeat, and 14 bits of the dialler's
//!   clock in milliseconds.
//! - In a repeat, a `u16`: how many numbers earlier it first went. It counts as that datagram too.
//! - In a part, a `u16` that names its frame, and a byte each for its index and the count of parts.
//!
//! A probe is usually padded with zeros to the largest size. Reports have [their own
//! text](super::report).

use std::time::Duration;

use ring::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};

pub(super) const HEADER: usize = 5;
pub(super) const TAG: usize = 16;
/// What is left after the headers of IPv6 and UDP.
pub(super) const MAX_PACKET: usize = crate::LEAST_MTU - 40 - 8;
/// The first byte's top bit, by which the kernel chooses the socket that gets the datagram.
pub(super) const PATIENT_BIT: u32 = 7;
/// The low bits of a datagram's number that are sent.
const NUMBER_BITS: u32 = 19;
const NUMBER_MASK: u64 = (1 << NUMBER_BITS) - 1;
/// How far a datagram may be overtaken before it counts as a replay.
pub(super) const REPLAY_RANGE: u64 = 4096;
const REPLAY_WORDS: usize = REPLAY_RANGE as usize / 64;
/// A stamp's milliseconds wrap here.
pub(super) const STAMP_RANGE: u16 = 1 << 14;
const REPEAT: u16 = 1 << 14;
const STAMPED: u16 = 1 << 15;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Kind {
    Frame,
    /// A frame, and a request for a report.
    Ask,
    /// Only a request for a report.
    Probe,
    /// How many datagrams have come. It goes the other way, under the number of the request.
    Report,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Header {
    /// It need not wake a receiver that rests.
    pub patient: bool,
    /// The session's prefix was left off the frame.
    pub shortened: bool,
    pub kind: Kind,
    /// It holds one of a frame's several parts.
    pub is_part: bool,
    /// As received, only the low bits.
    pub number: u64,
    /// The receiver's name for the session.
    pub session: u16,
}

impl Header {
    pub fn read(packet: &[u8]) -> Option<Header> {
        let &[first, middle, last, high, low] = packet.first_chunk()?;
        let kinds = [Kind::Frame, Kind::Ask, Kind::Probe, Kind::Report];
        Some(Header {
            patient: first >> PATIENT_BIT == 1,
            shortened: first & 0x40 != 0,
            kind: kinds[usize::from(first >> 4 & 3)],
            is_part: first & 8 != 0,
            number: u64::from(u32::from_be_bytes([0, first, middle, last])) & NUMBER_MASK,
            session: u16::from_be_bytes([high, low]),
        })
    }

    /// Restores the number's high bits: it is the one nearest to `expected`.
    pub fn near(self, expected: u64) -> Header {
        let least = expected.saturating_sub(NUMBER_MASK / 2);
        Header { number: least + (self.number.wrapping_sub(least) & NUMBER_MASK), ..self }
    }

    fn bytes(self) -> [u8; HEADER] {
        let [.., first, middle, last] = (self.number & NUMBER_MASK).to_be_bytes();
        let flags = u8::from(self.patient) << PATIENT_BIT
            | u8::from(self.shortened) << 6
            | (self.kind as u8) << 4
            | u8::from(self.is_part) << 3;
        let [high, low] = self.session.to_be_bytes();
        [flags | first, middle, last, high, low]
    }

    /// Never repeats under one key: a number is sent once, and answered at most once.
    fn nonce(self) -> Nonce {
        let mut nonce = [0; 12];
        nonce[0] = u8::from(self.kind == Kind::Report);
        nonce[4..].copy_from_slice(&self.number.to_be_bytes());
        Nonce::assume_unique_for_key(nonce)
    }
}

/// When a datagram was sent, and whether it repeats another.
#[derive(Clone, Copy)]
pub(super) struct Stamp {
    pub millis: u16,
    /// How many numbers earlier it first went.
    pub back: Option<u16>,
}

impl Stamp {
    pub fn new(time: Duration, back: Option<u16>) -> Stamp {
        Stamp { millis: time.as_millis() as u16 % STAMP_RANGE, back }
    }

    pub fn write(self, text: &mut Vec<u8>) {
        text.extend((STAMPED | self.back.map_or(0, |_| REPEAT) | self.millis).to_be_bytes());
        text.extend(self.back.into_iter().flat_map(u16::to_be_bytes));
    }

    /// The stamp at the start of a text, and the rest.
    pub fn read(text: &[u8]) -> Option<(Stamp, &[u8])> {
        fn word(text: &[u8]) -> Option<(u16, &[u8])> {
            text.split_first_chunk().map(|(word, rest)| (u16::from_be_bytes(*word), rest))
        }
        let (first, rest) = word(text).filter(|(first, _)| first & STAMPED != 0)?;
        let (back, rest) = match first & REPEAT {
            0 => (None, rest),
            _ => word(rest).map(|(back, rest)| (Some(back), rest))?,
        };
        Some((Stamp { millis: first % STAMP_RANGE, back }, rest))
    }
}

pub(super) struct Cipher(Box<LessSafeKey>);

impl Cipher {
    pub fn new(key: &[u8; 32]) -> Cipher {
        let key = UnboundKey::new(&AES_256_GCM, key).expect("the key has the right length");
        Cipher(Box::new(LessSafeKey::new(key)))
    }

    /// The datagram whose text is `head` and then `body`.
    pub fn encrypt(&self, header: Header, head: &[u8], body: &[u8]) -> Vec<u8> {
        let mut packet = Vec::with_capacity(HEADER + head.len() + body.len() + TAG);
        [&header.bytes(), head, body].iter().for_each(|part| packet.extend_from_slice(part));
        let (plain, text) = packet.split_at_mut(HEADER);
        let tag = self.0.seal_in_place_separate_tag(header.nonce(), Aad::from(plain), text);
        packet.extend_from_slice(tag.expect("a datagram is short enough").as_ref());
        packet
    }

    /// The text, unless the datagram was altered or has another key or number.
    pub fn open<'a>(&self, header: Header, packet: &'a mut [u8]) -> Option<&'a [u8]> {
        let (plain, text) = packet.split_at_mut_checked(HEADER)?;
        self.0.open_in_place(header.nonce(), Aad::from(plain), text).ok().map(|text| &*text)
    }
}

/// The numbers that have come, as a ring of bits below the highest.
pub(super) struct Seen {
    pub highest: u64,
    words: [u64; REPLAY_WORDS],
}

impl Default for Seen {
    fn default() -> Self {
        Seen { highest: 0, words: [0; REPLAY_WORDS] }
    }
}

impl Seen {
    /// Whether a number up to the highest has come, or is too old to be taken.
    pub fn has(&self, number: u64) -> bool {
        let (word, length) = (number / 64, REPLAY_WORDS as u64);
        word + length <= self.highest / 64
            || self.words[(word % length) as usize] >> (number % 64) & 1 == 1
    }

    /// Returns false if the number came before, or is too old to tell.
    pub fn insert(&mut self, number: u64) -> bool {
        let (word, top, length) = (number / 64, self.highest / 64, REPLAY_WORDS as u64);
        if word + length <= top {
            return false;
        }
        for passed in (top + 1..=word).take(REPLAY_WORDS) {
            self.words[(passed % length) as usize] = 0;
        }
        self.highest = self.highest.max(number);
        let (word, bit) = (&mut self.words[(word % length) as usize], 1 << (number % 64));
        std::mem::replace(word, *word | bit) & bit == 0
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    fn header(number: u64) -> Header {
        Header {
            patient: true,
            shortened: false,
            kind: Kind::Ask,
            is_part: true,
            number,
            session: 513,
        }
    }

    #[test]
    fn a_datagram_opens_only_unchanged_and_under_its_own_key_and_number() {
        let (cipher, number) = (Cipher::new(&[1; 32]), (5 << NUMBER_BITS) + 3);
        let encrypted = cipher.encrypt(header(number), b"he", b"llo");
        let open = |cipher: &Cipher, mut packet: Vec<u8>, expected| {
            let header = Header::read(&packet)?.near(expected);
            cipher.open(header, &mut packet).map(<[u8]>::to_vec)
        };
        for expected in [number - 250_000, number - 4, number, number + 250_000] {
            assert_eq!(open(&cipher, encrypted.clone(), expected).unwrap(), b"hello");
        }
        assert_eq!(open(&cipher, encrypted.clone(), number + (1 << NUMBER_BITS)), None);
        assert_eq!(open(&Cipher::new(&[2; 32]), encrypted.clone(), number), None);
        for bit in 0..8 * encrypted.len() {
            let mut altered = encrypted.clone();
            altered[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(open(&cipher, altered, number), None, "bit {bit}");
            assert_eq!(open(&cipher, encrypted[..bit / 8].to_vec(), number), None);
        }
    }

    #[test]
    fn no_number_is_taken_twice_and_none_is_refused_for_mild_reordering() {
        let mut rng = fastrand::Rng::with_seed(1);
        let (mut seen, mut model, mut front) = (Seen::default(), HashSet::new(), 0u64);
        for _ in 0..200_000 {
            front += if rng.u16(..1000) == 0 { rng.u64(..5000) } else { rng.u64(..2) };
            let number = front.saturating_sub(rng.u64(..6000));
            let (is_recent, is_new) = (number + 4000 > seen.highest, model.insert(number));
            let taken = seen.insert(number);
            assert!(if is_recent { taken == is_new } else { is_new || !taken }, "{number}");
        }
    }
}
