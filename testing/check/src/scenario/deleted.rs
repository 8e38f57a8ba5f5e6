//! Rows are deleted while one node is absent, and must not return with it.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use meshrow_fleet::{Fleet, Node, Verb};
use serde_json::json;

use super::{Stage, series};

/// Rows that are never deleted, so that losing everything is no way to pass.
const KEPT: u64 = 100;
const BATCH: u64 = 50_000;
const COUNT: &str = "SELECT count(*) FROM t";

#[derive(Debug, Clone, clap::Args)]
pub struct Deleted {
    /// Rows to delete, in one transaction
    #[arg(long, default_value_t = 1_000_000, value_parser = clap::value_parser!(u64).range(1..=2_000_000))]
    pub rows: u64,
    /// Retire the absent node, and wait for the markers to go before it returns
    #[arg(long)]
    pub retire: bool,
    /// Cut the absent node off and keep updating the rows on it, instead of stopping it
    #[arg(long)]
    pub cut_off: bool,
    /// Without --retire, seconds for which the markers must stay; more than pruning would take
    #[arg(long, default_value_t = 30)]
    pub hold: u64,
}

impl Deleted {
    pub fn run(&self, fleet: &Fleet) -> Result<()> {
        let stage = Stage::new(fleet, "CREATE TABLE t (k INTEGER PRIMARY KEY, v INTEGER)")?;
        let (absent, others) = stage.nodes.split_last().context("the fleet is empty")?;
        for first in (0..self.rows + KEPT).step_by(BATCH as usize) {
            let series = series(first, (first + BATCH).min(self.rows + KEPT));
            stage.write(&others[0], &[format!("{series} INSERT INTO t SELECT i, 0 FROM s")])?;
        }
        stage.wait_until_identical()?;
        if self.cut_off { fleet.partition(&absent.name) } else { fleet.stop(&absent.name) }?;
        stage.say(format_args!("every node has the rows, and {} is absent", absent.name));

        let back = AtomicBool::new(false);
        std::thread::scope(|scope| {
            let updates =
                self.cut_off.then(|| scope.spawn(|| self.keep_updating(&stage, absent, &back)));
            let outcome = self
                .delete(&stage, absent, others)
                .and_then(|()| self.bring_back(fleet, &stage, absent, others));
            back.store(true, Relaxed);
            outcome.and(
                updates.map_or(Ok(()), |thread| thread.join().expect("updating does not panic")),
            )
        })?;

        if self.retire && self.cut_off {
            let stranded = stage.status(absent, "/stranded")?;
            ensure!(stranded > 0, "the retired node shows no stranded writes");
            for force in [false, true] {
                stage.post(absent, &format!("/v1/stranded/replay?force={force}"), &json!({}))?;
                expect_only_kept(&stage, &stage.nodes)?;
            }
            let left = stage.status(absent, "/stranded")?;
            ensure!(left == 0, "{left} stranded writes are left after a forced replay");
            stage.say(format_args!("replayed {stranded} stranded writes"));
        }
        stage.wait_for_no_markers(&stage.nodes)?;
        fleet.kill(&absent.name)?;
        fleet.start(&absent.name)?;
        stage.wait_until_identical()?;
        expect_only_kept(&stage, &stage.nodes)?;
        stage.say(format_args!("no row returned"));
        Ok(())
    }

    /// Updates every row at once, then some of them again and again.
    fn keep_updating(&self, stage: &Stage, absent: &Node, back: &AtomicBool) -> Result<()> {
        stage.write(absent, &["UPDATE t SET v = 1".into()])?;
        let mut changed = 0;
        while !back.load(Relaxed) {
            let first = KEPT + fastrand::u64(..self.rows);
            let update = format!("UPDATE t SET v = v + 1 WHERE k BETWEEN {first} AND {first} + 99");
            match stage.write(absent, &[update]) {
                Ok(reply) => changed += reply["results"][0]["rows_affected"].as_u64().unwrap_or(0),
                // A retired node refuses writes while it starts again.
                Err(_) if self.retire => {}
                Err(error) => return Err(error),
            }
            sleep(Duration::from_millis(20));
        }
        ensure!(changed > 0, "the cut-off node updated nothing");
        stage.say(format_args!("{} updated every row, and {changed} of them again", absent.name));
        Ok(())
    }

    fn delete(&self, stage: &Stage, absent: &Node, others: &[Node]) -> Result<()> {
        stage.write(&others[0], &[format!("DELETE FROM t WHERE k >= {KEPT}")])?;
        let marked = |node: &Node| Ok(stage.status(node, "/markers")? >= self.rows);
        stage.wait_on_each(
            others,
            &format!("{} rows are deleted and marked", self.rows),
            marked,
        )?;
        stage.wait_on_each(
            &others[..1],
            "status names the absent node as holding pruning back",
            |node| Ok(stage.get(node, "/v1/status")?["pruning_held_by"] == json!([absent.name])),
        )?;
        if self.retire {
            stage.post(&others[0], &format!("/v1/members/{}/retire", absent.name), &json!({}))?;
            stage.say(format_args!("it is retired"));
            return stage.wait_for_no_markers(others);
        }
        sleep(Duration::from_secs(self.hold));
        for node in others {
            ensure!(marked(node)?, "{} pruned while a member was absent", node.name);
        }
        stage.say(format_args!("the markers stayed"));
        Ok(())
    }

    fn bring_back(
        &self,
        fleet: &Fleet,
        stage: &Stage,
        absent: &Node,
        others: &[Node],
    ) -> Result<()> {
        let start = Verb::Start { names: absent.name.clone(), wait: Duration::ZERO };
        fleet.run(if self.cut_off { Verb::Heal } else { start })?;
        let began = Instant::now();
        stage.wait("the returned node drops the rows", || {
            expect_only_kept(stage, others)?;
            let count = stage.number(absent, COUNT)?;
            // A node that never stopped may show its old state, whole, until it catches up.
            let allowed = count
                .is_none_or(|count| count == KEPT || (self.cut_off && count == KEPT + self.rows));
            ensure!(allowed, "the returned node shows {count:?} rows");
            Ok(count == Some(KEPT))
        })?;
        stage.wait("all nodes are identical", || {
            let sum = |node| stage.number(node, "SELECT sum(v) FROM t");
            Ok(sum(absent)? == sum(&others[0])?)
        })?;
        let took = began.elapsed();
        stage.say(format_args!("{} caught up {took:.1?} after it returned", absent.name));
        Ok(())
    }
}

fn expect_only_kept(stage: &Stage, nodes: &[Node]) -> Result<()> {
    for node in nodes {
        let count = stage.number(node, COUNT)?;
        ensure!(count == Some(KEPT), "{} shows {count:?} rows, and {KEPT} were kept", node.name);
    }
    Ok(())
}
