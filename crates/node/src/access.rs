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

use crate::text_file::read_text;
use crate::users::{self, User};

/// The settings of [`Access`], as given. In the file they are the table `[clients]`.
#[derive(Clone, Default, clap::Args, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AccessOptions {
    /// Require an access token of every client. Each line is `NAME metrics|read|write|admin TOKEN [GRANT]...`
    #[arg(long, env = "MESHROW_TOKENS_FILE", value_name = "FILE")]
    pub tokens_file: Option<PathBuf>,

    /// Serve clients over TLS, with this PEM certificate chain
    #[arg(long, env = "MESHROW_TLS_CERT", value_name = "FILE")]
    pub tls_cert: Option<PathBuf>,

    /// The PEM private key of --tls-cert
    #[arg(long, env = "MESHROW_TLS_KEY", value_name = "FILE")]
    pub tls_key: Option<PathBuf>,

    /// Listen for clients beyond loopback without access tokens or without TLS
    #[arg(long, env = "MESHROW_INSECURE", value_name = "BOOL", value_parser = BoolishValueParser::new())]
    #[arg(num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    pub insecure: Option<bool>,

    /// A DNS name at which a node without access tokens answers HTTP clients (repeatable)
    #[arg(
        long = "allow-host",
        env = "MESHROW_ALLOW_HOSTS",
        value_name = "NAME",
        value_delimiter = ','
    )]
    pub allow_hosts: Vec<String>,
}

#[derive(Clone, Default)]
pub struct Access {
    users: Vec<Arc<User>>,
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
            users::parse(&read_text(&path)?)
                .with_context(|| format!("cannot use {}", path.display()))
        });
        let mut chain_text = String::new();
        let tls = match (self.tls_cert.or(file.tls_cert), self.tls_key.or(file.tls_key)) {
            (Some(chain), Some(key)) => {
                chain_text = read_text(&chain)?;
                Some(Arc::new(load_tls((&chain, &chain_text), &key)?))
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
    /// Whether there are no access tokens, so that every client is an admin.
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

    pub fn user(&self, name: &str) -> Option<&Arc<User>> {
        self.users.iter().find(|user| user.caller.name() == name)
    }

    pub fn user_with_access_token(&self, token: &str) -> Option<&Arc<User>> {
        self.users.iter().find(|user| user.has_access_token(token))
    }

    /// Fails if only a restart can put this in the place of `old`. Peers know a node's URL, and
    /// connections that needed no access token cannot be asked for one.
    pub(crate) fn check_follows(&self, old: &Self) -> Result<()> {
        ensure!(self.is_open() == old.is_open(), "turning access tokens on or off needs a restart");
        ensure!(self.tls.is_some() == old.tls.is_some(), "turning TLS on or off needs a restart");
        Ok(())
    }

    /// Keeps the users of `old` whose lines are the same, with their connections and their rates, and
    /// marks the others as removed.
    pub(crate) fn take_over(&mut self, old: &Self) {
        for user in &old.users {
            match self.users.iter_mut().find(|it| it.has_same_line(user)) {
                Some(same) => *same = user.clone(),
                None => user.remove(),
            }
        }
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

fn load_tls((chain, text): (&Path, &str), key: &Path) -> Result<ServerConfig> {
    let certificates = CertificateDer::pem_slice_iter(text.as_bytes())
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
