//! Which peers the transport talks to. That can change while connections are open.

use std::sync::Arc;

use crate::{PublicKey, Secret, Shared};

pub(crate) struct Trust {
    pub secrets: Arc<[Secret]>,
}

/// What a peer showed in its handshake.
#[derive(Clone)]
pub(crate) struct Proof {
    pub secret: Secret,
    pub key: PublicKey,
}

impl Trust {
    fn accepts(&self, proof: &Proof) -> bool {
        self.secrets.iter().any(|secret| secret.0 == proof.secret.0)
    }
}

impl Shared {
    pub fn secrets(&self) -> Arc<[Secret]> {
        self.trust.borrow().secrets.clone()
    }

    /// Resolves once a connection with this proof must close.
    pub async fn distrusts(&self, proof: &Proof) {
        // The sender lives in `self`, so the wait cannot fail.
        let _ = self.trust.subscribe().wait_for(|trust| !trust.accepts(proof)).await;
    }
}
