//! A follower's `meshrow_members` table, which is its upstream's. No row is the follower's own.

use std::collections::BTreeSet;
use std::path::PathBuf;

use bytes::Bytes;
use meshrow_core::follow::{self, Malformed, MembersChange};
use meshrow_store::MemberRow;

use crate::Node;

/// In the data directory, so that a follower which starts while it is cut off still lists them.
const FILE: &str = "members";

type Row<T> = ([T; 4], bool, Option<bool>, Option<u32>);

pub(crate) fn encode_members(rows: &[MemberRow]) -> BTreeSet<Bytes> {
    let rows = rows
        .iter()
        .map(|it| ([&it.name, &it.region, &it.address, &it.id], it.voter, it.alive, it.rtt_ms));
    rows.map(|row: Row<_>| follow::encode(&row).into()).collect()
}

fn decode(rows: &BTreeSet<Bytes>) -> Result<Vec<MemberRow>, Malformed> {
    let row = |([name, region, address, id], voter, alive, rtt_ms): Row<String>| MemberRow {
        name,
        region,
        address,
        id,
        voter,
        alive,
        is_self: false,
        rtt_ms,
    };
    let rows = rows.iter().map(|it| follow::decode(it).map(row));
    let mut rows = rows.collect::<Result<Vec<_>, _>>()?;
    rows.sort_by(|a, b| a.name.cmp(&b.name));
    Ok(rows)
}

pub(crate) struct Members {
    node: Node,
    path: PathBuf,
    /// As the stream has them.
    encoded: BTreeSet<Bytes>,
    rows: Vec<MemberRow>,
}

impl Members {
    pub fn recall(node: Node) -> Self {
        let path = node.config().dir.join(FILE);
        let saved = std::fs::read(&path).ok().and_then(|it| follow::decode(&it).ok());
        let encoded = saved.unwrap_or_default();
        let members = Self { node, path, rows: decode(&encoded).unwrap_or_default(), encoded };
        members.forget_the_living();
        members
    }

    pub fn show(&mut self, change: MembersChange) -> Result<(), Malformed> {
        change.apply(&mut self.encoded);
        let rows = decode(&self.encoded)?;
        if rows != self.rows {
            // A torn file does not decode, and the next stream brings the rows again.
            let (draft, bytes) = (self.path.with_extension("new"), follow::encode(&self.encoded));
            let _ = std::fs::write(&draft, bytes).and_then(|()| std::fs::rename(draft, &self.path));
            self.rows = rows;
        }
        self.node.show_member_rows(self.rows.clone());
        Ok(())
    }

    /// As on a member that is cut off, the dead stay dead and the others are unknown.
    pub fn forget_the_living(&self) {
        let doubted =
            |row: &MemberRow| MemberRow { alive: row.alive.filter(|it| !it), ..row.clone() };
        self.node.show_member_rows(self.rows.iter().map(doubted).collect());
    }
}
