//! A follower's gate, status and orders.

use std::convert::Infallible;
use std::time::Duration;

use meshrow_api::words::span;
use meshrow_api::{ApiError, Code, Following, State, Status};
use meshrow_disk::follow::Condition;

use super::{Node, unblock};
use crate::follower::{Follower, Order};

const WENT_BACK: &str = "this follower has gone back to rows that lack writes which it had shown";
const MAY_HAVE_GONE_BACK: &str =
    "this follower may have gone back: damage left no record of the last writes that it had shown";
const WARNS_FOR: Duration = Duration::from_secs(3600);

impl Node {
    pub fn is_follower(&self) -> bool {
        self.0.follower.is_some()
    }

    /// Keeps the gate and the readers in step with the follower's directory.
    pub(crate) async fn mind_copy(&self, follower: &Follower) -> Infallible {
        let (mut conditions, mut readers, mut went_back_at) =
            (follower.following.conditions(), None, None);
        loop {
            let condition = conditions.borrow_and_update().clone();
            // The gate closes before the readers of a new file come, and opens after.
            self.change_gate(|gate| gate.follow(gate.admits_reads() && condition.may_answer));
            if let Some((number, new)) = condition.readers.filter(|it| readers != Some(it.0)) {
                readers = Some(number);
                self.use_readers(new);
            }
            self.change_gate(|gate| gate.follow(condition.may_answer));
            if std::mem::replace(&mut went_back_at, condition.went_back_at) != went_back_at {
                self.0.live.end_all(WENT_BACK);
            }
            conditions.changed().await.expect("the follower has the sender");
        }
    }

    pub async fn take_order(&self, order: Order) -> Result<(), ApiError> {
        let member =
            || ApiError::new(Code::Conflict, "this node is a member, and follows no other");
        let following = self.0.follower.as_ref().ok_or_else(member)?.following.clone();
        unblock(move || {
            match order {
                Order::Pause => following.set_paused(true)?,
                Order::Resume => following.set_paused(false)?,
                Order::Rewind => following.rewind(),
            }
            Ok(())
        })
        .await
    }

    /// What keeps a follower from showing changes, whatever its upstreams do.
    pub(super) fn follower_hindrance(&self) -> Option<(State, String)> {
        let follower = self.0.follower.as_ref()?;
        if let Some(failure) = &follower.following.conditions().borrow().failure {
            return Some((State::ReadOnly, format!("its storage failed: {failure}")));
        }
        let why = if meshrow_store::refused::is_any() {
            "its upstream refuses a table whose rows differ from its peers', so it refuses that too"
        } else if follower.progress.lock().is_stuck {
            "it cannot take its upstream's rows, and its status says why"
        } else {
            return None;
        };
        Some((State::Stalled, why.into()))
    }

    /// Why a follower is not keeping up, if it knows. Health needs no token, so this names no table.
    pub(super) fn follower_trouble(&self) -> Option<String> {
        let (follower, follow) = self.0.follower.as_ref().zip(self.0.config.follow.as_ref())?;
        let progress = follower.progress.lock().clone();
        if let Some(failure) = &follower.following.conditions().borrow().failure {
            return Some(format!("its storage failed: {failure}"));
        }
        match progress.upstream {
            _ if follower.following.with(|it| it.is_paused()) => Some("it is paused".into()),
            Some((_, true)) => Some("it is comparing its rows with an upstream's".into()),
            Some(_) if follow.delay.is_zero() || self.0.gate.borrow().admits_reads() => None,
            Some(_) => Some(format!(
                "it shows nothing that is newer than {}",
                span(follow.delay.as_secs())
            )),
            None if progress.failures.iter().any(Option::is_some) => {
                Some("it follows no upstream, and its status says why".into())
            }
            None => None,
        }
    }

    pub(super) fn check_follower_staleness(
        follower: &Follower,
        most: Duration,
    ) -> Result<(), ApiError> {
        let why = match follower.staleness() {
            Some(stale) if stale <= most => return Ok(()),
            Some(stale) => format!("it is {stale:.1?} stale"),
            None => "it has not caught up with an upstream since it started".into(),
        };
        Err(ApiError::new(Code::NotReady, format!("this node may lack recent writes: {why}")))
    }

    /// The part of its status that a member's engine gives.
    pub(super) fn follower_view(&self) -> Option<Status> {
        let (follower, follow) = self.0.follower.as_ref().zip(self.0.config.follow.as_ref())?;
        let progress = follower.progress.lock().clone();
        let Condition { setbacks, went_back_at, is_unsure, .. } =
            *follower.following.conditions().borrow();
        let has_just_gone_back = went_back_at.is_some_and(|at| at.elapsed() < WARNS_FOR);
        let went_back = if is_unsure { MAY_HAVE_GONE_BACK } else { WENT_BACK };
        let failures = follow.upstreams.iter().zip(progress.failures);
        let failures =
            failures.filter_map(|(url, why)| Some(format!("it cannot follow {url}: {}", why?)));
        let following = Following {
            upstream: progress.upstream.map(|it| follow.upstreams[it.0].clone()),
            paused: follower.following.with(|it| it.is_paused()),
            delay_seconds: follow.delay.as_secs_f64(),
            bytes_in: progress.bytes_in,
            comparisons: progress.comparisons,
            tables_compared: progress.tables_read,
            setbacks,
        };
        let status = Status {
            member: follower.following.id().to_string(),
            stale_seconds: follower.staleness().map(|it| it.as_secs_f64()),
            warnings: failures.chain(has_just_gone_back.then(|| went_back.into())).collect(),
            following: Some(following),
            lag: follower.lag.history(),
            ..Status::default()
        };
        Some(self.0.disk.with_fleet_state(|outline| Status {
            fleet: outline.fleet().to_string(),
            decree: outline.decree_number(),
            format: outline.format(),
            prune_point: outline.prune_point(),
            ..status
        }))
    }
}
