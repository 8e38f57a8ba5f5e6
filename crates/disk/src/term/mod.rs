//! The disk's part in [linearizable tables](meshrow_core::term). Each of its two threads sleeps until it has work.

pub mod acceptor;
pub mod leader;

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, mpsc};

use meshrow_core::term::{Answer, Bundle, Task};

/// Leads to those threads. They end at `None`.
#[derive(Clone)]
pub struct Threads {
    acceptor: mpsc::Sender<Option<Arc<Bundle>>>,
    leader: mpsc::Sender<Option<Task>>,
    /// See [`Author::following`](meshrow_core::author::Author::following).
    pub has_claimed: Arc<AtomicBool>,
}

type Receivers = (mpsc::Receiver<Option<Arc<Bundle>>>, mpsc::Receiver<Option<Task>>);

impl Threads {
    pub fn new() -> (Self, Receivers) {
        let ((acceptor, saves), (leader, tasks)) = (mpsc::channel(), mpsc::channel());
        (Self { acceptor, leader, has_claimed: Arc::default() }, (saves, tasks))
    }

    /// Hands an answer back. A receiver is gone only when the run is over.
    pub fn perform(&self, task: Task) -> Option<Task> {
        match task {
            Task::Save(bundle) => drop(self.acceptor.send(Some(bundle))),
            Task::Execute { .. } => drop(self.leader.send(Some(task))),
            Task::Answer(_, ref answer) => {
                if matches!(answer, Answer::Decided(result) if !result.is_empty()) {
                    self.has_claimed.store(true, SeqCst);
                }
                return Some(task);
            }
        }
        None
    }

    pub fn stop(&self) {
        let _ = (self.acceptor.send(None), self.leader.send(None));
    }
}
