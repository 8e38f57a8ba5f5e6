//! The stream after the handshake: encrypted records, whose plain text is a run of length-prefixed frames.
//!
//! A frame's bytes may span records; its length never does.

use std::{cell::RefCell, io};

use bytes::Bytes;
use snow::TransportState;

use crate::MAX_FRAME;

const TAG: usize = 16;
/// The largest Noise message.
const MAX_RECORD: usize = u16::MAX as usize;
pub(crate) const MAX_PLAIN: usize = MAX_RECORD - TAG;
/// Enough seven-bit groups for [`MAX_FRAME`].
pub(crate) const MAX_LENGTH_BYTES: usize = 4;
/// The most that is read from a socket at once.
pub(crate) const READ_SIZE: usize = 2 * MAX_RECORD;

thread_local! {
    /// Connections borrow this while they decode, so an idle one holds no buffer.
    static SCRATCH: RefCell<Vec<u8>> = RefCell::new(vec![0; READ_SIZE + MAX_RECORD]);
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub(crate) enum Malformed {
    #[error("a record failed its integrity check")]
    Integrity,
    #[error("a frame's length is cut short or above the limit of {MAX_FRAME} bytes")]
    Length,
}

pub(crate) fn put_length(out: &mut Vec<u8>, mut length: usize) {
    while length >= 0x80 {
        out.push(length as u8 | 0x80);
        length >>= 7;
    }
    out.push(length as u8);
}

fn take_length(plain: &mut &[u8]) -> Result<usize, Malformed> {
    let mut length = 0;
    for group in 0..MAX_LENGTH_BYTES {
        let byte = *plain.split_off_first().ok_or(Malformed::Length)?;
        length |= usize::from(byte & 0x7f) << (7 * group);
        if byte < 0x80 && length <= MAX_FRAME {
            return Ok(length);
        } else if byte < 0x80 {
            break;
        }
    }
    Err(Malformed::Length)
}

/// Encrypts at most [`MAX_PLAIN`] bytes into a record with its length.
pub(crate) fn encrypt(cipher: &mut TransportState, plain: &[u8]) -> Result<Vec<u8>, snow::Error> {
    let mut record = vec![0; 2 + plain.len() + TAG];
    let length = cipher.write_message(plain, &mut record[2..])?;
    record[..2].copy_from_slice(&(length as u16).to_be_bytes());
    Ok(record)
}

/// Turns a connection's bytes back into frames. Between frames it holds no buffer.
pub(crate) struct Decoder {
    cipher: TransportState,
    partial_record: Vec<u8>,
    frames: FrameReader,
}

impl Decoder {
    pub fn new(cipher: TransportState) -> Decoder {
        Decoder { cipher, partial_record: Vec::new(), frames: FrameReader::default() }
    }

    /// Lets `read` fill a buffer, and appends to `out` the frames that this completes.
    pub fn read(
        &mut self,
        out: &mut Vec<Bytes>,
        read: impl FnOnce(&mut [u8]) -> io::Result<usize>,
    ) -> io::Result<usize> {
        SCRATCH.with_borrow_mut(|scratch| {
            let (input, plain) = scratch.split_at_mut(READ_SIZE);
            let length = read(input)?;
            self.feed(&input[..length], plain, out)
                .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;
            Ok(length)
        })
    }

    /// `scratch` must hold [`MAX_RECORD`] bytes.
    fn feed(
        &mut self,
        input: &[u8],
        scratch: &mut [u8],
        out: &mut Vec<Bytes>,
    ) -> Result<(), Malformed> {
        let mut joined = std::mem::take(&mut self.partial_record);
        let mut rest = if joined.is_empty() {
            input
        } else {
            joined.extend_from_slice(input);
            &joined
        };
        while let Some((length, after)) = rest.split_first_chunk()
            && let Some((record, after)) =
                after.split_at_checked(u16::from_be_bytes(*length).into())
        {
            let length =
                self.cipher.read_message(record, scratch).map_err(|_| Malformed::Integrity)?;
            self.frames.feed(&scratch[..length], out)?;
            rest = after;
        }
        self.partial_record = if rest.len() == joined.len() { joined } else { rest.to_vec() };
        Ok(())
    }
}

#[derive(Default)]
pub(crate) struct FrameReader {
    partial: Vec<u8>,
    missing: usize,
}

impl FrameReader {
    /// Copies frames out rather than sharing the record, so that keeping a small one keeps nothing more.
    pub fn feed(&mut self, mut plain: &[u8], out: &mut Vec<Bytes>) -> Result<(), Malformed> {
        while !plain.is_empty() {
            if self.missing == 0 {
                self.missing = take_length(&mut plain)?;
                self.partial = Vec::with_capacity(self.missing);
            }
            let (part, rest) = plain.split_at(self.missing.min(plain.len()));
            self.partial.extend_from_slice(part);
            self.missing -= part.len();
            plain = rest;
            if self.missing == 0 {
                out.push(std::mem::take(&mut self.partial).into());
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        Lane,
        outbox::{Outbox, Route},
    };

    fn ciphers() -> (TransportState, Decoder) {
        let builder = || snow::Builder::new("Noise_NN_25519_AESGCM_SHA256".parse().unwrap());
        let (mut a, mut b) =
            (builder().build_initiator().unwrap(), builder().build_responder().unwrap());
        let (mut message, mut payload) = ([0; 128], [0; 128]);
        let length = a.write_message(&[], &mut message).unwrap();
        b.read_message(&message[..length], &mut payload).unwrap();
        let length = b.write_message(&[], &mut message).unwrap();
        a.read_message(&message[..length], &mut payload).unwrap();
        (a.into_transport_mode().unwrap(), Decoder::new(b.into_transport_mode().unwrap()))
    }

    #[test]
    fn frames_of_any_size_survive_any_cutting_of_the_stream() {
        let route = Route { to: ([127, 0, 0, 1], 1).into(), lane: Lane::Live };
        for seed in 0..100 {
            let mut rng = fastrand::Rng::with_seed(seed);
            let sizes = [0..2, 126..130, MAX_PLAIN - 10..MAX_PLAIN + 2, 0..200_000];
            let mut frame = || {
                let size = rng.choice(&sizes).unwrap().clone();
                Bytes::from_iter((0..rng.usize(size)).map(|_| rng.u8(..)))
            };
            let sent: Vec<Bytes> = (0..12).map(|_| frame()).collect();
            let (outbox, (mut cipher, mut decoder)) = (Outbox::default(), ciphers());
            sent.iter().for_each(|frame| drop(outbox.push(route, frame.clone(), None).unwrap()));
            let batches = std::iter::from_fn(|| outbox.take(route));
            let stream: Vec<u8> =
                batches.flat_map(|batch| encrypt(&mut cipher, &batch.plain).unwrap()).collect();

            let (mut rest, mut scratch, mut received) =
                (&stream[..], vec![0; MAX_RECORD], Vec::new());
            while !rest.is_empty() {
                let most = rng.choice([2, 100, 100_000]).unwrap().min(rest.len());
                decoder
                    .feed(
                        rest.split_off(..rng.usize(1..=most)).unwrap(),
                        &mut scratch,
                        &mut received,
                    )
                    .unwrap();
            }
            assert!(received == sent, "seed {seed}");
        }
    }

    #[test]
    fn altered_repeated_and_empty_records_are_refused() {
        let feed = |alter: fn(&mut Vec<u8>)| {
            let (mut cipher, mut decoder) = ciphers();
            let mut record = encrypt(&mut cipher, &[1, 42]).unwrap();
            alter(&mut record);
            decoder.feed(&record, &mut vec![0; MAX_RECORD], &mut Vec::new())
        };
        assert_eq!(feed(|_| ()), Ok(()));
        assert_eq!(feed(|record| record[3] ^= 1), Err(Malformed::Integrity));
        assert_eq!(feed(|record| record.extend_from_within(..)), Err(Malformed::Integrity));
        assert_eq!(feed(|record| record.extend([0, 0])), Err(Malformed::Integrity));
    }

    #[test]
    fn a_bad_length_is_refused_before_anything_is_allocated() {
        let mut too_long = Vec::new();
        put_length(&mut too_long, MAX_FRAME + 1);
        for plain in [&too_long[..], &[0xff; 9], &[0x80]] {
            let mut reader = FrameReader::default();
            assert_eq!(reader.feed(plain, &mut Vec::new()), Err(Malformed::Length));
            assert_eq!(reader.partial.capacity(), 0);
        }
    }
}
