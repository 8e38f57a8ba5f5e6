//! Compares every member's contents, by asking each for its digest over the peer links.

use std::collections::BTreeSet;
use std::time::Duration;

use meshrow_api::{ApiError, Digest, VerifiedNode, Verify};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};

use super::status::by_name;
use super::{Except, Node, Urgency, allowed};

const VERIFY_TIME: Duration = Duration::from_secs(600);

impl Node {
    /// Scans this node's contents.
    pub async fn digest(&self) -> Result<Digest, ApiError> {
        let node = self.clone();
        self.scan(move || Ok(node.readers()?.digest()?)).await
    }

    /// A scan that waits leaves with its caller. One that has begun keeps its turn to the end.
    async fn scan<T: Send + 'static>(
        &self,
        scan: impl FnOnce() -> Result<T, ApiError> + Send + 'static,
    ) -> Result<T, ApiError> {
        let turn = self.0.scanning.clone().lock_owned().await;
        self.unblock_as(Urgency::Bulk, move || {
            let _turn = turn;
            scan()
        })
        .await
    }

    /// Scans every member's contents, and names those that differ from the most common.
    pub async fn verify(
        &self,
        except: &Except,
        timeout: Option<Duration>,
    ) -> Result<Verify, ApiError> {
        self.readers()?;
        let deadline = Instant::now() + allowed(timeout, VERIFY_TIME);
        let left_out = self.left_out(except)?;
        let mut members: Vec<_> = self.0.disk.with_fleet_state(|fleet_state| {
            fleet_state.members().map(|(id, member)| (id, member.member_info.clone())).collect()
        });
        let mut other_side = self.other_side().await;
        other_side.retain(|id, _| !left_out.contains(id));
        let left_out = members.extract_if(.., |(id, _)| left_out.contains(id));
        let mut left_out = Vec::from_iter(left_out.map(|(_, it)| it.name));
        left_out.sort_by(|a, b| by_name(a).cmp(&by_name(b)));
        let mut answers = JoinSet::new();
        for (id, member_info) in
            members.iter().filter(|(id, _)| !other_side.contains_key(id)).cloned()
        {
            let node = self.clone();
            answers.spawn(async move {
                let digest = timeout_at(deadline, node.digest_of(id, member_info.address)).await;
                let digest = digest.unwrap_or_else(|_| Err("its scan took too long".into()));
                let error = digest.as_ref().err().cloned();
                VerifiedNode {
                    name: member_info.name,
                    digest: digest.ok(),
                    error,
                    differs: Vec::new(),
                }
            });
        }
        let forked = other_side.iter().map(|(id, address)| {
            let member_info =
                members.iter().find(|(member, _)| member == id).map(|(_, member_info)| member_info);
            VerifiedNode {
                name: member_info
                    .map_or_else(|| id.to_string(), |member_info| member_info.name.clone()),
                error: Some(format!("it is on the other side of a fork, at {address}")),
                ..VerifiedNode::default()
            }
        });
        let nodes = answers.join_all().await.into_iter().chain(forked).collect();
        Ok(Verify { left_out, ..compare(nodes) })
    }

    pub(super) async fn own_digest(&self) -> Result<Digest, String> {
        self.check_structure().await?;
        self.digest().await.map_err(|error| error.error)
    }

    /// A wrong index or a misordered tree leaves the digest as it is.
    async fn check_structure(&self) -> Result<(), String> {
        self.readers().map_err(|error| error.error)?;
        let Some(run) = self.0.engine.inspect(|running| running.run.clone()).await else {
            return Err("its indexes cannot be checked while its storage is failing".into());
        };
        match self.scan(move || Ok(run.check_structure())).await.map_err(|error| error.error)? {
            Err(meshrow_disk::Error::Damaged(fault)) => Err(format!("it is damaged: {fault}")),
            Err(error) => Err(format!("its indexes could not be checked: {error}")),
            Ok(()) => Ok(()),
        }
    }
}

fn compare(mut nodes: Vec<VerifiedNode>) -> Verify {
    nodes.sort_by(|a, b| by_name(&a.name).cmp(&by_name(&b.name)));
    let digests: Vec<_> = nodes.iter().filter_map(|node| node.digest.as_ref()).collect();
    let copies = |digest: &&Digest| digests.iter().filter(|other| *other == digest).count();
    let common = digests.iter().copied().rev().max_by_key(copies).cloned().unwrap_or_default();
    for node in &mut nodes {
        let Some(digest) = &node.digest else { continue };
        let tables: BTreeSet<_> = digest.tables.keys().chain(common.tables.keys()).collect();
        let tables = tables.into_iter().filter(|t| digest.tables.get(*t) != common.tables.get(*t));
        let schema = (digest.schema != common.schema).then(|| "(schema)".to_owned());
        node.differs = schema.into_iter().chain(tables.cloned()).collect();
    }
    let identical = nodes.iter().all(|node| node.digest.is_some() && node.differs.is_empty());
    Verify { identical, nodes, left_out: Vec::new() }
}

#[cfg(test)]
mod tests {
    use meshrow_api::TableDigest;

    use super::*;

    fn node(name: &str, hash: Option<&str>) -> VerifiedNode {
        let digest = hash.map(|hash| Digest {
            schema: "s".into(),
            tables: [("t".into(), TableDigest { rows: 1, hash: hash.into() })].into(),
        });
        VerifiedNode { name: name.into(), digest, ..VerifiedNode::default() }
    }

    #[test]
    fn the_odd_one_out_is_named_with_its_table() {
        let verify =
            compare(vec![node("a", Some("x")), node("b", Some("y")), node("c", Some("y"))]);
        let differs: Vec<_> = verify.nodes.iter().map(|node| node.differs.join(",")).collect();
        assert_eq!((verify.identical, differs), (false, vec!["t".into(), "".into(), "".into()]));
    }

    #[test]
    fn a_silent_member_means_the_fleet_is_not_known_to_be_identical() {
        assert!(compare(vec![node("a", Some("x")), node("b", Some("x"))]).identical);
        assert!(!compare(vec![node("a", Some("x")), node("b", None)]).identical);
    }
}
