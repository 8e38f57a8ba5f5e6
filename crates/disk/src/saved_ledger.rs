//! The bytes of the ledger that is saved in the SQLite file: a tag, the ledger, and a checksum.

use meshrow_core::ledger::{Ledger, ReleasedLedger};
use meshrow_log::Position;
use serde::{Deserialize, Serialize};

use crate::Error;

/// Version 0.1.0 wrote no tag. It began with a varint, and no varint is written as `80 00`.
const TAG: &[u8] = b"\x80\x00ledger 2";

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct SavedLedger<L = Ledger> {
    pub log_id: u64,
    /// Where the log takes over from this ledger.
    pub position: Position,
    pub ledger: L,
}

impl SavedLedger<&Ledger> {
    pub fn encode(&self) -> Result<Vec<u8>, Error> {
        let mut bytes = postcard::to_extend(self, TAG.to_vec())?;
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        Ok(bytes)
    }
}

impl SavedLedger {
    pub fn decode(bytes: &[u8]) -> Result<Self, Error> {
        let damaged = || Error::Damaged("the saved ledger does not match its checksum".into());
        if !bytes.starts_with(TAG) {
            let (old, rest) = postcard::take_from_bytes::<SavedLedger<ReleasedLedger>>(bytes)?;
            let SavedLedger { log_id, position, ledger } = old;
            let saved = Self { log_id, position, ledger: ledger.into() };
            return rest.is_empty().then_some(saved).ok_or_else(damaged);
        }
        let (body, sum) = bytes.split_last_chunk().ok_or_else(damaged)?;
        if crc32fast::hash(body).to_le_bytes() != *sum {
            return Err(damaged());
        }
        Ok(postcard::from_bytes(body.get(TAG.len()..).ok_or_else(damaged)?)?)
    }
}

#[cfg(test)]
mod tests {
    use meshrow_core::author::Author;
    use meshrow_core::control::Card;
    use meshrow_core::ids::{FleetId, MemberId, OriginId};

    use super::*;

    #[test]
    fn any_flipped_bit_or_cut_is_found() {
        let address = ([127, 0, 0, 1], 1).into();
        let card = Card { name: "a".into(), region: String::new(), address, http: String::new() };
        let mut ledger = Ledger::default();
        ledger.apply(&Author::new(OriginId(3)).found(5, FleetId(1), MemberId(2), card));
        let saved = SavedLedger { log_id: 7, position: Position::default(), ledger: &ledger };
        let bytes = saved.encode().unwrap();
        assert_eq!(SavedLedger::decode(&bytes).unwrap().ledger, ledger);
        for bit in 0..bytes.len() * 8 {
            let mut flipped = bytes.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert!(SavedLedger::decode(&flipped).is_err(), "bit {bit}");
            assert!(SavedLedger::decode(&bytes[..bit / 8]).is_err(), "cut at {}", bit / 8);
        }
    }
}
