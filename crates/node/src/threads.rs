//! The threads that serve clients. A connection stays on one of them for life.
//!
//! Threads that share their work wake each other for almost every request, which costs more than
//! a point read does. So each is a runtime of its own, started when the others all have clients.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::task::JoinHandle;

use crate::prompt;

pub(crate) struct ClientThreads {
    most: usize,
    /// It also accepts the connections.
    pub first: Handle,
    /// Each with a token, of which each of its connections holds a clone.
    started: Mutex<Vec<(Runtime, Arc<()>)>>,
}

/// Unlike a current-thread runtime, this one allows `block_in_place`.
fn start_one() -> io::Result<(Runtime, Arc<()>)> {
    let mut builder = Builder::new_multi_thread();
    // Only the worker parks. The same pool's other threads do slow work, and stay ordinary.
    builder.on_thread_park(|| prompt::set(true));
    builder.thread_stack_size(meshrow_store::budget::STACK_BYTES);
    Ok((builder.worker_threads(1).thread_name("clients").enable_all().build()?, Arc::default()))
}

impl ClientThreads {
    pub fn start(most: usize) -> io::Result<Self> {
        let first = start_one()?;
        Ok(Self { most, first: first.0.handle().clone(), started: Mutex::new(vec![first]) })
    }

    /// Serves a connection on the thread that has the fewest.
    pub fn attend<F: Future<Output = ()> + Send>(
        &self,
        stream: TcpStream,
        serve: impl FnOnce(TcpStream) -> F + Send + 'static,
    ) -> JoinHandle<()> {
        let (thread, token) = self.least_busy();
        let detached = stream.into_std();
        thread.spawn(async move {
            match detached.and_then(TcpStream::from_std) {
                Ok(stream) => serve(stream).await,
                Err(error) => tracing::warn!(%error, "cannot serve a client"),
            }
            drop(token);
        })
    }

    fn least_busy(&self) -> (Handle, Arc<()>) {
        let mut started = self.started.lock();
        let all_busy = started.iter().all(|(_, token)| Arc::strong_count(token) > 1);
        if all_busy && (1..self.most).contains(&started.len()) {
            // Without another thread, the client shares one.
            started.extend(start_one());
        }
        let least = started.iter().min_by_key(|(_, token)| Arc::strong_count(token));
        least.map_or_else(
            || (self.first.clone(), Arc::default()),
            |(runtime, token)| (runtime.handle().clone(), token.clone()),
        )
    }

    /// Ends the threads, without waiting for a slow query.
    pub fn stop(&self) {
        let started = std::mem::take(&mut *self.started.lock());
        started.into_iter().for_each(|(runtime, _)| runtime.shutdown_background());
    }
}
