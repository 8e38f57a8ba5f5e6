//! What the attempts at one transaction prove about it.

use anyhow::{Context, Result};

use super::{Life, Timeline};
use crate::history::{Edit, Failure, Id, NodeId, Time, Write, Written};

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Fate {
    Committed,
    /// It may have committed at any time since it was sent, or never.
    InDoubt,
    Refused,
}

/// Ordered as the conflict rule orders transactions.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Stamp {
    pub time: u64,
    pub origin: u64,
}

impl Stamp {
    fn parse(token: &str) -> Option<Stamp> {
        let (origin, time) = token.split('.').next()?.split_once('-')?;
        Some(Stamp {
            time: u64::from_str_radix(time, 16).ok()?,
            origin: u64::from_str_radix(origin, 16).ok()?,
        })
    }
}

pub struct Txn {
    pub id: Id,
    pub node: NodeId,
    pub stream: usize,
    pub large: bool,
    pub key: u32,
    pub edit: Edit,
    pub after: Option<Id>,
    pub sent: Time,
    pub attempts: Vec<Write>,
    pub fate: Fate,
    /// When the client first learnt that it was committed.
    pub acknowledged: Option<Time>,
    /// The life of its node in which it ran, if that is certain.
    pub life: Option<Life>,
    /// Known only if it cannot have run twice, as a retry on a disk that forgot its key would.
    pub stamp: Option<Stamp>,
    /// Known only along with the stamp.
    pub results: Option<Written>,
}

impl Txn {
    pub fn new(first: &Write) -> Txn {
        let &Write { id, node, stream, large, key, edit, after, sent, .. } = first;
        let (attempts, fate) = (Vec::new(), Fate::Refused);
        Txn {
            id,
            node,
            stream,
            large,
            key,
            edit,
            after,
            sent,
            attempts,
            fate,
            acknowledged: None,
            life: None,
            stamp: None,
            results: None,
        }
    }

    pub(super) fn conclude(&mut self, timeline: &Timeline) -> Result<()> {
        let could_commit =
            |write: &&Write| write.reply.as_ref().err().is_none_or(Failure::may_have_committed);
        let runs: Vec<_> = self.attempts.iter().filter(could_commit).collect();
        let Some(last) = runs.last() else { return Ok(()) };
        self.life = timeline.life(self.node, self.sent, last.done);
        let Some((write, token)) = runs.iter().find_map(|write| Some((write, write.token()?)))
        else {
            self.fate = Fate::InDoubt;
            return Ok(());
        };
        (self.fate, self.acknowledged) = (Fate::Committed, Some(write.done));
        let one_token =
            runs.iter().all(|run| run.token().map_or(self.life.is_some(), |other| other == token));
        if one_token {
            self.stamp =
                Some(Stamp::parse(token).with_context(|| format!("`{token}` is not a token"))?);
            self.results =
                runs.iter().find_map(|write| write.reply.clone().ok().or(write.shown.clone()));
        }
        Ok(())
    }

    /// The attempt that was acknowledged as strict.
    pub fn confirmed(&self) -> Option<&Write> {
        self.attempts.iter().find(|write| write.strict && write.reply.is_ok())
    }
}
