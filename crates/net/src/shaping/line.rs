//! The records that are "in flight" on one shaped connection.

use std::{
    io,
    os::fd::OwnedFd,
    sync::{Arc, Mutex, atomic::Ordering::Relaxed},
    time::Duration,
};

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, timerfd_create, timerfd_settime,
};
use tokio::{
    io::{AsyncWriteExt, Interest, unix::AsyncFd},
    net::tcp::WriteHalf,
    sync::{Semaphore, mpsc},
    time::{Instant, sleep_until},
};

use super::{Conditions, Path, bandwidth};
use crate::{Lane, MAX_SEGMENT, governor::Valve, lock};

/// Bytes in flight, like TCP's window. It covers 300 Mbit/s over the longest delay.
const WINDOW: usize = 6 << 20;
/// What a kernel takes of a stream whose packets all vanish.
const UNACKNOWLEDGED: usize = 256 << 10;
/// A segment's data, and its header with the options.
const PACKET: usize = MAX_SEGMENT as usize - 12;
const TCP_HEADER: usize = 32;
/// TCP starts with this many bytes in a round trip, and starts so again after this long a pause.
const SLOW_START: (f64, Duration) = (10.0 * PACKET as f64, Duration::from_secs(1));
/// It then presses on a bottleneck with this many times its rate, as BBR does when it probes.
const PRESSURE: f64 = 1.25;
/// The least time that TCP waits once a packet has been lost twice.
const MIN_TIMEOUT: Duration = Duration::from_millis(200);
/// The least time that TCP takes to send a lost packet again.
const MIN_RECOVERY: Duration = Duration::from_millis(10);
/// TCP's doubling waits are followed this far.
const MAX_RETRIES: u32 = 6;
/// A wake-up takes about this long, so a record that is due sooner is written at once.
const NOT_WORTH_A_TIMER: Duration = Duration::from_micros(100);

struct InFlight {
    due: Instant,
    record: Vec<u8>,
}

pub(crate) struct DelayLine<'a> {
    path: &'a Path,
    lane: Lane,
    flights: mpsc::UnboundedSender<InFlight>,
    window: Arc<Semaphore>,
    valve: &'a Valve,
    /// The bytes in a round trip that slow start allows, and when the next packet may go.
    allowed: (f64, Instant),
}

impl<'a> DelayLine<'a> {
    /// Returns the line's entrance, and the future that writes its records to the socket as they fall due.
    /// That future fails when a cut outlasts `stall`, and ends once the entrance is dropped and the line is empty.
    pub fn new(
        path: &'a Path,
        lane: Lane,
        mut writer: WriteHalf<'a>,
        stall: Duration,
        valve: &'a Valve,
    ) -> io::Result<(Self, impl Future<Output = io::Result<()>> + 'a)> {
        let (flights, mut arrivals) = mpsc::unbounded_channel::<InFlight>();
        let window = Arc::new(Semaphore::new(WINDOW));
        let allowed = (SLOW_START.0, Instant::now());
        let line = DelayLine { path, lane, flights, window: window.clone(), valve, allowed };
        let timer = FineTimer::new()?;
        let carrier = async move {
            // Taking records in order makes a late one hold up those behind it, as in TCP.
            while let Some(InFlight { due, record }) = arrivals.recv().await {
                timer.sleep_until(due).await?;
                path.wait_while_cut(stall).await?;
                if let Err(error) = writer.write_all(&record).await {
                    path.carry_reset(stall).await;
                    return Err(error);
                }
                window.add_permits(record.len());
                valve.shaped.fetch_sub(record.len(), Relaxed);
            }
            Ok(())
        };
        Ok((line, carrier))
    }

    pub async fn push(&mut self, record: Vec<u8>) {
        self.valve.shaped.fetch_add(record.len(), Relaxed);
        if let Ok(permit) = self.window.acquire_many(record.len() as u32).await {
            permit.forget();
        }
        if WINDOW - self.window.available_permits() > UNACKNOWLEDGED {
            // The carrier gives up if this lasts.
            let _ = self.path.wait_while_cut(Duration::MAX).await;
        }
        let held = self.cross(record.len()).await;
        let now = Instant::now();
        let (sent, conditions) =
            self.path.reserve(|state| &mut state.sending, self.lane, record.len(), now);
        let mut due =
            sent + held + travel_time(&conditions, record.len(), &mut fastrand::Rng::new());
        if self.path.is_delayed_on_arrival(self.lane) {
            due = due - conditions.delay - NOT_WORTH_A_TIMER;
        }
        let _ = self.flights.send(InFlight { due, record });
        bandwidth::wait_for_turn(sent, now).await;
    }

    /// Sends a record's packets into the bottlenecks, as fast as TCP would and the valve allows.
    /// Returns how much longer they are held there.
    async fn cross(&mut self, mut bytes: usize) -> Duration {
        let mut passed = Instant::now();
        while bytes > 0 {
            let (conditions, (allowed, next)) = (self.path.conditions(), &mut self.allowed);
            let (now, round_trip) = (Instant::now(), (2 * conditions.delay).max(MIN_RECOVERY));
            if now > *next + SLOW_START.1 {
                *allowed = SLOW_START.0;
            }
            let necks =
                conditions.necks.iter().flatten().map(|neck| PRESSURE * neck.bytes_a_second);
            let most = necks.reduce(f64::min).map(|it| it.min(*allowed / round_trip.as_secs_f64()));
            let Some(rate) = most.into_iter().chain(self.valve.limit()).reduce(f64::min) else {
                break;
            };
            if *next > now + bandwidth::LOOKAHEAD {
                sleep_until(*next - bandwidth::LOOKAHEAD / 2).await;
                continue;
            }
            let packet = bytes.min(PACKET);
            *next = now.max(*next) + Duration::from_secs_f64(packet as f64 / rate);
            match self.path.squeeze(&conditions, packet + TCP_HEADER) {
                Some(held) => {
                    (bytes, passed) = (bytes - packet, passed.max(now + held));
                    *allowed += packet as f64;
                }
                None => passed = passed.max(now + round_trip),
            }
        }
        passed.saturating_duration_since(Instant::now())
    }
}

/// Delay, jitter, and the stall if a packet is lost: two round trips (TCP's tail-loss probe), doubled each
/// time the packet is lost again.
fn travel_time(conditions: &Conditions, bytes: usize, rng: &mut fastrand::Rng) -> Duration {
    let mut time = conditions.delay + conditions.jitter.mul_f64(rng.f64());
    // Total loss is a cut, which the carrier deals with.
    let loss = if conditions.loss < 1.0 { conditions.loss } else { 0.0 };
    let mut chance = 1.0 - (1.0 - loss).powi(bytes.div_ceil(PACKET) as i32);
    for retry in 0..MAX_RETRIES {
        if rng.f64() >= chance {
            break;
        }
        let least = if retry == 0 { MIN_RECOVERY } else { MIN_TIMEOUT / 2 };
        time += (4 * conditions.delay).max(least) * (1 << retry);
        chance = loss;
    }
    time
}

/// Tokio's timers fire up to 2 ms late, which is eight times the delay inside a region.
pub struct FineTimer {
    timer: AsyncFd<OwnedFd>,
    set_for: Mutex<Option<Instant>>,
}

impl FineTimer {
    #[allow(unsafe_code)]
    pub fn new() -> io::Result<FineTimer> {
        let timer = timerfd_create(
            TimerfdClockId::Monotonic,
            TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC,
        )?;
        // SAFETY: the `AsyncFd` owns the `OwnedFd`, which stays open and is never replaced.
        let timer = unsafe { AsyncFd::register_with_interest(timer, Interest::READABLE) }?;
        Ok(FineTimer { timer, set_for: Mutex::default() })
    }

    pub async fn sleep_until(&self, due: Instant) -> io::Result<()> {
        while let Some(left) =
            due.checked_duration_since(Instant::now()).filter(|left| !left.is_zero())
        {
            if lock(&self.set_for).replace(due) != Some(due) {
                let it_value = left.try_into().map_err(io::Error::other)?;
                let once = Itimerspec { it_interval: Default::default(), it_value };
                // Setting the timer also clears its last expiry, so it never has to be read.
                timerfd_settime(self.timer.get_ref(), TimerfdTimerFlags::empty(), &once)?;
            }
            self.timer.readable().await?.clear_ready();
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn loss_stalls_records_in_proportion_to_their_packets() {
        let (delay, jitter) = (Duration::from_millis(50), Duration::from_millis(5));
        let conditions = Conditions {
            delay,
            jitter,
            loss: 0.01,
            link_mbit: 0.0,
            wan_mbit: None,
            cut_out: false,
            cut_in: false,
            blocks_udp: false,
            necks: [None; 4],
        };
        let mut rng = fastrand::Rng::with_seed(1);
        for (bytes, expected) in [(100, 800..1200), (10 * PACKET, 9000..10_200)] {
            let times: Vec<_> =
                (0..100_000).map(|_| travel_time(&conditions, bytes, &mut rng)).collect();
            assert!(
                times
                    .iter()
                    .all(|time| (delay..=delay + jitter).contains(time) || *time >= 5 * delay)
            );
            let stalled = times.iter().filter(|time| **time >= 5 * delay).count();
            assert!(expected.contains(&stalled), "{stalled} records of {bytes} bytes stalled");
        }
    }
}
