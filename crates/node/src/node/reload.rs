//! Reading the tokens, the certificate, the fleet's secrets and the ticket again.

use std::sync::Arc;

use anyhow::Result;
use tokio::signal::unix::Signal;
use tokio::sync::watch;

use super::{Node, unblock};
use crate::host::Input;
use crate::{Access, record, secret};

impl Node {
    /// Who may use the client interfaces now.
    pub fn access(&self) -> Arc<Access> {
        self.0.access.borrow().clone()
    }

    /// Hears of each later change to [`access`](Self::access).
    pub fn reloads(&self) -> watch::Receiver<Arc<Access>> {
        self.0.access.subscribe()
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
        let (secrets, old) = (secret::load(&config)?, self.access());
        config.access.check_follows(&old)?;
        self.0.transport.set_secrets(secrets);
        *self.0.ticket.lock() = config.ticket;
        self.0.engine.send(Input::Call(Box::new(|running| running.is_judge_outdated = true)));
        self.0.access.send_modify(|access| {
            config.access.take_over(&old);
            *access = Arc::new(config.access);
        });
        Ok(())
    }
}
