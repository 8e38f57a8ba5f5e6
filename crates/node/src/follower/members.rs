//! A follower's `meshrow_members` table, which is its upstream's. No row is the follower's own.

use std::path::PathBuf;

use bytes::Bytes;
use meshrow_core::follow::{self, Malformed};
use meshrow_store::MemberRow;

use crate::Node;

/// In the data directory, so that a follower which starts while it is cut off still lists them.
const FILE: &str = "members";

type Row<T> = ([T; 4], bool, Option<bool>, Option<u32>);

pub(crate) fn encode_members(rows: &[MemberRow]) -> Bytes {
    let rows = rows
        .iter()
        .map(|it| ([&it.name, &it.region, &it.address, &it.id], it.voter, it.alive, it.rtt_ms));
    follow::encode(&Vec::<Row<_>>::from_iter(rows)).into()
}

fn decode(bytes: &[u8]) -> Result<Vec<MemberRow>, Malformed> {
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
    Ok(follow::decode::<Vec<Row<String>>>(bytes)?.into_iter().map(row).collect())
}

pub(crate) struct Members {
    node: Node,
    path: PathBuf,
    rows: Vec<MemberRow>,
}

impl Members {
    pub fn recall(node: Node) -> Self {
        let path = node.config().dir.join(FILE);
        let rows = std::fs::read(&path).ok().and_then(|it| decode(&it).ok()).unwrap_or_default();
        let members = Self { node, path, rows };
        members.forget_the_living();
        members
    }

    pub fn show(&mut self, bytes: &[u8]) -> Result<(), Malformed> {
        let rows = decode(bytes)?;
        if rows != self.rows {
            // A torn file does not decode, and the next stream brings the rows again.
            let draft = self.path.with_extension("new");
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
