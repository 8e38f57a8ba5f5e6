//! The `vote` file: what this member has promised and accepted as a voter.

use std::fs;
use std::path::Path;

use meshrow_core::consensus::{Doubt, Vote};
use meshrow_core::ids::MemberId;
use meshrow_core::replica::trust::DiskTrust;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::directory::if_there;
use crate::{Directory, Error};

const FILE: &str = "vote";

/// What the member's mark says of its vote before a save, and must say after it. The file has both,
/// since the process may be killed between the save and the mark's move.
pub type MarkMove = (Option<u64>, Option<u64>);

pub fn save(dir: &Directory, member: MemberId, vote: &Vote, step: MarkMove) -> Result<(), Error> {
    // The third release reads only the first of the two.
    let trust: (u8, bool) = match vote.trust {
        DiskTrust::Proven => (0, false),
        DiskTrust::Vouched => (1, false),
        DiskTrust::Unvouched => (1, true),
        DiskTrust::Image => (2, true),
    };
    write_checked(&dir.path().join(FILE), &(member, vote, vote.doubt, trust, step))
}

/// That of the member's last save, unless an earlier release made it.
pub fn last_move(dir: &Directory, member: MemberId) -> Result<Option<MarkMove>, Error> {
    let bytes = if_there(fs::read(dir.path().join(FILE)))?.unwrap_or_default();
    let all = read_checked::<(MemberId, Vote, Doubt, u8, bool, MarkMove)>(&bytes);
    Ok(all.filter(|it| it.0 == member).map(|it| it.5))
}

/// The member's last vote. A damaged one counts as lost, which is safe: a restarted voter
/// recovers its votes from the others before it takes part.
pub fn load(dir: &Directory, member: MemberId) -> Result<Option<Vote>, Error> {
    let Some(bytes) = if_there(fs::read(dir.path().join(FILE)))? else { return Ok(None) };
    let Some((voter, mut vote)) = read_checked::<(MemberId, Vote)>(&bytes) else { return Ok(None) };
    // Each release added to the end. Under the third, an unproven member that had a mark served.
    let doubt = read_checked::<(MemberId, Vote, Doubt)>(&bytes);
    vote.doubt = doubt.map(|(.., doubt)| doubt).unwrap_or_default();
    let level = read_checked::<(MemberId, Vote, Doubt, u8)>(&bytes).map(|(.., level)| level);
    let waits = read_checked::<(MemberId, Vote, Doubt, u8, bool)>(&bytes).is_some_and(|it| it.4);
    vote.trust = match (level.unwrap_or(0), waits) {
        (0, _) => DiskTrust::Proven,
        (1, false) => DiskTrust::Vouched,
        (1, true) => DiskTrust::Unvouched,
        _ => DiskTrust::Image,
    };
    Ok((voter == member).then_some(vote))
}

/// Replaces a file for good with the value and a checksum.
pub fn write_checked(path: &Path, value: &impl Serialize) -> Result<(), Error> {
    let mut bytes = postcard::to_stdvec(value)?;
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    Ok(meshrow_log::replace_file(path, &bytes)?)
}

/// The value in such a file, unless it is damaged.
pub fn read_checked<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let (body, crc) = bytes.split_last_chunk()?;
    postcard::from_bytes(body).ok().filter(|_| crc32fast::hash(body) == u32::from_le_bytes(*crc))
}
