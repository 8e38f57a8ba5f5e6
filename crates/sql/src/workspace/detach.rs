//! Moves a workspace that lasts from its open read onto a still, as a shadow has.
//!
//! A read costs nothing to open, but keeps the write-ahead log from starting over. On a busy node that grows by
//! tens of megabytes a second, and every query's lookups slow down with it.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use super::Workspace;
use crate::Exposure;

/// It moves once the log has this many newer frames, which cost each lookup one more search.
const MOST_FRAMES: u32 = 4096;
const LOOK_EVERY: Duration = Duration::from_millis(100);

impl Workspace {
    /// The exposure must be of the commit that it was just [shown](crate::Database::show).
    pub fn detach_when_in_the_way(&mut self, exposure: Exposure) {
        let ((alive, ended), overlay) = (mpsc::channel(), Arc::downgrade(&self.overlay));
        self.overlay.lock().may_detach = Some(alive);
        let watch = move || {
            while exposure.newer_frames() < MOST_FRAMES {
                if ended.recv_timeout(LOOK_EVERY) != Err(RecvTimeoutError::Timeout) {
                    return;
                }
            }
            // Without room for the still, it keeps its read.
            if let Some((still, overlay)) = exposure.finish().ok().zip(Weak::upgrade(&overlay)) {
                overlay.lock().detach(still);
            }
        };
        let _ = thread::Builder::new().name("slow write".into()).spawn(watch);
    }
}
