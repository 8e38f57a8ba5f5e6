//! The list of the whole fleet's latest keys that files and snapshots have before format 6.
//!
//! It is no longer kept up, so it is marked as one that may lack any key.

use std::io::{self, Read, Write};

use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::Micros;
use meshrow_store::Database;

use crate::Error;

/// In `_meshrow_meta`: the time until which the list may lack keys.
const GAP: &str = "keys_gap";
const ENTRY_BYTES: u64 = 12;

/// Marks the file's list as incomplete, or empties it once no member can read it. In the open batch.
pub fn retire(db: &mut Database, fleet_state: &FleetState) -> Result<(), Error> {
    if !fleet_state.has_format_6() {
        return Ok(db.put_meta(GAP, &Micros::MAX.to_le_bytes())?);
    }
    if db.execute("DELETE FROM _meshrow_meta WHERE key = 'keys_gap'", Vec::new())? > 0 {
        for (table, sql) in [
            ("_meshrow_keys", "DELETE FROM _meshrow_keys"),
            ("_meshrow_older_keys", "DELETE FROM _meshrow_older_keys"),
        ] {
            if db.connection().table_exists(None, table)? {
                db.execute(sql, Vec::new())?;
            }
        }
    }
    Ok(())
}

/// An image's list of no keys: their count, the gap, and no older keys after their length.
pub fn write_none(image: &mut impl Write) -> io::Result<()> {
    image.write_all(
        &[&[0; 4][..], &Micros::MAX.to_le_bytes(), &2u64.to_le_bytes(), &[0; 2]].concat(),
    )
}

pub fn skip(image: &mut impl Read) -> io::Result<()> {
    let (mut count, mut len) = ([0; 4], [0; 8]);
    image.read_exact(&mut count)?;
    let with_gap = u64::from(u32::from_le_bytes(count)) * ENTRY_BYTES + 8;
    io::copy(&mut image.take(with_gap), &mut io::sink())?;
    image.read_exact(&mut len)?;
    io::copy(&mut image.take(u64::from_le_bytes(len)), &mut io::sink()).map(drop)
}
