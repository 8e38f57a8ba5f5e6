//! What members ask each other about their histories, and how each answers.

use std::pin::Pin;
use std::time::Duration;

use bytes::Bytes;
use futures_util::stream::{FuturesUnordered, Stream};
use meshrow_api::{ApiError, Code, Unasked};
use meshrow_core::ids::{Address, HlcTimestamp, MemberId};
use meshrow_core::token::Token;
use meshrow_history::undo::{Recall, Search};
use meshrow_history::{Ages, Filter, Listed};
use meshrow_store::{Caller, Grants, Role};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{CATCH_UP_TIME, UndoOptions};
use crate::Node;
use crate::node::{internal, unblock};

#[derive(Serialize, Deserialize)]
pub(super) enum Question {
    /// The answer is a [`Listed`], from when the member holds this transaction.
    List(Filter, Permit, Option<HlcTimestamp>),
    /// These two and `EarlyEdits` served the undo of 0.5.0, and are refused.
    EarlySearch,
    EarlyUndo,
    /// The answer is a number of bytes.
    Purge,
    EarlyEdits,
    /// The answer is a [`Dealings`](super::claims::Dealings). Since format 5.
    Stranded(Vec<HlcTimestamp>),
    /// The answer is a [`Listed`]. Since format 5.
    ListByAge(Filter, Permit, Ages),
    /// The answer is the JSON of a [`meshrow_api::Undo`]. It and those after it are of format 6.
    Undo(HlcTimestamp, UndoOptions, Permit),
    /// The answer is a [`Met`](super::undo_host::Met), from when the member holds this token. It
    /// waits so long for that.
    Meet(String, Duration),
    /// The answer is a [`meshrow_history::undo::Found`].
    Search(Search),
    /// The answer is that of [`meshrow_history::History::recall`].
    Recall(Recall),
}

/// A caller as the asking node knows it. Each node has its own tokens file.
#[derive(Serialize, Deserialize)]
pub(super) struct Permit(String, Role, Grants);

impl From<&Caller> for Permit {
    fn from(caller: &Caller) -> Self {
        Self(caller.name().into(), caller.role(), caller.grants().clone())
    }
}

impl From<Permit> for Caller {
    fn from(Permit(name, role, grants): Permit) -> Self {
        Self::new(&name, role, grants)
    }
}

/// A member that may hold history.
#[derive(Clone)]
pub(super) struct Holder {
    pub id: MemberId,
    pub name: String,
    address: Address,
    is_replaced: bool,
}

/// Why a holder gave no answer.
pub(super) enum Failure {
    Unheard(String),
    Refused(ApiError),
}

impl Holder {
    pub fn unasked(&self, failure: Failure) -> Unasked {
        let (Failure::Unheard(reason) | Failure::Refused(ApiError { error: reason, .. })) = failure;
        let reason = if self.is_replaced {
            format!("its earlier disk {}: {reason}", self.id)
        } else {
            reason
        };
        Unasked { node: self.name.clone(), reason }
    }
}

fn encode<T: Serialize>(answer: Result<T, ApiError>) -> Result<Bytes, String> {
    let bytes = postcard::to_stdvec(&answer.map_err(|it| (it.code, it.error)))
        .expect("an answer always encodes");
    let fits = bytes.len() < meshrow_core::lane::FRAME_BYTES - 1024;
    fits.then(|| bytes.into()).ok_or_else(|| "its answer is too long to send".into())
}

impl Node {
    pub(super) fn holders(&self) -> Vec<Holder> {
        self.0.disk.with_fleet_state(|fleet_state| {
            let holders = fleet_state.unretired().map(|(id, member)| {
                let (name, address) = (member.member_info.name.clone(), member.member_info.address);
                Holder { id, name, address, is_replaced: fleet_state.is_replaced(id) }
            });
            holders.collect()
        })
    }

    pub(super) async fn ask_holder<T: DeserializeOwned>(
        &self,
        holder: &Holder,
        question: &Question,
    ) -> Result<T, Failure> {
        let question = postcard::to_stdvec(question).expect("a question always encodes");
        let answer = self.history_of(holder.id, holder.address, question.into()).await;
        let answer =
            postcard::from_bytes::<Result<T, (Code, String)>>(&answer.map_err(Failure::Unheard)?);
        let answer = answer.map_err(|_| Failure::Unheard("its answer cannot be read".into()))?;
        answer.map_err(|(code, error)| Failure::Refused(ApiError::new(code, error)))
    }

    /// The answers, as they come.
    pub(super) fn ask_holders<'a, T: DeserializeOwned + 'a>(
        &'a self,
        holders: &'a [Holder],
        question: &'a Question,
    ) -> impl Stream<Item = (&'a Holder, Result<T, Failure>)> + Unpin {
        FuturesUnordered::from_iter(
            holders.iter().map(move |it| async move { (it, self.ask_holder(it, question).await) }),
        )
    }

    async fn list_own(&self, filter: Filter, permit: Permit) -> Result<Listed, ApiError> {
        let disk = self.0.disk.clone();
        self.search_history(move |schema| {
            let (fleet_state, now) = (disk.with_fleet_state(Clone::clone), disk.time_of_day());
            disk.history().list((&filter, &permit.into()), (&fleet_state, schema), now)
        })
        .await
    }

    /// It is boxed, since answering one question may take asking others.
    pub(in crate::node) fn answer_on_history(
        self,
        question: Bytes,
    ) -> Pin<Box<dyn Future<Output = Result<Bytes, String>> + Send>> {
        Box::pin(async move {
            let disk = self.0.disk.clone();
            match postcard::from_bytes(&question)
                .map_err(|_| "it does not understand the question")?
            {
                Question::List(filter, permit, after) => {
                    let after = after.map(Token::from);
                    self.wait_for(after.as_slice(), Some(CATCH_UP_TIME))
                        .await
                        .map_err(|it| it.error)?;
                    encode(self.list_own(filter, permit).await)
                }
                Question::ListByAge(filter, permit, ages) => {
                    encode(self.list_own(Filter { ages, ..filter }, permit).await)
                }
                Question::Search(search) => {
                    let found = self.search_history(move |schema| {
                        disk.history().search(&search, schema.catalog(), disk.time_of_day())
                    });
                    encode(found.await)
                }
                Question::Undo(stamp, options, permit) => {
                    // It must not stop half way if its client leaves.
                    let undo = async move { self.undo_own(stamp, options, permit.into()).await };
                    let undo = tokio::spawn(undo).await.map_err(internal).flatten();
                    encode(undo.and_then(|it| serde_json::to_string(&it).map_err(internal)))
                }
                Question::Meet(token, wait) => {
                    encode(self.answer_undo(&token, wait.min(CATCH_UP_TIME)).await)
                }
                Question::Recall(recall) => {
                    let recalled = self.search_history(move |schema| {
                        Ok(disk.history().recall(&recall, schema.catalog(), disk.time_of_day()))
                    });
                    encode(recalled.await)
                }
                Question::EarlySearch | Question::EarlyUndo | Question::EarlyEdits => {
                    encode(super::undo::check_format(&Default::default()))
                }
                Question::Stranded(stamps) => encode(self.dealings_with(stamps).await),
                Question::Purge => {
                    encode(unblock(move || disk.history().purge().map_err(internal)).await)
                }
            }
        })
    }
}
