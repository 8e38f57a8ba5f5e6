//! The `vote` file: what this member has promised and accepted as a voter.

use std::fs;

use meshrow_core::council::Vote;
use meshrow_core::ids::MemberId;

use crate::directory::if_there;
use crate::{Directory, Error};

const FILE: &str = "vote";

pub fn save(dir: &Directory, member: MemberId, vote: &Vote) -> Result<(), Error> {
    let mut bytes = postcard::to_stdvec(&(member, vote))?;
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    Ok(meshrow_log::replace_file(&dir.path().join(FILE), &bytes)?)
}

/// The member's last vote. A damaged one counts as lost, which is safe: a restarted voter
/// recovers its votes from the others before it takes part.
pub fn load(dir: &Directory, member: MemberId) -> Result<Option<Vote>, Error> {
    let Some(bytes) = if_there(fs::read(dir.path().join(FILE)))? else { return Ok(None) };
    let body = bytes
        .split_last_chunk()
        .filter(|(body, crc)| crc32fast::hash(body) == u32::from_le_bytes(**crc));
    let saved = body.and_then(|(body, _)| postcard::from_bytes::<(MemberId, Vote)>(body).ok());
    Ok(saved.filter(|(voter, _)| *voter == member).map(|(_, vote)| vote))
}
