//! The bytes of the fleet state that is saved in the SQLite file: a tag, the fleet state, and a
//! checksum.
//!
//! In `_meshrow_meta`, `applied` is the log position that the tables have reached, and `ledger` is
//! the log's id, a position and the fleet state at that position. Both are postcard. `ledger` has a
//! tag before it (`80 00`, then `ledger 2`) and a CRC-32 after it. Version 0.1.0 wrote neither, and
//! its layout is in core's `fleet_state/released.rs`. A snapshot's offer carries a fleet state too.

use meshrow_core::fleet_state::{FleetState, ReleasedFleetState};
use meshrow_log::Position;
use serde::{Deserialize, Serialize};

use crate::Error;

/// Version 0.1.0 wrote no tag. It began with a varint, and no varint is written as `80 00`.
const TAG: &[u8] = b"\x80\x00ledger 2";

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct SavedFleetState<L = FleetState> {
    pub log_id: u64,
    /// Where the log takes over from this fleet state.
    pub position: Position,
    pub fleet_state: L,
}

impl SavedFleetState<&FleetState> {
    pub fn encode(&self) -> Result<Vec<u8>, Error> {
        let mut bytes = postcard::to_extend(self, TAG.to_vec())?;
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        Ok(bytes)
    }
}

impl SavedFleetState {
    pub fn decode(bytes: &[u8]) -> Result<Self, Error> {
        let damaged = || Error::Damaged("the saved ledger does not match its checksum".into());
        if !bytes.starts_with(TAG) {
            let (old, rest) =
                postcard::take_from_bytes::<SavedFleetState<ReleasedFleetState>>(bytes)?;
            let SavedFleetState { log_id, position, fleet_state } = old;
            let saved = Self { log_id, position, fleet_state: fleet_state.into() };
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
    use meshrow_core::control::MemberInfo;
    use meshrow_core::ids::{FleetId, MemberId, OriginId};

    use super::*;

    #[test]
    fn any_flipped_bit_or_cut_is_found() {
        let address = ([127, 0, 0, 1], 1).into();
        let member_info =
            MemberInfo { name: "a".into(), region: String::new(), address, http: String::new() };
        let mut fleet_state = FleetState::default();
        fleet_state.apply(&Author::new(OriginId(3)).found(5, FleetId(1), MemberId(2), member_info));
        let saved =
            SavedFleetState { log_id: 7, position: Position::default(), fleet_state: &fleet_state };
        let bytes = saved.encode().unwrap();
        assert_eq!(SavedFleetState::decode(&bytes).unwrap().fleet_state, fleet_state);
        for bit in 0..bytes.len() * 8 {
            let mut flipped = bytes.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert!(SavedFleetState::decode(&flipped).is_err(), "bit {bit}");
            assert!(SavedFleetState::decode(&bytes[..bit / 8]).is_err(), "cut at {}", bit / 8);
        }
    }
}
