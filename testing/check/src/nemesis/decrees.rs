//! What a healed fleet must get its voters to agree: retirements, and seals.

use std::{
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use serde_json::json;

use super::Nemesis;
use crate::{
    history::{Failure, FaultKind, NodeId},
    record::Node,
};

const RETIRED_WITHIN: Duration = Duration::from_secs(60);
/// The target for markers to go.
const PRUNED_WITHIN: Duration = Duration::from_secs(300);
/// How long decrees may be slow before an operator would look at the voters.
const STALLED: Duration = Duration::from_secs(25);

impl Nemesis<'_> {
    pub(super) fn retire(&mut self, node: NodeId) -> Result<()> {
        let Some(member) = self.node(node).admitted.lock().unwrap().clone() else {
            return Ok(());
        };
        self.note(FaultKind::Retire, &[node], self.recorder.log.now(), member.clone());
        if self.ask_to_retire(&member, false)?.is_err() {
            self.retiring.push(member);
        }
        Ok(())
    }

    /// Retirements that faults got in the way of must go through once the fleet is whole.
    pub(super) fn finish_retirements(&mut self) -> Result<()> {
        while let Some(member) = self.retiring.pop() {
            let what = format!("retire member {member}");
            self.await_decrees(&what, RETIRED_WITHIN, |nemesis| nemesis.retire_for_good(&member))?;
        }
        Ok(())
    }

    /// Lets the load run on a healthy fleet until the prune point has moved twice.
    pub(super) fn calm(&mut self) -> Result<()> {
        let (mut last, mut moves) = (self.prune_point(), 0);
        self.await_decrees("prune", PRUNED_WITHIN, |nemesis| {
            let point = nemesis.prune_point();
            moves += usize::from(point > last);
            last = last.max(point);
            Ok(moves >= 2)
        })
    }

    fn prune_point(&self) -> Option<u64> {
        self.present().iter().map(|node| node.status.lock().unwrap().prune_point).max()
    }

    fn await_decrees(
        &mut self,
        what: &str,
        limit: Duration,
        mut done: impl FnMut(&mut Self) -> Result<bool>,
    ) -> Result<()> {
        let began = Instant::now();
        while !done(self)? {
            ensure!(began.elapsed() < limit, "a healed fleet did not {what} in {limit:?}");
            if began.elapsed() > STALLED {
                self.help_if_documented()?;
                self.vouch_if_documented()?;
            }
            sleep(Duration::from_millis(200));
        }
        Ok(())
    }

    /// The manual: with three voters, decrees pause if one restarts while another is down. If that one is gone
    /// for good, the way out is force. With more voters, about half must have booted, and the way out is to
    /// bring it back. The fleet must itself name that cause; no other stall gets help.
    fn help_if_documented(&mut self) -> Result<()> {
        let Some(url) = self.bystander()? else { return Ok(()) };
        let http = self.recorder.http.clone();
        let Ok(reply) = self.runtime.block_on(http.get(&url, "/v1/members")) else { return Ok(()) };
        let voters: Vec<_> = reply["members"]
            .as_array()
            .into_iter()
            .flatten()
            .filter(|member| member["voter"] == true)
            .collect();
        let lost: Vec<_> = voters
            .iter()
            .filter(|voter| voter["alive"] == false)
            .filter_map(|voter| voter["id"].as_str())
            .collect();
        let (3, &[lost]) = (voters.len(), &lost[..]) else {
            let names = Vec::from_iter(voters.iter().filter_map(|it| it["name"].as_str()));
            return self.recall_awaited_voter(&url, &names);
        };
        let refusal = self.post_retire(&url, lost, false);
        let began = self.recorder.log.now();
        if format!("{refusal:?}").contains("restarted and waiting")
            && self.ask_to_retire(lost, true)?.is_ok()
        {
            self.note(FaultKind::Force, &[], began, lost.into());
        }
        Ok(())
    }

    fn recall_awaited_voter(&mut self, url: &str, voters: &[&str]) -> Result<()> {
        let is_voter = |node: &&NodeId| voters.contains(&&*self.node(**node).target.name);
        let Some(&awaited) = self.away.iter().find(is_voter) else { return Ok(()) };
        let is_other = |node: &&NodeId| **node != awaited && is_voter(node);
        let unsure = self.booted.union(&self.victims).filter(is_other).count();
        let is_documented =
            self.booted.iter().any(|it| is_other(&it)) && unsure >= voters.len() / 2;
        // Without a timeout, the node may wait for longer than this client.
        let ask = self.recorder.http.get(url, "/v1/schema?agreed=true&timeout=5");
        let refusal = || format!("{:?}", self.runtime.block_on(ask));
        let doubts_its_disk = |node: &NodeId| {
            let url = self.node(*node).target.url.clone();
            let health = self.runtime.block_on(self.recorder.http.get_any(&url, "/v1/health"));
            format!("{health:?}").contains("could be an old image, so it is waiting")
        };
        let is_named = || {
            self.booted.iter().any(doubts_its_disk) || refusal().contains("restarted and waiting")
        };
        if is_documented && is_named() {
            self.away.remove(&awaited);
            self.revive()?;
        }
        Ok(())
    }

    /// The manual: a disk that has booted may be an old image, so with two that are gone it could be the third
    /// holder of a strict write. The fleet then asks to see one of those again, or for the word that it is lost.
    fn vouch_if_documented(&mut self) -> Result<()> {
        if self.booted.is_empty() || self.victims.len() < 2 {
            return Ok(());
        }
        let Some(url) = self.bystander()? else { return Ok(()) };
        let member_of = |node: &Node| node.admitted.lock().unwrap().clone();
        let is_asked_for = |node: &NodeId| {
            let refusal = member_of(&self.node(*node)).map(|it| self.post_retire(&url, &it, false));
            format!("{refusal:?}").contains("while a third booted")
        };
        if let Some(node) = self.away.iter().copied().find(is_asked_for) {
            self.away.remove(&node);
            return self.revive();
        }
        let http = &self.recorder.http;
        let status = format!("{:?}", self.runtime.block_on(http.get(&url, "/v1/status")));
        let current = Vec::from_iter(self.recorder.nodes().iter().filter_map(|it| member_of(it)));
        for advice in status.split("meshrow member retire ").skip(1) {
            let advice = advice.split('`').next().unwrap_or_default();
            let named =
                advice.strip_suffix(" --disk-lost").into_iter().flat_map(|it| it.split(' '));
            for member in named.filter(|it| it.len() == 16 && !current.iter().any(|own| own == it))
            {
                let path = format!("/v1/members/{member}/retire?disk_lost=true");
                let outcome = self.runtime.block_on(http.post(&url, &path, &json!({}), None));
                eprintln!("said that the disk of {member} is lost: {:?}", outcome.map(drop));
            }
        }
        Ok(())
    }

    /// Uses force only on a member that is refused for running, as one is once its cut heals.
    fn retire_for_good(&mut self, member: &str) -> Result<bool> {
        let began = self.recorder.log.now();
        match self.ask_to_retire(member, false)? {
            Err(Failure::Error { message, .. }) if message.contains("is running") => {
                // Without a majority, force would also change the voters.
                let Some(url) = self.bystander()? else { return Ok(false) };
                if self.catch_up_on_decrees(&url).is_err() {
                    return Ok(false);
                }
                let outcome = self.post_retire(&url, member, true);
                self.note(FaultKind::Force, &[], began, member.into());
                Ok(outcome.is_ok())
            }
            outcome => Ok(outcome.is_ok()),
        }
    }

    /// Succeeds once a member that has served is certainly gone.
    pub(super) fn ask_to_retire(
        &mut self,
        member: &str,
        force: bool,
    ) -> Result<Result<(), Failure>> {
        let Some(url) = self.bystander()? else { return Ok(Err(Failure::Unreachable)) };
        let is_unknown = |failure: &Failure| failure.code() == "not_found";
        Ok(match self.post_retire(&url, member, force) {
            // The node may not have heard of the admission yet.
            Err(failure) if is_unknown(&failure) => self.catch_up_on_decrees(&url).and_then(|()| {
                self.post_retire(&url, member, force)
                    .or_else(|it| if is_unknown(&it) { Ok(()) } else { Err(it) })
            }),
            outcome => outcome,
        })
    }

    fn post_retire(&self, url: &str, member: &str, force: bool) -> Result<(), Failure> {
        let path = format!("/v1/members/{member}/retire?force={force}");
        self.runtime.block_on(self.recorder.http.post(url, &path, &json!({}), None)).map(drop)
    }

    fn catch_up_on_decrees(&self, url: &str) -> Result<(), Failure> {
        self.runtime.block_on(self.recorder.http.get(url, "/v1/schema?agreed=true")).map(drop)
    }

    /// The URL of a running node that has lost nothing in this round.
    fn bystander(&mut self) -> Result<Option<String>> {
        let node = self.running()?.into_iter().find(|node| !self.victims.contains(node));
        Ok(node.map(|node| self.node(node).target.url.clone()))
    }
}
