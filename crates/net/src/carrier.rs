//! Chooses what carries a live connection's next record: TCP, or the session's tunnel.
//!
//! The carrier changes only between frames, and only once the last one has delivered all that it took.

use std::{io, time::Duration};

use tokio::time::Instant;

use crate::datagram::Tunnel;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Way {
    #[default]
    Stream,
    Tunnel,
}

#[derive(Default)]
pub(crate) struct Carrier {
    pub way: Way,
    /// The last record ended inside a frame.
    pub is_in_frame: bool,
    /// The frames that TCP has taken.
    pub streamed: u64,
}

impl Carrier {
    /// The way for the next record, or `None` while it must wait. Fails if the tunnel has stalled.
    pub fn choose(
        &mut self,
        tunnel: Tunnel,
        is_stream_empty: impl FnOnce() -> bool,
        stall: Duration,
    ) -> io::Result<Option<Way>> {
        if tunnel.busy_since.is_some_and(|since| Instant::now() >= since + stall) {
            return Err(io::ErrorKind::TimedOut.into());
        }
        let better = if tunnel.is_better { Way::Tunnel } else { Way::Stream };
        if self.way != better && !self.is_in_frame {
            let is_empty = match self.way {
                Way::Stream => is_stream_empty(),
                Way::Tunnel => tunnel.busy_since.is_none(),
            };
            if !is_empty {
                return Ok(None);
            }
            self.way = better;
        }
        Ok((!tunnel.is_full).then_some(self.way))
    }
}
