//! Reading the access tokens, the certificate, the fleet's secrets and the ticket again.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Result, bail, ensure};
use tokio::signal::unix::Signal;
use tokio::sync::watch;

use super::{Node, unblock};
use crate::certificate::Dates;
use crate::host::Input;
use crate::{Access, Config, Follow, record, secret};

/// How often the certificate is looked at, for the log.
const CERTIFICATE_CHECK: Duration = Duration::from_secs(10);

impl Node {
    /// Who may use the client interfaces now.
    pub fn access(&self) -> Arc<Access> {
        self.0.access.borrow().clone()
    }

    /// Hears of each later change to [`access`](Self::access).
    pub fn reloads(&self) -> watch::Receiver<Arc<Access>> {
        self.0.access.subscribe()
    }

    pub(super) fn certificate_warning(&self) -> Option<String> {
        Dates::of(self.access().chain()).warning(SystemTime::now())
    }

    /// Logs each new warning about the certificate, since clients may be unable to ask for status.
    pub(crate) async fn watch_certificate(self) {
        let mut logged = None;
        while self.access().tls().is_some() {
            let warning = self.certificate_warning();
            if let Some(new) = warning.as_ref().filter(|_| warning != logged) {
                tracing::warn!("{new}");
            }
            logged = warning;
            tokio::select! {
                () = tokio::time::sleep(CERTIFICATE_CHECK) => {}
                () = self.stopping() => return,
            }
        }
    }

    pub(crate) async fn reload_at_each(self, mut signals: Signal) {
        while signals.recv().await.is_some() {
            let node = self.clone();
            let failure = match unblock(move || Ok(node.reload())).await {
                Ok(outcome) => outcome.err().map(|error| format!("{error:#}")),
                Err(error) => Some(error.error),
            };
            *self.0.reload_warning.lock() = failure
                .as_ref()
                .map(|it| format!("the last reload failed, so the earlier settings stay: {it}"));
            match failure {
                None => tracing::info!(target: record::TARGET, "reloaded"),
                Some(error) => tracing::error!(target: record::TARGET, error, "cannot reload"),
            }
        }
    }

    /// Changes all or nothing.
    fn reload(&self) -> Result<()> {
        let mut config = self.0.config.given.clone().resolve()?;
        config.dir.clone_from(&self.0.config.dir);
        let secrets = self.0.transport.as_ref().map(|_| secret::load(&config)).transpose()?;
        let upstreams = |config: &Config| config.follow.as_ref().map(|it| it.upstreams.clone());
        ensure!(
            upstreams(&config) == upstreams(&self.0.config),
            "changing `follow` needs a restart"
        );
        let (clients, old) =
            (config.follow.as_ref().map(Follow::clients).transpose()?, self.access());
        config.access.check_follows(&old)?;
        // One that is in use already must not stand in the way of an access token's removal.
        if config.access.chain() != old.chain()
            && let Some(fault) = Dates::of(config.access.chain()).fault(SystemTime::now())
        {
            bail!(fault);
        }
        secrets.into_iter().for_each(|secrets| self.transport().set_secrets(secrets));
        self.0.follower.iter().zip(clients).for_each(|(it, clients)| *it.clients.lock() = clients);
        *self.0.ticket.lock() = config.ticket;
        self.0.engine.send(Input::Call(Box::new(|running| running.is_judge_outdated = true)));
        self.0.access.send_modify(|access| {
            config.access.take_over(&old);
            *access = Arc::new(config.access);
        });
        Ok(())
    }
}
