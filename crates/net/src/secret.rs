//! The fleet secret, as the key that Noise needs.

use std::{fmt, num::NonZeroU32};

use ring::pbkdf2;

/// Anyone who records a handshake can test guesses offline, so each guess is made to cost milliseconds.
const STRETCH_ROUNDS: NonZeroU32 = NonZeroU32::new(50_000).unwrap();
const SALT: &[u8] = b"meshrow fleet secret 1";

#[derive(Clone)]
pub struct Secret(pub(crate) [u8; 32]);

#[derive(Debug, thiserror::Error)]
#[error("the fleet secret is empty")]
pub struct EmptySecret;

impl Secret {
    /// Derives the key from a secret's text. Surrounding white space and a byte-order mark do not count.
    pub fn new(text: &str) -> Result<Secret, EmptySecret> {
        let text = text.trim_start_matches('\u{feff}').trim();
        if text.is_empty() {
            return Err(EmptySecret);
        }
        let mut key = [0; 32];
        pbkdf2::derive(pbkdf2::PBKDF2_HMAC_SHA256, STRETCH_ROUNDS, SALT, text.as_bytes(), &mut key);
        Ok(Secret(key))
    }

    /// The secrets in a text that has one on each line, as it does while a fleet changes its secret.
    pub fn list(text: &str) -> Result<Vec<Secret>, EmptySecret> {
        let secrets: Vec<_> = text.lines().filter_map(|line| Secret::new(line).ok()).collect();
        if secrets.is_empty() { Err(EmptySecret) } else { Ok(secrets) }
    }

    /// The text of a new random secret: 256 bits in hexadecimal.
    pub fn generate_text() -> std::io::Result<String> {
        Ok(random()?.iter().map(|byte| format!("{byte:02x}")).collect())
    }
}

pub(crate) fn random() -> std::io::Result<[u8; 32]> {
    let random = ring::rand::generate::<[u8; 32]>(&ring::rand::SystemRandom::new())
        .map_err(|_| std::io::Error::other("the system has no source of random numbers"))?;
    Ok(random.expose())
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret(..)")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_as_editors_save_it_gives_the_same_keys() {
        let keys: Vec<_> = Secret::list("\u{feff}new \r\n\r\nold\r\n")
            .unwrap()
            .iter()
            .map(|secret| secret.0)
            .collect();
        assert_eq!(keys, ["new", "old"].map(|text| Secret::new(text).unwrap().0));
        assert_ne!(keys[0], keys[1]);
        assert!(Secret::list(" \n").is_err());
    }
}
