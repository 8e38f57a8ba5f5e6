//! A history, arranged for the checks. Nothing here passes judgement.

pub mod contest;
mod cover;
mod followers;
mod live;
mod outside;
mod timeline;
mod txn;
mod view;

use std::{collections::HashMap, sync::Arc};

use anyhow::{Context, Result, bail, ensure};

pub use outside::Outside;
pub use timeline::{Life, Loss, Timeline};
pub use txn::{Fate, Stamp, Txn};
pub use view::{Ending, Holder, View};

use crate::history::{
    Boundary, Crowding, Echo, Event, FORMAT, Failure, Id, Migration, NEWEST, NodeId, Read, SECOND,
    Schema, Settle, Staleness, Swept, Time, Undone, Via, Wait,
};

#[derive(Default)]
pub struct Model {
    pub seed: u64,
    pub sees_faults: bool,
    /// The timeline has every fault, whoever made them.
    pub knows_faults: bool,
    pub names: Vec<String>,
    pub regions: Vec<Option<String>>,
    txns: Vec<Option<Txn>>,
    /// Each stream's transactions that are certainly committed, in order.
    pub streams: Vec<Vec<Id>>,
    /// Each node's answers, in order. They never overlap.
    pub views: Vec<Vec<View>>,
    pub failed_reads: Vec<(Read, Failure)>,
    pub boundaries: Vec<Boundary>,
    pub migrations: Vec<Migration>,
    pub claims_altered: Vec<Migration>,
    pub echoes: Vec<Echo>,
    crowding: Vec<Crowding>,
    pub waits: Vec<Wait>,
    pub stalenesses: Vec<Staleness>,
    /// Where in `views` the answers that have a token are.
    answers: HashMap<Id, (NodeId, usize)>,
    /// Where in `boundaries` those that have a token are.
    steps: HashMap<Id, usize>,
    pub claims: Vec<crate::history::Claim>,
    pub swept: Vec<Swept>,
    pub undone: Vec<Undone>,
    pub settles: Vec<Settle>,
    /// Empty if no node answered at the end.
    pub endings: Vec<Ending>,
    pub timeline: Timeline,
    /// If the history has followers, a model that has them too, and the first one's number there.
    pub with_followers: Option<(Box<Model>, NodeId)>,
}

impl Model {
    pub fn new(events: Vec<Event>, outside: &Outside) -> Result<Model> {
        if !followers::has_followers(&events) {
            return Model::of_nodes(events, outside);
        }
        let members = Model::of_nodes(followers::of_members(&events), outside)?;
        let (events, first) = followers::of_all(events);
        Ok(Model {
            with_followers: Some((Box::new(Model::of_nodes(events, outside)?), first)),
            ..members
        })
    }

    fn of_nodes(events: Vec<Event>, outside: &Outside) -> Result<Model> {
        let mut model = Model::default();
        let Some(&Event::Start { format, seed, unix_ms, sees_faults }) = events.first() else {
            bail!("the history has no start");
        };
        ensure!(
            format == FORMAT,
            "the history has format {format}, and this program reads {FORMAT}"
        );
        (model.seed, model.sees_faults) = (seed, sees_faults);
        for event in &events {
            match event {
                Event::Node { name, region, .. } => {
                    model.names.push(name.clone());
                    model.regions.push(region.clone());
                }
                Event::Fault(fault) => model.timeline.faults.push(fault.clone()),
                Event::Status(status) => model.timeline.statuses.push(status.clone()),
                _ => {}
            }
        }
        model.knows_faults = sees_faults || !outside.fault.is_empty();
        let told = outside.fault.iter().map(|fault| fault.in_history(unix_ms, &model.names));
        model.timeline.faults.extend(told);
        let (destroyed, replaced) =
            (model.find(&outside.destroyed)?, model.find(&outside.replaced)?);
        model.timeline.index(model.names.len(), destroyed, &replaced);
        model.views.resize_with(model.names.len(), Vec::new);
        let mut latest = HashMap::new();
        for event in events {
            match event {
                Event::Write(write) => {
                    let id = write.id as usize;
                    model.txns.resize_with(model.txns.len().max(id + 1), || None);
                    model.txns[id].get_or_insert_with(|| Txn::new(&write)).attempts.push(write);
                }
                Event::Read(read) => model.add_read(read, &mut latest),
                Event::Boundary(boundary) => {
                    model.steps.extend(boundary.id.map(|id| (id, model.boundaries.len())));
                    model.boundaries.push(boundary);
                }
                Event::Migration(migration) => model.migrations.push(migration),
                Event::ClaimsAltered(migration) => model.claims_altered.push(migration),
                Event::Echo(echo) => model.echoes.push(echo),
                Event::Wait(wait) => model.waits.push(wait),
                Event::Staleness(staleness) => model.stalenesses.push(staleness),
                Event::Crowding(second) => model.crowding.push(second),
                Event::Claim(claim) => model.claims.push(claim),
                Event::Swept(swept) => model.swept.push(swept),
                Event::Undone(undone) => model.undone.push(undone),
                Event::Settle(settle) => model.settles.push(settle),
                Event::Contents(contents) => model.endings.push(Ending::new(contents)),
                _ => {}
            }
        }
        // A fleet that has ended in silence gets a verdict too.
        let last_scan = model.settles.last().and_then(|it| it.scans.last());
        ensure!(
            !model.endings.is_empty()
                || last_scan.is_some_and(|it| it.hashes.values().any(Result::is_err)),
            "the history has no final contents: the run was cut short"
        );
        model.conclude_txns()?;
        Ok(model)
    }

    fn find(&self, names: &[String]) -> Result<Vec<NodeId>> {
        let find = |name| {
            let found = self.names.iter().position(|known| known == name);
            found.with_context(|| {
                format!("no node is named `{name}`; there are {}", self.names.join(", "))
            })
        };
        names.iter().map(find).collect()
    }

    fn add_read(
        &mut self,
        mut read: Read,
        latest: &mut HashMap<NodeId, (Vec<[Id; NEWEST]>, Arc<Schema>)>,
    ) {
        let mut seen = match std::mem::replace(&mut read.reply, Err(Failure::Unreachable)) {
            Ok(seen) => seen,
            Err(failure) => return self.failed_reads.push((read, failure)),
        };
        let (newest, schema) = latest.entry(read.node).or_default();
        for (stream, ids) in std::mem::take(&mut seen.opened) {
            newest.resize(newest.len().max(stream + 1), [0; NEWEST]);
            newest[stream] = std::array::from_fn(|index| ids.get(index).copied().unwrap_or(0));
        }
        if let Some(changed) = seen.schema.take() {
            *schema = Arc::new(changed);
        }
        let views = &mut self.views[read.node];
        // A file read counts only if its node has run on since an answer; otherwise it may be of an old disk.
        let asked =
            views.last().filter(|_| read.via == Via::File).map_or(read.sent, |view| view.sent);
        let life = self.timeline.life(read.node, asked, read.done);
        if read.via != Via::File || self.timeline.undisturbed(read.node, asked, read.done) {
            self.answers.extend(read.id.map(|id| (id, (read.node, views.len()))));
            views.push(View::new(&read, life, newest.clone(), seen, schema.clone()));
        }
    }

    fn conclude_txns(&mut self) -> Result<()> {
        for txn in self.txns.iter_mut().flatten() {
            txn.conclude(&self.timeline)?;
            self.streams.resize_with(self.streams.len().max(txn.stream + 1), Vec::new);
            if txn.fate == Fate::Committed {
                self.streams[txn.stream].push(txn.id);
            }
        }
        Ok(())
    }

    pub fn txn(&self, id: Id) -> Option<&Txn> {
        self.txns.get(id as usize)?.as_ref()
    }

    pub fn txns(&self) -> impl Iterator<Item = &Txn> {
        self.txns.iter().flatten()
    }

    pub fn all_views(&self) -> impl Iterator<Item = &View> {
        self.views.iter().flatten()
    }

    /// The node's last answer that ended before this time.
    pub fn view_before(&self, node: NodeId, time: Time) -> Option<&View> {
        let views = &self.views[node];
        views[..views.partition_point(|view| view.done < time)].last()
    }

    /// The node's first answer to a read that was sent after `to`, if it has had one life since `from`.
    pub fn view_after(&self, node: NodeId, from: Time, to: Time) -> Option<&View> {
        let views = &self.views[node];
        let next = views.get(views.partition_point(|view| view.sent < to));
        next.filter(|view| self.timeline.life(node, from, view.done).is_some())
    }

    /// Each stream's first committed transaction that the answer lacks.
    pub fn lacking<'a>(&'a self, view: &View) -> impl Iterator<Item = &'a Txn> {
        self.streams.iter().enumerate().filter_map(|(stream, committed)| {
            let newest = view.newest_of(stream);
            let from = committed.partition_point(|&id| id < newest[NEWEST - 1]);
            self.txn(*committed[from..].iter().find(|id| !newest.contains(id))?)
        })
    }

    /// Every answer, and then the final contents.
    pub fn holders(&self) -> impl Iterator<Item = &dyn Holder> {
        let views = self.all_views().map(|view| view as &dyn Holder);
        views.chain(self.endings.iter().map(|ending| ending as &dyn Holder))
    }

    /// How many times longer than on an idle machine the recorder's work took between these times.
    pub fn slowdown(&self, from: Time, to: Time) -> u64 {
        let during = self.crowding.iter().filter(|it| (from..to + SECOND).contains(&it.at));
        let (ran, waited) = during.fold((1, 0), |sum, it| (sum.0 + it.ran, sum.1 + it.waited));
        1 + waited / ran
    }

    /// Names a transaction in a finding.
    pub fn describe(&self, id: Id) -> String {
        let Some(txn) = self.txn(id) else { return format!("transaction {id}, which nobody sent") };
        let last = &txn.attempts[txn.attempts.len() - 1];
        let outcome =
            last.token().or(last.reply.as_ref().err().map(Failure::code)).unwrap_or_default();
        let (node, sent) = (&self.names[txn.node], seconds(txn.sent));
        format!("transaction {id} (stream {} on {node}, sent at {sent}, {outcome})", txn.stream)
    }
}

pub fn seconds(time: Time) -> String {
    format!("{:.3} s", time as f64 / SECOND as f64)
}
