//! The phases whose trouble is a bad link. The usual writes go on, and nothing is excused.

use std::time::Duration;

use anyhow::Result;
use meshrow_fleet::{Bottleneck, Cut, Verb};
use tokio::time::sleep_until;

use super::{Scene, Trouble};
use crate::Action;

/// A flapping link is down for this long, and then up for as long.
const FLAP: Duration = Duration::from_secs(2);

impl Scene<'_> {
    /// One region loses packets each way.
    pub async fn loss(&self) -> Result<Trouble> {
        let loss_percent = self.run.options.loss_percent;
        self.bottleneck(Bottleneck { loss_percent, ..Bottleneck::default() }).await
    }

    /// All of one region's traffic shares one thin link.
    pub async fn thin(&self) -> Result<Trouble> {
        self.bottleneck(Bottleneck { mbit: self.run.options.thin_mbit, ..Bottleneck::default() })
            .await
    }

    /// The first two regions cannot reach each other, though the rest reach both.
    pub async fn cut(&self) -> Result<Trouble> {
        self.endure(self.partial_cut(), self.at..self.usual_end()).await?;
        self.converge(Vec::new(), self.usual_end()).await
    }

    pub async fn flap(&self) -> Result<Trouble> {
        let (mut down, end) = (self.at, self.usual_end());
        while down < end {
            self.endure(self.partial_cut(), down..end.min(down + FLAP)).await?;
            down += 2 * FLAP;
        }
        self.converge(Vec::new(), end).await
    }

    /// It is at a region without a busy writer if there is one, so that more comes in than goes out.
    async fn bottleneck(&self, link: Bottleneck) -> Result<Trouble> {
        let (run, mut regions) = (self.run, self.run.fleet.regions());
        let region_of = |node: &usize| &*run.fleet.members[run.writer_for(*node)].host.region;
        regions.sort_by_key(|it| run.data.busy_nodes().iter().any(|node| region_of(node) == *it));
        let link = Bottleneck { at: regions[0].into(), ..link };
        self.endure(Verb::Bottleneck(link), self.at..self.usual_end()).await?;
        self.converge(Vec::new(), self.usual_end()).await
    }

    fn partial_cut(&self) -> Verb {
        let [from, to] = [0, 1].map(|at| vec![self.run.fleet.regions()[at].into()]);
        Verb::Cut(Cut { from, to, one_way: false })
    }

    async fn endure(&self, fault: Verb, during: std::ops::Range<Duration>) -> Result<()> {
        sleep_until(self.run.start + during.start).await;
        self.faults.spoil_links(fault).await?;
        sleep_until(self.run.start + during.end).await;
        self.faults.act(Action::Heal, &[]).await
    }
}
