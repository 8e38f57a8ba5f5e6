//! A retired node's stranded writes are replayed without force, and must neither revive a row nor
//! overwrite a newer value.

use anyhow::{Context, Result, ensure};
use meshrow_fleet::{Fleet, Node};
use serde_json::json;

use super::{Stage, series};

/// What the cut-off node writes, a transaction each. Only the last harms nobody.
const STRANDED: [&str; 5] = [
    "INSERT INTO t VALUES ('deleted', 'old')",
    "INSERT INTO t VALUES ('inserted', 'old')",
    "UPDATE t SET v = 'old' WHERE k = 'updated'",
    "INSERT INTO t VALUES ('beside', 'old'), ('deleted too', 'old')",
    "INSERT INTO t VALUES ('harmless', 'old')",
];
/// What the fleet writes afterwards.
const MEANWHILE: [&str; 3] = [
    "INSERT INTO t VALUES ('deleted', 'new'), ('deleted too', 'new'), ('inserted', 'new')",
    "UPDATE t SET v = 'new' WHERE k = 'updated'",
    "DELETE FROM t WHERE k LIKE 'deleted%'",
];
/// Rows of 100 random bytes in each transaction of ballast.
const BALLAST_ROWS: u64 = 10_000;

#[derive(Debug, Clone, clap::Args)]
pub struct Replay {
    /// Wait for the markers to go before the node returns
    #[arg(long)]
    pub prune: bool,
    /// Megabytes to write after the deletes. A snapshot brings 4 MiB of log
    #[arg(long, default_value_t = 0)]
    pub ballast: u64,
}

impl Replay {
    pub fn run(&self, fleet: &Fleet) -> Result<()> {
        let stage = Stage::new(fleet, "CREATE TABLE t (k TEXT PRIMARY KEY, v ANY)")?;
        let (absent, others) = stage.nodes.split_last().context("the fleet is empty")?;
        let write = |node, sql: &str| stage.write(node, &[sql.into()]).map(drop);
        write(&others[0], "INSERT INTO t VALUES ('updated', 'first')")?;
        stage.wait_until_identical()?;
        fleet.partition(&absent.name)?;
        STRANDED.iter().try_for_each(|sql| write(absent, sql))?;
        MEANWHILE.iter().try_for_each(|sql| write(&others[0], sql))?;
        for first in (0..self.ballast).map(|part| part * BALLAST_ROWS) {
            let series = series(first, first + BALLAST_ROWS);
            let sql = format!("{series} INSERT INTO t SELECT '0' || i, randomblob(100) FROM s");
            write(&others[0], &sql)?;
        }
        let retire = format!("/v1/members/{}/retire", absent.name);
        stage.wait("it is retired", || Ok(stage.post(&others[0], &retire, &json!({})).is_ok()))?;
        if self.prune {
            stage.wait_for_no_markers(others)?;
        }
        fleet.heal()?;
        stage.wait_until_identical()?;
        let stranded = stage.status(absent, "/stranded")?;
        ensure!(stranded == STRANDED.len() as u64, "{stranded} writes are stranded");

        stage.post(absent, "/v1/stranded/replay", &json!({}))?;
        stage.wait_until_identical()?;
        let replayed = stranded - stage.status(absent, "/stranded")?;
        stage.say(format_args!("{replayed} of {stranded} stranded writes were replayed"));
        // A node that no longer knows what the fleet did must skip even the harmless one.
        let may_not_know = self.prune && self.ballast > 0;
        ensure!(replayed == 1 || replayed == 0 && may_not_know, "that is the wrong number");
        stage.nodes.iter().try_for_each(|node| expect_rows(&stage, node, replayed))
    }
}

fn expect_rows(stage: &Stage, node: &Node, harmless: u64) -> Result<()> {
    let count = |rows| stage.number(node, &format!("SELECT count(*) FROM t WHERE {rows}"));
    let found = [count("k >= 'a'")?, count("v = 'new'")?, count("k = 'harmless'")?];
    let expected = [2 + harmless, 2, harmless].map(Some);
    ensure!(found == expected, "{} has {found:?} rows in place of {expected:?}", node.name);
    Ok(())
}
