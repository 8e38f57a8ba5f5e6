//! A follower's lag: from a write's stamp until it shows here, less any `--delay`.

use std::time::{Duration, SystemTime};

use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::Micros;
use parking_lot::Mutex;

use crate::lag::LagMeter;

pub(crate) struct Lag {
    meter: Mutex<LagMeter>,
    delay: Micros,
}

impl Lag {
    pub fn new(delay: Duration) -> Self {
        Self { meter: LagMeter::of_writes().into(), delay: delay.as_micros() as Micros }
    }

    /// Writes with stamps of these times have just been shown.
    pub fn record(&self, times: &[Micros]) {
        self.with_meter(|meter, wall| {
            let lags = times.iter().filter_map(|time| wall.checked_sub(*time));
            lags.for_each(|lag| meter.observe(lag.saturating_sub(self.delay)));
        });
    }

    pub fn history(&self) -> Vec<meshrow_api::Lag> {
        self.with_meter(|meter, _| meter.history())
    }

    pub fn histogram(&self) -> prometheus::Histogram {
        self.meter.lock().histogram.clone()
    }

    fn with_meter<T>(&self, act: impl FnOnce(&mut LagMeter, Micros) -> T) -> T {
        let mut meter = self.meter.lock();
        let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as Micros;
        // A follower does not know its origins' regions.
        meter.roll(wall, &FleetState::default());
        act(&mut meter, wall)
    }
}
