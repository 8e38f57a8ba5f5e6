//! Who may use a node's client interfaces, and the TLS that they are served with.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use clap::builder::BoolishValueParser;
use rustls::ServerConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use serde::Deserialize;
use subtle::ConstantTimeEq;

use crate::config::read_text;

/// A shorter token could be guessed.
const MIN_TOKEN_BYTES: usize = 16;

/// The settings of [`Access`], as given. In the file they are the table `[clients]`.
#[derive(Clone, Default, clap::Args, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AccessOptions {
    /// Require a token of every client. Each line is `NAME read|write|admin TOKEN`
    #[arg(long, env = "MESHROW_TOKENS_FILE", value_name = "FILE")]
    pub tokens_file: Option<PathBuf>,

    /// Serve clients over TLS, with this PEM certificate chain
    #[arg(long, env = "MESHROW_TLS_CERT", value_name = "FILE")]
    pub tls_cert: Option<PathBuf>,

    /// The PEM private key of --tls-cert
    #[arg(long, env = "MESHROW_TLS_KEY", value_name = "FILE")]
    pub tls_key: Option<PathBuf>,

    /// Listen for clients beyond loopback without tokens or without TLS
    #[arg(long, env = "MESHROW_INSECURE", value_name = "BOOL", value_parser = BoolishValueParser::new())]
    #[arg(num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    pub insecure: Option<bool>,

    /// A DNS name at which a node without tokens answers HTTP clients (repeatable)
    #[arg(
        long = "allow-host",
        env = "MESHROW_ALLOW_HOSTS",
        value_name = "NAME",
        value_delimiter = ','
    )]
    pub allow_hosts: Vec<String>,
}

/// What a client may do. Each role includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    /// Query, subscribe and see the node's state.
    Read,
    /// Also write rows.
    Write,
    /// Also change the schema and the members.
    Admin,
}

impl Role {
    const ALL: [Self; 3] = [Self::Read, Self::Write, Self::Admin];

    pub fn name(self) -> &'static str {
        match self {
            Self::Read => "read",
            Self::Write => "write",
            Self::Admin => "admin",
        }
    }
}

/// One line of the tokens file.
#[derive(Clone)]
pub struct User {
    pub name: String,
    pub role: Role,
    pub token: String,
}

#[derive(Clone, Default)]
pub struct Access {
    users: Vec<User>,
    tls: Option<Arc<ServerConfig>>,
    /// The certificate chain in PEM, or nothing.
    chain: String,
    insecure: bool,
    hosts: Vec<String>,
}

impl AccessOptions {
    pub(crate) fn paths(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        [&mut self.tokens_file, &mut self.tls_cert, &mut self.tls_key].into_iter().flatten()
    }

    /// Fills the gaps from `file`, and reads the files that are named.
    pub(crate) fn resolve(self, file: Self) -> Result<Access> {
        let users = self.tokens_file.or(file.tokens_file).map(|path| {
            parse_users(&read_text(&path)?)
                .with_context(|| format!("cannot use {}", path.display()))
        });
        let mut chain_text = String::new();
        let tls = match (self.tls_cert.or(file.tls_cert), self.tls_key.or(file.tls_key)) {
            (Some(chain), Some(key)) => {
                chain_text = read_text(&chain)?;
                Some(Arc::new(load_tls(&chain, &key)?))
            }
            (None, None) => None,
            _ => bail!("give both `tls-cert` and `tls-key`, or neither"),
        };
        let insecure = self.insecure.or(file.insecure).unwrap_or(false);
        Ok(Access {
            users: users.transpose()?.unwrap_or_default(),
            tls,
            chain: chain_text,
            insecure,
            hosts: if self.allow_hosts.is_empty() { file.allow_hosts } else { self.allow_hosts },
        })
    }
}

impl Access {
    /// Whether there are no tokens, so that every client is an admin.
    pub fn is_open(&self) -> bool {
        self.users.is_empty()
    }

    pub(crate) fn allows_host(&self, name: &str) -> bool {
        self.hosts.iter().any(|host| host.eq_ignore_ascii_case(name))
    }

    pub fn tls(&self) -> Option<Arc<ServerConfig>> {
        self.tls.clone()
    }

    /// The certificate chain in PEM, to which SCRAM binds a password.
    pub fn chain(&self) -> &str {
        &self.chain
    }

    pub fn user(&self, name: &str) -> Option<&User> {
        self.users.iter().find(|user| user.name == name)
    }

    pub fn user_with_token(&self, token: &str) -> Option<&User> {
        self.users.iter().find(|user| user.token.as_bytes().ct_eq(token.as_bytes()).into())
    }

    /// Refuses to open `setting`'s address to other machines without protection.
    pub fn check_listener(&self, setting: &str, address: SocketAddr) -> Result<()> {
        let protected = !self.is_open() && self.tls.is_some();
        ensure!(
            address.ip().is_loopback() || protected || self.insecure,
            "`{setting}` is {address}, which other machines can reach: give `tokens-file`, \
             `tls-cert` and `tls-key`, or `insecure` if all of them may read, write and listen in"
        );
        Ok(())
    }
}

fn parse_users(text: &str) -> Result<Vec<User>> {
    let mut users = Vec::<User>::new();
    for (number, line) in (1..).zip(text.replace("\r\n", "\n").split(['\n', '\r']).map(str::trim)) {
        if line.is_empty() || line.starts_with('#') {
            continue;
        }
        // The messages leave the line out, since it may hold a token.
        let mut words = line.split_whitespace().take_while(|word| !word.starts_with('#'));
        let (Some(name), Some(role), Some(token), None) =
            (words.next(), words.next(), words.next(), words.next())
        else {
            bail!("line {number} is not `NAME ROLE TOKEN`");
        };
        let role = Role::ALL.into_iter().find(|known| known.name().eq_ignore_ascii_case(role));
        let role =
            role.with_context(|| format!("line {number}: the role is not read, write or admin"))?;
        ensure!(
            token.len() >= MIN_TOKEN_BYTES && token.bytes().all(|byte| byte.is_ascii_graphic()),
            "line {number}: a token needs at least {MIN_TOKEN_BYTES} printable ASCII characters"
        );
        ensure!(
            users.iter().all(|user| user.name != name && user.token != token),
            "line {number} repeats an earlier name or token"
        );
        users.push(User { name: name.into(), role, token: token.into() });
    }
    ensure!(!users.is_empty(), "it has no tokens");
    Ok(users)
}

fn load_tls(chain: &Path, key: &Path) -> Result<ServerConfig> {
    let certificates = CertificateDer::pem_slice_iter(read_text(chain)?.as_bytes())
        .collect::<Result<Vec<_>, _>>()
        .with_context(|| format!("{} is not a PEM certificate chain", chain.display()))?;
    let private = PrivateKeyDer::from_pem_slice(read_text(key)?.as_bytes())
        .with_context(|| format!("{} is not a PEM private key", key.display()))?;
    ServerConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(certificates, private)
        .with_context(|| format!("cannot serve {} with {}", chain.display(), key.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tokens_file_may_have_comments_blank_lines_and_any_line_ending() {
        let text =
            "# Clients\r\n\r\nproxy\tREAD  0123456789abcdef # edge\r\nops admin 0123456789abcdeg";
        let access = Access { users: parse_users(text).unwrap(), ..Access::default() };
        assert_eq!(access.user_with_token("0123456789abcdef").unwrap().role, Role::Read);
        assert_eq!(access.user("ops").unwrap().role, Role::Admin);
        assert!(access.user_with_token("0123456789abcde").is_none());
    }

    #[test]
    fn a_bad_tokens_file_is_refused_without_showing_a_token() {
        for (text, cause) in [
            ("# nothing", "no tokens"),
            ("read 0123456789abcdef", "line 1 is not"),
            ("a 0123456789abcdef read", "the role"),
            ("a read 0123", "at least 16"),
            ("a read 0123456789abcdef\nb admin 0123456789abcdef", "line 2 repeats"),
        ] {
            let error = parse_users(text).err().unwrap().to_string();
            assert!(error.contains(cause) && !error.contains("0123"), "{error}");
        }
    }
}
