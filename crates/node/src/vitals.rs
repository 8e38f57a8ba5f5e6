//! Notices when a part of the node has died or stalled.
//!
//! A part that dies ends the process, so that its supervisor starts it again. One that stalls may
//! recover, so it only fails health.

use std::backtrace::Backtrace;
use std::sync::LazyLock;
use std::thread;
use std::time::{Duration, Instant};

use meshrow_store::budget;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::host::Link;

const BEAT: Duration = Duration::from_secs(1);
/// An engine that has answered nothing for this long is stalled, and not just short of a core.
pub(crate) const STALL_TIME: Duration = Duration::from_secs(15);
/// A shortage of memory that lasts this long is no burst of clients.
const SHORTAGE_TIME: Duration = Duration::from_secs(30);

static PULSE: LazyLock<watch::Sender<Pulse>> =
    LazyLock::new(|| watch::Sender::new(Pulse { answered: Instant::now(), short_since: None }));

#[derive(Clone, Copy)]
struct Pulse {
    /// When the engine's thread last got through its inputs.
    answered: Instant,
    /// Since when every request has been refused for lack of memory.
    short_since: Option<Instant>,
}

/// Logs every panic, and ends the process after one on this thread, which is to host the engine
/// and the transport.
pub fn exit_when_a_part_dies() {
    let engine = thread::current().id();
    std::panic::set_hook(Box::new(move |panic| {
        let (own, backtrace) = (thread::current(), Backtrace::capture());
        tracing::error!(thread = own.name(), %backtrace, "{panic}");
        if own.id() == engine {
            die("the engine's thread");
        }
    }));
}

fn die(part: &str) -> ! {
    tracing::error!("{part} has failed, so the node exits as after a crash");
    crate::log_queue::flush();
    std::process::exit(1)
}

/// Ends the process if a panic drops it. It names a part that nothing would start again.
pub struct Vital(pub &'static str);

impl Drop for Vital {
    fn drop(&mut self) {
        if thread::panicking() {
            die(self.0);
        }
    }
}

pub(crate) async fn take_pulse(engine: Link) {
    loop {
        // While there is no engine its thread drops the call, and the gate fails health.
        engine.inspect(|_| ()).await;
        PULSE.send_modify(|pulse| {
            pulse.answered = Instant::now();
            let since = pulse.short_since.unwrap_or(pulse.answered);
            pulse.short_since = budget::check(0).is_err().then_some(since);
        });
        sleep(BEAT).await;
    }
}

/// Fails if the node has stopped replicating or serving.
pub(crate) async fn check() -> Result<(), String> {
    judge(PULSE.subscribe()).await
}

async fn judge(mut pulses: watch::Receiver<Pulse>) -> Result<(), String> {
    // A process that was paused as a whole has its next beat at once.
    let is_fresh = |pulse: &Pulse| pulse.answered.elapsed() < STALL_TIME;
    let _ = timeout(BEAT, pulses.wait_for(is_fresh)).await;
    let pulse = *pulses.borrow();
    match pulse.short_since.map(|since| since.elapsed()) {
        _ if !is_fresh(&pulse) => Err(format!(
            "it is not replicating, since its engine has been stalled for {:.0?}",
            pulse.answered.elapsed()
        )),
        Some(time) if time >= SHORTAGE_TIME => {
            Err(format!("it has refused all requests for {time:.0?}, for lack of memory"))
        }
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn health_fails_after_a_long_stall_or_shortage_and_not_after_a_pause_of_everything() {
        let ago = |seconds| Instant::now() - Duration::from_secs(seconds);
        let pulse = |answered, short: Option<u64>| Pulse {
            answered: ago(answered),
            short_since: short.map(ago),
        };
        let pulses = watch::Sender::new(pulse(0, Some(1)));
        assert_eq!(judge(pulses.subscribe()).await, Ok(()));
        pulses.send_replace(pulse(0, Some(31)));
        assert!(judge(pulses.subscribe()).await.unwrap_err().contains("memory"));
        pulses.send_replace(pulse(16, None));
        assert!(judge(pulses.subscribe()).await.unwrap_err().contains("stalled"));
        let resumed = async { pulses.send_replace(pulse(0, None)) };
        assert_eq!(tokio::join!(biased; judge(pulses.subscribe()), resumed).0, Ok(()));
    }
}
