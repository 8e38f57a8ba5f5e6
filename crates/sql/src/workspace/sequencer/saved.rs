//! One row of `meshrow_outcomes`.
//!
//! Every node, joiner and backup has that table, and any query can read it. So an outcome that may quote values is
//! encrypted under a [`Secret`] which only its own request gives, and is erased once no retry is likely.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use bytes::Bytes;
use meshrow_core::ids::{Micros, SECOND};
use meshrow_core::timeline::AGREEMENT;
use meshrow_model::{ApiError, Code};
use serde::{Deserialize, Serialize};

use super::encoded;
use crate::sql::forwarded::{Json, Key, Outcome, Secret};
use crate::{Error, Result};

/// How long the values in an outcome are kept.
pub(super) const VALUES_LIFE: Micros = 600 * SECOND;

pub(super) struct Saved {
    head: Head,
    pub rest: Rest,
}

/// All that 0.6.0 wrote, and reads.
#[derive(Serialize, Deserialize)]
struct Head {
    statements: [u8; 8],
    /// The leader's time of day when it ran.
    ran: Micros,
    outcome: Outcome,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Rest {
    /// The time that its key carries.
    pub made: Option<Micros>,
    /// As they were after its bundle. Those of the newest row are in force.
    pub marks: Option<Marks>,
    /// The whole outcome, if the head has only its kind. It is empty once it has been erased.
    encrypted: Option<Bytes>,
}

/// What has become of the older rows.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Marks {
    /// Keys that carry an earlier time may have been dropped.
    pub timed: Micros,
    /// When the latest bare key that has been dropped ran, or zero.
    pub bare: Micros,
    /// No row up to this number has values.
    pub erased: i64,
}

impl Saved {
    /// Without a `secret` it has the form of 0.6.0, which hides nothing.
    pub fn new(key: &Key, outcome: &Outcome, ran: Micros, secret: Option<&Secret>) -> Result<Self> {
        let head = Head { statements: key.statements, ran, outcome: outcome.clone() };
        let mut saved = Self { head, rest: Rest { made: key.made, marks: None, encrypted: None } };
        if let Some(secret) = secret
            && saved.erase()
        {
            let (cipher, nonce) = saved.cipher(secret);
            let mut bytes = encoded(outcome)?;
            let sealed = cipher.seal_in_place_append_tag(nonce, Aad::empty(), &mut bytes);
            sealed.map_err(|_| Error::Storage("an outcome cannot be encrypted".into()))?;
            saved.rest.encrypted = Some(bytes.into());
        }
        Ok(saved)
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (head, rest) = postcard::take_from_bytes::<Head>(bytes).ok()?;
        let released = Rest { made: Some(head.ran + AGREEMENT), marks: None, encrypted: None };
        Some(Self { rest: postcard::from_bytes(rest).unwrap_or(released), head })
    }

    pub fn encode(&self) -> Result<Vec<u8>> {
        encoded(&(&self.head, &self.rest))
    }

    pub fn ran(&self) -> Micros {
        self.head.ran
    }

    pub fn is_for(&self, key: &Key) -> bool {
        self.head.statements == key.statements
    }

    /// 0.6.0 also saved what was no verdict.
    pub fn uses_up_its_key(&self) -> bool {
        is_verdict(&self.head.outcome)
    }

    pub fn has_committed(&self) -> bool {
        self.head.outcome.results.is_ok()
    }

    /// A wrong clock must not keep values for longer.
    pub fn is_fresh(&self, now: Micros) -> bool {
        now.abs_diff(self.head.ran) < VALUES_LIFE
    }

    /// Leaves only whether its write ran, unless it has only counts. Says whether that changed it.
    pub fn erase(&mut self) -> bool {
        match (&self.rest.encrypted, &mut self.head.outcome.results) {
            (Some(bytes), _) if !bytes.is_empty() => {}
            // A column's name is the text of its expression, which may quote a value too.
            (None, Ok(Json(all))) if all.iter().any(|it| !it.columns.is_empty()) => all.clear(),
            (None, Err(Json(refusal))) if refusal.code == Code::BadSql => refusal.error.clear(),
            _ => return false,
        }
        self.rest.encrypted = Some(Bytes::new());
        true
    }

    /// What a repeat gets.
    pub fn outcome(&self, secret: Option<&Secret>) -> Outcome {
        let Some(encrypted) = &self.rest.encrypted else { return self.head.outcome.clone() };
        let whole = secret.and_then(|secret| {
            let ((cipher, nonce), mut bytes) = (self.cipher(secret), encrypted.to_vec());
            postcard::from_bytes(cipher.open_in_place(nonce, Aad::empty(), &mut bytes).ok()?).ok()
        });
        whole.unwrap_or_else(|| {
            let (code, fate) = match &self.head.outcome.results {
                Ok(_) => (Code::Conflict, "has been committed already"),
                Err(Json(refusal)) => (refusal.code, "was refused when it first ran"),
            };
            let error = format!(
                "the write with this Idempotency-Key {fate}. Its reply is kept for {} minutes, \
                 and only for the access token that sent it",
                VALUES_LIFE / (60 * SECOND)
            );
            Outcome::refused(ApiError::new(code, error))
        })
    }

    /// A secret serves again only if its bare key runs again, at another time.
    fn cipher(&self, secret: &Secret) -> (LessSafeKey, Nonce) {
        let key = UnboundKey::new(&AES_256_GCM, secret).expect("a secret has a key's length");
        let mut nonce = [0; 12];
        nonce[..8].copy_from_slice(&self.head.ran.to_le_bytes());
        (LessSafeKey::new(key), Nonce::assume_unique_for_key(nonce))
    }
}

/// Whether any leader would have decided so. What only says how one leader fared must not use up a key.
pub(super) fn is_verdict(outcome: &Outcome) -> bool {
    outcome.results.as_ref().err().is_none_or(|Json(refusal)| {
        !refusal.code.is_retryable() && !matches!(refusal.code, Code::Timeout | Code::Internal)
    })
}
