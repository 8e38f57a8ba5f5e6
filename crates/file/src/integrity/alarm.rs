//! Tells the scrub that some read in this process has met damage.
//!
//! A read cannot say whether the damage is in the live file, or whether it lasts. So it only raises
//! the alarm, and the scrub looks.

use std::time::Duration;

use parking_lot::{Condvar, Mutex};

static COUNT: Mutex<u64> = Mutex::new(0);
static RAISED: Condvar = Condvar::new();

pub fn raise() {
    *COUNT.lock() += 1;
    RAISED.notify_all();
}

/// One listener's place in the run of alarms.
pub struct Alarm {
    heard: u64,
}

impl Alarm {
    /// Hears only those that are raised from now on.
    pub fn listen() -> Self {
        Self { heard: *COUNT.lock() }
    }

    /// Ends every wait that is under way, with no alarm.
    pub fn wake_all() {
        RAISED.notify_all();
    }

    /// Waits for up to `time`, and says whether an alarm was raised since the last call.
    pub fn wait(&mut self, time: Duration) -> bool {
        let mut count = COUNT.lock();
        if *count == self.heard {
            RAISED.wait_for(&mut count, time);
        }
        std::mem::replace(&mut self.heard, *count) != *count
    }
}
