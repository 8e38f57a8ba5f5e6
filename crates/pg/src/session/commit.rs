//! The one way in which a transaction commits, whether it has reads, rows, DDL or all of them.

use std::sync::Arc;

use meshrow_api::{StatementResult, WriteReply};
use meshrow_store::{Line, Need, SCHEMA_CHANGED, Script, Step, only_the_leader_writes};
use pgwire::messages::startup::ParameterStatus;

use super::transaction::Transaction;
use super::{Committed, Session};
use crate::error::{Error, Result, state};
use crate::settings::TOKEN;

impl Session {
    /// Ends the transaction, if there is one, with `last` as its last statements. Gives their results.
    pub(super) async fn commit(&mut self, last: Vec<Arc<Line>>) -> Result<Vec<StatementResult>> {
        let Some(mut transaction) = self.transaction.take() else {
            assert!(last.is_empty(), "every write begins a transaction");
            return Ok(Vec::new());
        };
        let steps = transaction.finish();
        transaction.lookups.on_commit();
        // With DDL, the steps run on the next version, so the node checks it as it plans.
        if let Some((version, check)) = transaction.lookups.relied_on
            && transaction.ddl.is_empty()
        {
            transaction.locks.guard(steps.len(), [Step::on_version(version, &self.caller)], check);
        }
        let has_last = !last.is_empty();
        let outcome = match !has_last && !transaction.has_changes() {
            true => self.confirm_reads(&mut transaction, &steps).await.map(|()| None),
            false => self.save(&mut transaction, &steps, last).await.map(Some),
        };
        if has_last && outcome.as_ref().is_err_and(|error| error.message == SCHEMA_CHANGED) {
            // As if the last statements had failed before the commit. They may be translated again.
            transaction.steps = steps;
            self.transaction = Some(transaction);
            return outcome.map(|_| Vec::new());
        }
        self.extended.close_portals();
        let saved = outcome.as_ref().map_or_else(|error| error.token.is_some(), |_| true);
        self.settings =
            if saved { transaction.settings_after } else { transaction.settings_before };
        if saved {
            self.cursors.keep_held(transaction.cursors);
        }
        if let Err(Error { token: Some(token), .. }) = &outcome {
            self.set_token(token.clone())?;
        }
        outcome?.map_or(Ok(Vec::new()), |reply| self.acknowledge(reply))
    }

    /// A transaction that changed nothing needs no writer, but what it locked must not have changed.
    /// Without locks, a serializable one has seen one moment already.
    async fn confirm_reads(&mut self, transaction: &mut Transaction, steps: &[Step]) -> Result<()> {
        if !transaction.locks.held.is_explicit {
            return Ok(());
        }
        let steps = transaction.locks.all(steps);
        if steps.len() <= usize::from(!transaction.explicit) {
            return Ok(());
        }
        self.await_route(transaction.locks.touch().route(Need::Any, false)).await?;
        // Writes that were rolled back must run again too, which takes a private view.
        let has_undone = steps.iter().any(|step| matches!(step, Step::Undo));
        let node = &self.server.node;
        let rehearsals = has_undone.then(|| node.rehearsals()).transpose()?;
        let check =
            node.read_aside(
                self.settings.timeout,
                move |readers, deadline, cancel| match rehearsals {
                    Some(it) => Ok(it.begin(None, &steps, deadline, &cancel).map(drop)?),
                    None => readers.moment()?.confirm(&steps, deadline, &cancel),
                },
            );
        Box::pin(self.link.attend(check)).await
    }

    /// Commits without the reads that count only under contention, and again with them if there was some.
    async fn save(
        &mut self,
        transaction: &mut Transaction,
        steps: &Arc<Vec<Step>>,
        last: Vec<Arc<Line>>,
    ) -> Result<WriteReply> {
        let (node, cancel) = (&self.server.node, &self.link.seat.signals.cancel);
        let mut options = transaction.options(&self.settings);
        options.caller = self.caller.clone();
        let writes = !last.is_empty() || transaction.has_writes();
        if writes {
            options.strict.get_or_insert(node.config().strict);
        }
        let (locks, ddl, has_looked) =
            (&transaction.locks, &transaction.ddl, transaction.has_looked);
        let script = |steps, alone_since| {
            let (new, locks) = (last.clone(), locks.tables().to_vec());
            let undone = transaction.last_undone.clone();
            Script { steps, new, undone, alone_since, locks, has_looked, ..Script::default() }
        };
        // A schema change cannot be tried twice.
        if !ddl.is_empty() {
            // The voters decide it, and the leader would go on changing those rows meanwhile.
            if let Some(table) = locks.claimed().filter(|_| transaction.change().is_some()) {
                return Err(only_the_leader_writes(table).into());
            }
            let script =
                Script { previewed: transaction.previewed(), ..script(locks.all(steps), None) };
            let (ddl, base) = (ddl.clone(), transaction.base());
            let relies_on = transaction.lookups.relied_on.map(|(version, _)| version);
            let reply =
                Box::pin(node.migrate_and_commit(ddl, base, relies_on, script, &options, cancel));
            return reply.await.map_err(if writes { Error::from } else { Error::of_ddl });
        }
        let (fewer, since) = locks.if_alone(steps);
        match node.commit(script(fewer, since), &options, cancel).await.map_err(Error::from) {
            Err(error) if error.state == state::SERIALIZATION && since.is_some() => {
                Ok(Box::pin(node.commit(script(locks.all(steps), None), &options, cancel)).await?)
            }
            outcome => outcome,
        }
    }

    /// Sends a commit's notes and token, and gives its results.
    fn acknowledge(&mut self, reply: WriteReply) -> Result<Vec<StatementResult>> {
        if reply.version.is_some() {
            self.settings.forget_followed();
        }
        self.set_token(reply.token)?;
        for note in reply.notes {
            self.notify("NOTICE", &Error::new("00000", note))?;
        }
        Ok(reply.results)
    }

    fn set_token(&mut self, token: String) -> Result<()> {
        (self.token, self.has_committed) = (token, Committed::InStatement);
        self.link.wire.send(announcement(&self.token))
    }
}

/// Drivers take a parameter status of over 30,000 bytes for a broken connection. A token that long
/// gives way to words that no node accepts as one.
fn announcement(token: &str) -> ParameterStatus {
    let value = if token.len() < 29_000 { token } else { "too long: use SHOW meshrow.token" };
    ParameterStatus::new(TOKEN.to_owned(), value.to_owned())
}

#[cfg(test)]
mod tests {
    use pgwire::messages::Message;

    #[test]
    fn a_commit_is_announced_however_long_its_token() {
        for length in [30, 28_999, 29_999, 200_000] {
            let status = super::announcement(&"x".repeat(length));
            status.encode(&mut bytes::BytesMut::new()).unwrap();
            assert_eq!(status.value.len() == length, length < 29_000);
        }
    }
}
