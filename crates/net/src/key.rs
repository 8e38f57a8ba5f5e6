//! A node's own key, which authenticates it in every handshake. The fleet secret proves only that
//! it belongs to the fleet.

use std::{fmt, io};

use snow::{
    params::DHChoice,
    resolvers::{CryptoResolver, DefaultResolver},
};

/// A private X25519 key.
#[derive(Clone)]
pub struct Key(pub [u8; 32]);

/// What a peer learns of a [`Key`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct PublicKey(pub [u8; 32]);

impl Key {
    pub fn generate() -> io::Result<Key> {
        crate::secret::random().map(Key)
    }

    pub fn public(&self) -> PublicKey {
        let mut pair =
            DefaultResolver.resolve_dh(&DHChoice::Curve25519).expect("X25519 is built in");
        pair.set(&self.0);
        PublicKey(pair.pubkey().try_into().expect("X25519 keys have 32 bytes"))
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Key(..)")
    }
}

impl fmt::Display for PublicKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|byte| write!(f, "{byte:02x}"))
    }
}
