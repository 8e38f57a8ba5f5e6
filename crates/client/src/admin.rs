//! An operator's requests: health, members, backups and stranded writes.

use meshrow_api::{
    Chosen, Compacted, Digest, Evicted, Health, IssuedTicket, Members, Retired, Status, Stranded,
    StrandedOutcome, Verify,
};

use crate::client::{PROMPT, SLOW, flag, list};
use crate::{Backup, Client, Error};

impl Client {
    /// Succeeds once the node answers queries.
    pub async fn health(&self) -> Result<Health, Error> {
        self.get("health", PROMPT).await
    }

    /// The node's state, peers and counters.
    pub async fn status(&self) -> Result<Status, Error> {
        self.get("status", PROMPT).await
    }

    /// The queries, streams and sessions on this node that the access token may see.
    pub async fn activity(&self) -> Result<meshrow_api::Activities, Error> {
        self.get("activity", PROMPT).await
    }

    /// Stops one of those. A session loses only the statement that it is running.
    pub async fn cancel(&self, id: i32) -> Result<(), Error> {
        let request = self.http.post(self.url(&["activity", &id.to_string(), "cancel"], &[]));
        self.call::<serde::de::IgnoredAny>(request, PROMPT).await.map(drop)
    }

    /// Scans this node's contents.
    pub async fn digest(&self) -> Result<Digest, Error> {
        self.get("digest", SLOW).await
    }

    /// Scans and compares every member's contents.
    pub async fn verify(&self) -> Result<Verify, Error> {
        self.verify_except(&[], &[]).await
    }

    /// The same, without these members, and without those in these regions.
    pub async fn verify_except(
        &self,
        members: &[String],
        regions: &[String],
    ) -> Result<Verify, Error> {
        let settings = [list("except", members), list("except_region", regions)];
        self.call(self.http.get(self.url(&["verify"], &settings)), SLOW).await
    }

    /// Has every member take this one's rows of a table, where its own differ, and serve it again.
    pub async fn choose(&self, member: &str, table: &str) -> Result<Chosen, Error> {
        self.call(self.http.post(self.url(&["members", member, "choose", table], &[])), SLOW).await
    }

    /// Makes a backup of the node, and starts to download it.
    pub async fn backup(&self) -> Result<Backup, Error> {
        Backup::new(self.send(self.http.get(self.url(&["backup"], &[])), SLOW).await?)
    }

    /// The fleet's members, as this node knows them.
    pub async fn members(&self) -> Result<Members, Error> {
        self.get("members", PROMPT).await
    }

    /// Retires a member, by name or id. `force` is for when most voters are gone for good.
    pub async fn retire(&self, member: &str, force: bool) -> Result<Retired, Error> {
        let url = self.url(&["members", member, "retire"], &[flag("force", force)]);
        self.call(self.http.post(url), SLOW).await
    }

    /// Retires a member and any `others` whose disks are gone for good, even if a strict write may have
    /// gone with them. Unlike force, this needs a majority of the voters, and is refused while one runs.
    pub async fn retire_lost(&self, member: &str, others: &[String]) -> Result<Retired, Error> {
        let gone = (!others.is_empty()).then(|| others.join(","));
        let settings = [flag("disk_lost", true), ("gone", gone)];
        self.call(self.http.post(self.url(&["members", member, "retire"], &settings)), SLOW).await
    }

    /// Has this node hand its writes and its seat to the others, and leave the fleet for good.
    pub async fn leave(&self) -> Result<Retired, Error> {
        self.call(self.http.post(self.url(&["leave"], &[])), SLOW).await
    }

    /// Retires a member with force, and says which others are gone for good too. Without a majority,
    /// force is refused while any member is silent that is neither a voter nor one of those.
    pub async fn retire_among(&self, member: &str, gone: &[String]) -> Result<Retired, Error> {
        let settings = [flag("force", true), ("gone", Some(gone.join(",")))];
        self.call(self.http.post(self.url(&["members", member, "retire"], &settings)), SLOW).await
    }

    /// Retires a member, running or not, and revokes its key. With `gone` it uses force, as
    /// [`retire_among`](Self::retire_among) does.
    pub async fn evict(&self, member: &str, gone: Option<&[String]>) -> Result<Evicted, Error> {
        let settings = [flag("force", gone.is_some()), ("gone", gone.map(|it| it.join(",")))];
        self.call(self.http.post(self.url(&["members", member, "evict"], &settings)), SLOW).await
    }

    /// Evicts a member whose disk is gone for good, as [`retire_lost`](Self::retire_lost) retires one.
    pub async fn evict_lost(&self, member: &str) -> Result<Evicted, Error> {
        let url = self.url(&["members", member, "evict"], &[flag("disk_lost", true)]);
        self.call(self.http.post(url), SLOW).await
    }

    /// Makes a ticket, with which nodes can join a fleet that has evicted a member.
    pub async fn issue_ticket(&self, revoke_others: bool) -> Result<IssuedTicket, Error> {
        let url = self.url(&["tickets"], &[flag("revoke_others", revoke_others)]);
        self.call(self.http.post(url), SLOW).await
    }

    /// The writes that this node held and the fleet closed out.
    pub async fn stranded(&self) -> Result<Stranded, Error> {
        self.get("stranded", SLOW).await
    }

    /// Writes the stranded transactions again, as new ones. It skips those that might overwrite a
    /// newer value or revive a row.
    pub async fn replay_stranded(&self) -> Result<StrandedOutcome, Error> {
        self.replay_stranded_with(false, &[]).await
    }

    /// Writes all the stranded transactions again, whatever the fleet has done since.
    pub async fn force_stranded(&self) -> Result<StrandedOutcome, Error> {
        self.replay_stranded_with(true, &[]).await
    }

    /// Replays them after `renames`, which those that an earlier release stranded cannot follow
    /// unaided. Each is `OLD=NEW` for a table, or `TABLE.OLD=NEW` for a column.
    pub async fn replay_stranded_with(
        &self,
        force: bool,
        renames: &[String],
    ) -> Result<StrandedOutcome, Error> {
        let renamed = (!renames.is_empty()).then(|| renames.join(","));
        let url = self.url(&["stranded", "replay"], &[flag("force", force), ("renamed", renamed)]);
        self.call(self.http.post(url), SLOW).await
    }

    /// Forgets the stranded transactions for good.
    pub async fn discard_stranded(&self) -> Result<StrandedOutcome, Error> {
        self.call(self.http.post(self.url(&["stranded", "discard"], &[])), SLOW).await
    }

    /// Gives back the space of deleted rows in the node's file.
    pub async fn compact(&self) -> Result<Compacted, Error> {
        self.call(self.http.post(self.url(&["compact"], &[])), SLOW).await
    }
}
