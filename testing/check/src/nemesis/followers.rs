//! Faults of followers. One comes with each fault of the members.

use std::{collections::BTreeMap, fs, thread::sleep, time::Duration};

use anyhow::Result;
use meshrow_fleet::{Cut, Verb};
use serde_json::json;

use super::{Deck, Nemesis, disks::Image};
use crate::history::{FaultKind, NodeId};

#[derive(Debug, Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum OfFollowers {
    Kill,
    Stop,
    Pause,
    Isolate,
    /// Cuts it off from the upstream that it is following
    CutUpstream,
    /// Cuts it off, and restarts it
    RestartAlone,
    /// Kills it, and takes away what a boot would
    Boot,
    Wipe,
    RollBack,
    /// Tells it to pause
    Hold,
}

/// How a follower is brought back.
#[derive(Clone, Copy)]
enum Remedy {
    Start,
    Resume,
    Release,
}

/// It has a generator of its own, so that a seed gives the members the same faults with and without followers.
pub(super) struct Followers {
    deck: Deck<OfFollowers>,
    rng: fastrand::Rng,
    down: BTreeMap<NodeId, Remedy>,
    images: BTreeMap<NodeId, Image>,
}

impl Followers {
    pub fn new(only: &[OfFollowers], seed: u64) -> Followers {
        let rng = fastrand::Rng::with_seed(!seed);
        Followers { deck: Deck::new(only), rng, down: BTreeMap::new(), images: BTreeMap::new() }
    }
}

impl Nemesis<'_> {
    pub(super) fn trouble_a_follower(&mut self) -> Result<()> {
        let all = Vec::from_iter(self.recorder.followers().iter().map(|it| it.id));
        if self.followers.rng.bool() || self.followers.down.len() * 2 >= all.len() {
            self.revive_followers()?;
        }
        let Followers { deck, rng, down, .. } = &mut self.followers;
        let running = Vec::from_iter(all.into_iter().filter(|it| !down.contains_key(it)));
        let Some(node) = rng.choice(running) else { return Ok(()) };
        let (fault, name, target) = (deck.draw(rng), self.names(&[node]), self.node(node));
        let kill = |this: &Self| this.apply(FaultKind::Kill, &[node], Verb::Kill(name.clone()));
        let remedy = match fault {
            OfFollowers::Kill => kill(self).map(|()| Remedy::Start),
            OfFollowers::Stop => {
                self.apply(FaultKind::Stop, &[node], Verb::Stop(name)).map(|()| Remedy::Start)
            }
            OfFollowers::Pause => {
                self.apply(FaultKind::Pause, &[node], Verb::Pause(name)).map(|()| Remedy::Resume)
            }
            OfFollowers::Isolate => return self.cut_follower(node, None),
            OfFollowers::CutUpstream => {
                let url =
                    target.status.lock().unwrap().following.clone().and_then(|it| it.upstream);
                return self
                    .cut_follower(node, url.and_then(|it| Some(it.rsplit_once('#')?.1.into())));
            }
            OfFollowers::RestartAlone => {
                return kill(self).and_then(|()| self.start_alone(node));
            }
            OfFollowers::Boot => {
                let id = target.admitted.lock().unwrap().clone().unwrap_or_default();
                kill(self)?;
                self.record(FaultKind::Boot, &[node], String::new(), || forget_mark(&id))
                    .map(|()| Remedy::Start)
            }
            OfFollowers::Wipe => {
                kill(self)?;
                let _closed = target.files.lock().unwrap();
                self.apply(FaultKind::Wipe, &[node], Verb::Wipe { names: name, wait: None })
                    .map(|()| Remedy::Start)
            }
            OfFollowers::RollBack => {
                let image = match self.followers.images.remove(&node) {
                    Some(image) => image,
                    None => {
                        let image = self.image(node)?;
                        self.note(
                            FaultKind::Imaged,
                            &[node],
                            self.recorder.log.now(),
                            String::new(),
                        );
                        sleep(Duration::from_secs(1));
                        image
                    }
                };
                kill(self)?;
                let (dir, _closed) = (self.fleet.node(&name)?.dir, target.files.lock().unwrap());
                self.followers.images.insert(node, Image::take(&dir)?);
                let age = format!("from {:.0?} ago", image.age());
                self.record(FaultKind::RolledBackDisk, &[node], age, || image.roll_back(&dir))?;
                self.note(FaultKind::Imaged, &[node], self.recorder.log.now(), String::new());
                Ok(Remedy::Start)
            }
            OfFollowers::Hold => {
                self.note(FaultKind::Hold, &[node], self.recorder.log.now(), String::new());
                self.order(node, "pause").or(Ok(())).map(|()| Remedy::Release)
            }
        };
        let remedy = remedy?;
        // With an upstream in reach, it would catch up before any client could ask.
        if matches!(fault, OfFollowers::Boot | OfFollowers::RollBack) && self.followers.rng.bool() {
            return self.start_alone(node);
        }
        self.followers.down.insert(node, remedy);
        Ok(())
    }

    fn start_alone(&mut self, node: NodeId) -> Result<()> {
        self.cut_follower(node, None)?;
        let start = Verb::Start { names: self.names(&[node]), wait: Duration::ZERO };
        self.apply(FaultKind::Start, &[node], start)
    }

    fn cut_follower(&mut self, node: NodeId, upstream: Option<String>) -> Result<()> {
        let kind = if upstream.is_some() { FaultKind::PartialCut } else { FaultKind::Partition };
        let cut =
            Cut { from: vec![self.names(&[node])], to: Vec::from_iter(upstream), one_way: false };
        self.cuts += 1;
        self.record(kind, &[node], cut.to.concat(), || self.fleet.cut(cut).map(drop))
    }

    fn order(&self, node: NodeId, order: &str) -> Result<()> {
        let (url, path) = (&self.node(node).target.url, format!("/v1/follow/{order}"));
        let ask = || self.runtime.block_on(self.recorder.http.post(url, &path, &json!(null), None));
        // It may have only just been started.
        let again = |_| {
            sleep(Duration::from_millis(200));
            ask()
        };
        (0..50)
            .fold(ask(), |reply, _| reply.or_else(again))
            .map(drop)
            .map_err(|failure| anyhow::anyhow!("{url}{path} failed: {failure:?}"))
    }

    pub(super) fn revive_followers(&mut self) -> Result<()> {
        for (node, remedy) in std::mem::take(&mut self.followers.down) {
            let names = self.names(&[node]);
            match remedy {
                Remedy::Start => self.apply(
                    FaultKind::Start,
                    &[node],
                    Verb::Start { names, wait: Duration::ZERO },
                ),
                Remedy::Resume => self.apply(FaultKind::Resume, &[node], Verb::Resume(names)),
                Remedy::Release => self.order(node, "resume"),
            }?;
        }
        Ok(())
    }
}

/// As the manual says, a node's mark is a file in shared memory whose name ends with its id.
pub(super) fn forget_mark(id: &str) -> Result<()> {
    for entry in fs::read_dir("/dev/shm")? {
        let path = entry?.path();
        if path.to_string_lossy().ends_with(&format!("-{id}")) && !id.is_empty() {
            fs::remove_file(path)?;
        }
    }
    Ok(())
}
