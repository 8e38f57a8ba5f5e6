//! Sends an operator's queries to other members over the peer links, and answers theirs.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use bytes::Bytes;
use meshrow_api::{Digest, Trouble};
use meshrow_core::ids::{Address, MemberId};
use meshrow_disk::{Order, Outcome};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};

use super::Node;
use super::troubles::Word;

/// Frames can be lost, so a question is repeated until it is answered.
const REPEAT_TIME: Duration = Duration::from_secs(1);
/// A long question gets that time again for each so many bytes.
const BYTES_PER_REPEAT: usize = 256 << 10;
/// A member that lets this many questions in a row pass counts as unreachable.
const MAX_SILENT_REPEATS: u32 = 5;
/// Questions that peers may have waiting on one node.
const MAX_ANSWERING: usize = 64;
const NOT_THAT_MEMBER: &str = "another member has taken its address";

#[derive(Serialize, Deserialize)]
pub(super) enum Message {
    AskDigest { id: u64, member: MemberId },
    Working { id: u64 },
    Digest { id: u64, digest: Result<Digest, String> },
    AskHistory { id: u64, member: MemberId, question: Bytes },
    History { id: u64, answer: Result<Bytes, String> },
    AskName { id: u64 },
    Name { id: u64, name: String },
    Order { id: u64, member: MemberId, order: Order },
    Obeyed { id: u64, outcome: Result<Outcome, String> },
    // These three need format 6.
    Trouble(Option<Trouble>),
    AskTroubles,
    Troubles(Vec<Word>),
}

#[derive(Default)]
pub(super) struct Questions {
    /// This node's open ones.
    asked: Mutex<HashMap<u64, mpsc::Sender<Message>>>,
    /// Peers' that are being answered.
    answering: Mutex<HashSet<u64>>,
}

/// Forgets a question when its asker goes away.
struct Open<'a>(&'a Questions, u64);

impl Drop for Open<'_> {
    fn drop(&mut self) {
        self.0.asked.lock().remove(&self.1);
    }
}

pub(super) fn encode(message: &Message) -> Bytes {
    postcard::to_stdvec(message).expect("a message always encodes").into()
}

impl Node {
    pub(super) async fn digest_of(&self, member: MemberId, at: Address) -> Result<Digest, String> {
        match self.ask(at, |id| Message::AskDigest { id, member }).await {
            Some(Message::Digest { digest, .. }) => digest,
            _ => Err(format!("it does not answer at {at}")),
        }
    }

    pub(super) async fn order(
        &self,
        member: MemberId,
        at: Address,
        order: Order,
    ) -> Result<Outcome, String> {
        match self.ask(at, |id| Message::Order { id, member, order }).await {
            Some(Message::Obeyed { outcome, .. }) => outcome,
            _ => Err(format!("it does not answer at {at}, or runs 0.5.0")),
        }
    }

    pub(super) async fn name_at(&self, at: Address) -> Option<String> {
        match self.ask(at, |id| Message::AskName { id }).await? {
            Message::Name { name, .. } => Some(name),
            _ => None,
        }
    }

    pub(super) async fn history_of(
        &self,
        member: MemberId,
        at: Address,
        question: Bytes,
    ) -> Result<Bytes, String> {
        match self.ask(at, |id| Message::AskHistory { id, member, question }).await {
            Some(Message::History { answer, .. }) => answer,
            _ => Err(format!("it does not answer at {at}")),
        }
    }

    async fn ask(
        &self,
        address: Address,
        question: impl FnOnce(u64) -> Message,
    ) -> Option<Message> {
        let (id, (sender, mut replies)) = (fastrand::u64(..), mpsc::channel(4));
        if address == self.transport().advertised() {
            return self.answer(question(id)).await;
        }
        self.0.questions.asked.lock().insert(id, sender);
        let (_open, question) = (Open(&self.0.questions, id), encode(&question(id)));
        let mut silent = 0;
        while silent < MAX_SILENT_REPEATS {
            self.0.engine.carry(address, question.clone());
            silent += 1;
            let repeat =
                Instant::now() + REPEAT_TIME * (1 + question.len() / BYTES_PER_REPEAT) as u32;
            while let Ok(Some(reply)) = timeout_at(repeat, replies.recv()).await {
                silent = 0;
                if !matches!(reply, Message::Working { .. }) {
                    return Some(reply);
                }
            }
        }
        None
    }

    async fn answer(&self, question: Message) -> Option<Message> {
        let me = self.0.engine.inspect(|running| running.member).await;
        let is_other = |member| me.is_some_and(|me| me != member);
        Some(match question {
            Message::AskDigest { id, member } if is_other(member) => {
                Message::Digest { id, digest: Err(NOT_THAT_MEMBER.into()) }
            }
            Message::AskHistory { id, member, .. } if is_other(member) => {
                Message::History { id, answer: Err(NOT_THAT_MEMBER.into()) }
            }
            Message::Order { id, member, .. } if is_other(member) => {
                Message::Obeyed { id, outcome: Err(NOT_THAT_MEMBER.into()) }
            }
            Message::Order { id, order, .. } => {
                Message::Obeyed { id, outcome: self.obey(order).await }
            }
            Message::AskDigest { id, .. } => {
                Message::Digest { id, digest: self.own_digest().await }
            }
            Message::AskHistory { id, question, .. } => {
                Message::History { id, answer: self.clone().answer_on_history(question).await }
            }
            Message::AskName { id } => Message::Name { id, name: self.0.config.name.clone() },
            _ => return None,
        })
    }

    /// Handles a peer's message on the operator's channel.
    pub(crate) fn on_operator_message(&self, from: Address, payload: &[u8]) {
        let questions = &self.0.questions;
        match postcard::from_bytes(payload) {
            Ok(
                question @ (Message::AskDigest { id, .. }
                | Message::AskHistory { id, .. }
                | Message::Order { id, .. }
                | Message::AskName { id }),
            ) => {
                self.0.engine.carry(from, encode(&Message::Working { id }));
                let mut answering = questions.answering.lock();
                if answering.len() < MAX_ANSWERING && answering.insert(id) {
                    self.0.threads.first.spawn(self.clone().reply(from, id, question));
                }
            }
            Ok(
                reply @ (Message::Working { id }
                | Message::Digest { id, .. }
                | Message::Name { id, .. }
                | Message::Obeyed { id, .. }
                | Message::History { id, .. }),
            ) => {
                if let Some(asker) = questions.asked.lock().get(&id) {
                    // A reply that does not fit is asked for again.
                    let _ = asker.try_send(reply);
                }
            }
            Ok(Message::Trouble(trouble)) => {
                self.0.troubles.hear([(from, trouble, Duration::ZERO)])
            }
            Ok(Message::AskTroubles) => {
                self.0.engine.carry(from, encode(&Message::Troubles(self.0.troubles.list())));
            }
            Ok(Message::Troubles(words)) => self.0.troubles.hear_list(words),
            Err(error) => tracing::debug!(peer = %from, %error, "dropped an operator's message"),
        }
    }

    async fn reply(self, to: Address, id: u64, question: Message) {
        self.answer(question).await.inspect(|answer| self.0.engine.carry(to, encode(answer)));
        // A repeat of the question may be on its way, and must not start the work again.
        tokio::time::sleep(REPEAT_TIME).await;
        self.0.questions.answering.lock().remove(&id);
    }
}
