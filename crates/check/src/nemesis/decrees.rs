//! What a healed fleet must get its voters to agree: retirements, and seals.

use std::{
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use serde_json::json;

use super::Nemesis;
use crate::history::{FaultKind, NodeId};

const RETIRED_WITHIN: Duration = Duration::from_secs(60);
/// The target for markers to go.
const PRUNED_WITHIN: Duration = Duration::from_secs(300);
/// How long decrees may be slow before an operator would look at the voters.
const STALLED: Duration = Duration::from_secs(25);

impl Nemesis<'_> {
    pub(super) fn retire(&mut self, node: NodeId) -> Result<()> {
        let Some(member) = self.node(node).status.lock().unwrap().member.clone() else {
            return Ok(());
        };
        self.note(FaultKind::Retire, &[node], self.recorder.log.now(), member.clone());
        if !self.ask_to_retire(&member, false)? {
            self.retiring.push(member);
        }
        Ok(())
    }

    /// Retirements that faults got in the way of must go through once the fleet is whole.
    pub(super) fn finish_retirements(&mut self) -> Result<()> {
        while let Some(member) = self.retiring.pop() {
            let what = format!("retire member {member}");
            self.await_decrees(&what, RETIRED_WITHIN, |nemesis| {
                nemesis.ask_to_retire(&member, false)
            })?;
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
                self.force_if_documented()?;
                self.force_if_status_asks()?;
            }
            sleep(Duration::from_millis(200));
        }
        Ok(())
    }

    /// The manual: with three voters, decrees pause if one restarts while another is down. If that one is gone
    /// for good, the way out is force. The fleet must itself name that cause; no other stall gets help.
    fn force_if_documented(&mut self) -> Result<()> {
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
        let (3, &[lost]) = (voters.len(), &lost[..]) else { return Ok(()) };
        let refusal = self.runtime.block_on(http.post(
            &url,
            &format!("/v1/members/{lost}/retire"),
            &json!({}),
            None,
        ));
        let began = self.recorder.log.now();
        if format!("{refusal:?}").contains("restarted and waiting")
            && self.ask_to_retire(lost, true)?
        {
            self.note(FaultKind::Force, &[], began, lost.into());
        }
        Ok(())
    }

    /// The manual: three members that were replaced together are retired only by force, and status names them.
    fn force_if_status_asks(&mut self) -> Result<()> {
        let Some(url) = self.bystander()? else { return Ok(()) };
        let status = self.runtime.block_on(self.recorder.http.get(&url, "/v1/status"));
        let warnings = status.map(|status| status["warnings"].to_string()).unwrap_or_default();
        let advice = warnings.split_once("replaced together").and_then(|it| it.1.split('`').nth(1));
        let ids = advice
            .and_then(|it| it.strip_prefix("meshrow member retire ")?.strip_suffix(" --force"));
        ids.into_iter()
            .flat_map(str::split_whitespace)
            .try_for_each(|id| self.ask_to_retire(id, true).map(drop))
    }

    /// True once the member is certainly gone.
    fn ask_to_retire(&mut self, member: &str, force: bool) -> Result<bool> {
        let Some(url) = self.bystander()? else { return Ok(false) };
        let path = format!("/v1/members/{member}/retire?force={force}");
        let reply = self.runtime.block_on(self.recorder.http.post(&url, &path, &json!({}), None));
        Ok(reply.err().is_none_or(|failure| failure.code() == "not_found"))
    }

    /// The URL of a running node that has lost nothing in this round.
    fn bystander(&mut self) -> Result<Option<String>> {
        let node = self.running()?.into_iter().find(|node| !self.victims.contains(node));
        Ok(node.map(|node| self.node(node).target.url.clone()))
    }
}
