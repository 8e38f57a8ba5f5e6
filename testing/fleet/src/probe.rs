//! Asks nodes whether they answer.

use std::{thread, time::Duration};

use anyhow::{Result, anyhow};
use meshrow_client::{Client, Error, api::State};

use crate::{Node, NodeState};

const TIMEOUT: Duration = Duration::from_secs(2);

/// For each node, its state if it answers, and otherwise the reason why it does not.
pub fn health(nodes: &[Node]) -> Result<Vec<Result<State, String>>> {
    let ask_all = || {
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            let asks: Vec<_> = nodes.iter().map(|node| tokio::spawn(ask(node.clone()))).collect();
            let mut answers = Vec::new();
            for ask in asks {
                answers.push(ask.await?);
            }
            Ok(answers)
        })
    };
    // On a thread of its own, because the caller may be inside a runtime.
    thread::scope(|scope| scope.spawn(ask_all).join())
        .map_err(|_| anyhow!("a health check panicked"))?
}

async fn ask(node: Node) -> Result<State, String> {
    match node.state {
        NodeState::Running => {}
        NodeState::Paused => return Err("paused".into()),
        NodeState::Stopped => return Err("stopped".into()),
    }
    match tokio::time::timeout(TIMEOUT, async { Client::new(&node.http)?.health().await }).await {
        Ok(Ok(health)) => Ok(health.state),
        Ok(Err(Error::Unreachable { .. })) => Err("not listening yet".into()),
        Ok(Err(error)) => Err(error.to_string()),
        Err(_) => Err(format!("no reply in {TIMEOUT:?}")),
    }
}
