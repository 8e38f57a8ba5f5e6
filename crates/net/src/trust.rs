//! Which peers the transport talks to. That can change while connections are open.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Address, PublicKey, Secret, Shared, lock};

/// Asks more of peers than the fleet secret.
pub trait Judge: Send + Sync {
    /// What this node shows in its handshakes, for its peers' judges.
    fn credentials(&self) -> Vec<u8>;

    /// The peer has proved that it has this key.
    fn judge(&self, key: PublicKey, credentials: &[u8]) -> Result<(), Refusal>;

    /// The member that these credentials name. It is asked after a [`Refusal::Forked`].
    fn member_in(&self, _credentials: &[u8]) -> Option<u64> {
        None
    }
}

/// Why a judge turns a peer away.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    Unknown,
    /// With the id of the member that the key belonged to.
    Retired(u64),
    Evicted,
    /// The judge's own node is.
    SelfEvicted,
    /// The peer was retired, but only on the judge's side of a fork. With the id of the judge's own
    /// member.
    Forked(u64),
    /// The peer's program is too old to run beside the judge's, in the format that their fleet writes.
    Outdated,
    /// The judge's fleet has switched to a format that the peer's program does not understand.
    LeftBehind,
}

impl Refusal {
    pub fn explain(self, judged: &str, judge: &str) -> String {
        const LACK: &str = "and the two share no valid ticket from `meshrow member ticket`";
        match self {
            Self::Unknown => format!("{judged} is no member that {judge} knows of, {LACK}"),
            Self::Retired(_) => format!("{judged} has been retired, {LACK}"),
            Self::Evicted => format!("{judged} has been evicted"),
            Self::SelfEvicted => format!("{judge} has been evicted"),
            Self::Outdated => format!(
                "{judged} runs an earlier release, and this one runs only beside 0.6.0 at format 6; \
                 first run 0.6.0 on every node until status shows format 6, or else stop every \
                 node and start them all on this release"
            ),
            Self::LeftBehind => {
                format!("{judged} runs a release that cannot read the fleet's format; upgrade it")
            }
            Self::Forked(_) => {
                format!(
                    "the fleet has forked, {judge} has retired {judged} on its own side, {LACK}"
                )
            }
        }
    }
}

pub(crate) struct Trust {
    pub secrets: Arc<[Secret]>,
    pub judge: Option<Box<dyn Judge>>,
}

/// What a peer showed in its handshake.
pub(crate) struct Proof {
    pub secret: Secret,
    pub key: PublicKey,
    pub credentials: Vec<u8>,
}

impl Trust {
    fn judge(&self, proof: &Proof) -> Result<(), Refusal> {
        self.judge.as_ref().map_or(Ok(()), |it| it.judge(proof.key, &proof.credentials))
    }

    fn accepts(&self, proof: &Proof) -> bool {
        self.secrets.iter().any(|secret| secret.0 == proof.secret.0) && self.judge(proof).is_ok()
    }
}

impl Shared {
    pub fn secrets(&self) -> Arc<[Secret]> {
        self.trust.borrow().secrets.clone()
    }

    pub fn credentials(&self) -> Vec<u8> {
        self.trust.borrow().judge.as_ref().map(|it| it.credentials()).unwrap_or_default()
    }

    pub fn judge(&self, proof: &Proof) -> Result<(), Refusal> {
        self.trust.borrow().judge(proof)
    }

    /// Notes what the host must hear of a peer that this node's judge has refused, and says whether
    /// there is any such thing. If each side of a fork has retired the other, no dialler stays for
    /// a listener's refusal.
    pub fn note_refusal(&self, peer: Address, refusal: Refusal) -> bool {
        let is_news =
            matches!(refusal, Refusal::Forked(_) | Refusal::Outdated | Refusal::LeftBehind);
        if is_news {
            lock(&self.verdict).get_or_insert((peer, refusal));
        }
        is_news
    }

    /// The refusal as this node's host needs it: one for a fork then names the peer's member.
    pub fn about_peer(&self, refusal: Refusal, proof: &Proof) -> Refusal {
        let Refusal::Forked(_) = refusal else { return refusal };
        let trust = self.trust.borrow();
        let member = trust.judge.as_ref().and_then(|it| it.member_in(&proof.credentials));
        member.map_or(Refusal::Unknown, Refusal::Forked)
    }

    /// Resolves once a connection with this proof must close.
    pub async fn distrusts(&self, proof: &Proof) {
        // The sender lives in `self`, so the wait cannot fail.
        let _ = self.trust.subscribe().wait_for(|trust| !trust.accepts(proof)).await;
    }
}
