//! Hands received frames to the caller, live ones first, and stops reading when the caller falls behind.

use std::{future::poll_fn, sync::Arc, task::Poll};

use bytes::Bytes;
use tokio::sync::{Semaphore, mpsc};

use crate::{Address, Lane, MAX_FRAME, far, outbox::FRAME_OVERHEAD};

/// Bytes of one lane that may wait for the caller.
pub(crate) const LANE_LIMIT: usize = 16 << 20;
const _: () = assert!(LANE_LIMIT >= MAX_FRAME + FRAME_OVERHEAD);

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Event {
    /// `from` is the sender's advertised address.
    Frame { from: Address, lane: Lane, bytes: Bytes },
    /// A connection to this address failed or broke. Frames sent to it earlier may be lost.
    Unreachable(Address),
}

/// The receiving half of a transport.
pub struct Events {
    queues: [mpsc::UnboundedReceiver<Event>; 2],
    room: Arc<[Semaphore; 2]>,
    far: far::Reader,
}

pub(crate) struct Inbox {
    queues: [mpsc::UnboundedSender<Event>; 2],
    room: Arc<[Semaphore; 2]>,
}

pub(crate) fn channel(far: far::Reader) -> (Inbox, Events) {
    let (live, bulk) = (mpsc::unbounded_channel(), mpsc::unbounded_channel());
    let room = Arc::new([Semaphore::new(LANE_LIMIT), Semaphore::new(LANE_LIMIT)]);
    (
        Inbox { queues: [live.0, bulk.0], room: room.clone() },
        Events { queues: [live.1, bulk.1], room, far },
    )
}

impl Inbox {
    pub async fn deliver(&self, from: Address, lane: Lane, bytes: Bytes) {
        if let Ok(permit) =
            self.room[lane as usize].acquire_many((bytes.len() + FRAME_OVERHEAD) as u32).await
        {
            permit.forget();
            let _ = self.queues[lane as usize].send(Event::Frame { from, lane, bytes });
        }
    }

    /// Needs no room of its own: a route reports at most once for each attempt to connect.
    pub fn report_unreachable(&self, addr: Address) {
        let _ = self.queues[Lane::Live as usize].send(Event::Unreachable(addr));
    }
}

impl Events {
    /// The next event, or `None` once the transport is dropped. Safe to cancel.
    pub async fn recv(&mut self) -> Option<Event> {
        self.recv_from(&[Lane::Live, Lane::Bulk]).await
    }

    /// Like [`recv`](Self::recv), but leaves bulk frames waiting, which in turn slows their senders.
    pub async fn recv_live(&mut self) -> Option<Event> {
        self.recv_from(&[Lane::Live]).await
    }

    /// Like [`recv`](Self::recv), but live frames from other regions do not wake the thread. They
    /// wait for [`try_recv`](Self::try_recv), which takes many for the price of one.
    pub async fn recv_near(&mut self) -> Option<Event> {
        loop {
            tokio::select! {
                biased;
                event = next_queued(&mut self.queues, &[Lane::Live, Lane::Bulk]) => {
                    return event.inspect(|event| self.release(event));
                }
                waited = self.far.wait_near() => waited.ok()?,
            }
            if let Some(event) = self.far.next() {
                return Some(event);
            }
            tokio::task::coop::consume_budget().await;
        }
    }

    /// The next event, if one is waiting.
    pub fn try_recv(&mut self) -> Option<Event> {
        self.try_live().or_else(|| self.try_queued(Lane::Bulk))
    }

    async fn recv_from(&mut self, lanes: &[Lane]) -> Option<Event> {
        loop {
            tokio::task::coop::consume_budget().await;
            if let Some(event) = self.try_live() {
                return Some(event);
            }
            tokio::select! {
                biased;
                event = next_queued(&mut self.queues, lanes) => {
                    return event.inspect(|event| self.release(event));
                }
                // It fails only when the runtime shuts down.
                waited = self.far.wait() => waited.ok()?,
            }
        }
    }

    fn try_live(&mut self) -> Option<Event> {
        self.try_queued(Lane::Live).or_else(|| self.far.next())
    }

    fn try_queued(&mut self, lane: Lane) -> Option<Event> {
        self.queues[lane as usize].try_recv().ok().inspect(|event| self.release(event))
    }

    fn release(&self, event: &Event) {
        if let Event::Frame { lane, bytes, .. } = event {
            self.room[*lane as usize].add_permits(bytes.len() + FRAME_OVERHEAD);
        }
    }
}

async fn next_queued(
    queues: &mut [mpsc::UnboundedReceiver<Event>; 2],
    lanes: &[Lane],
) -> Option<Event> {
    poll_fn(|cx| {
        let mut last = Poll::Pending;
        for lane in lanes {
            last = queues[*lane as usize].poll_recv(cx);
            if matches!(last, Poll::Ready(Some(_))) {
                break;
            }
        }
        last
    })
    .await
}
