//! Lag as a node sees it: from a peer's transaction's stamp until it is committed here.
//!
//! It compares two machines' clocks, so it is only as good as they agree. A stamp from the future
//! is left out.

use std::collections::{BTreeMap, VecDeque};

use meshrow_api::Lag;
use meshrow_core::control::Control;
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::{MILLI, Micros, OriginId, SECOND};
use meshrow_core::timeline::Timeline;
use meshrow_core::txn::Txn;

const WINDOW: Micros = 5 * SECOND;
const WINDOWS_KEPT: u64 = 120;
/// The upper bounds of the Prometheus histogram, in seconds.
const BUCKETS: [f64; 14] =
    [0.01, 0.025, 0.05, 0.1, 0.15, 0.2, 0.3, 0.5, 1., 2.5, 10., 30., 300., 3600.];

pub(crate) struct LagMeter {
    /// Which transactions it times.
    counts: fn(&Txn) -> bool,
    pub histogram: prometheus::Histogram,
    /// When the open window began.
    began: Micros,
    open: hdrhistogram::Histogram<u32>,
    /// The sum and count of the open window's lags, by origin.
    origins: BTreeMap<OriginId, (Micros, u64)>,
    closed: VecDeque<Lag>,
    /// The latest mean from each region, in milliseconds, and when it was taken.
    regions: BTreeMap<String, (f64, Micros)>,
}

impl LagMeter {
    pub fn of_writes() -> Self {
        // A bundle's stamp is from before the voters saved it.
        Self::new(|txn| txn.control().is_none() && txn.sealed_by_bundle().is_none())
    }

    /// Reports travel as writes do, so they show the lag from peers that write nothing.
    pub fn of_reports() -> Self {
        Self::new(|txn| matches!(txn.control(), Some(Control::Report(_))))
    }

    fn new(counts: fn(&Txn) -> bool) -> Self {
        let help = "Time from a peer's transaction's stamp until it was committed here";
        let options = prometheus::histogram_opts!("meshrow_lag_seconds", help, BUCKETS.to_vec());
        Self {
            counts,
            histogram: prometheus::Histogram::with_opts(options).expect("the options are valid"),
            began: 0,
            open: hdrhistogram::Histogram::new(2).expect("two digits are allowed"),
            origins: BTreeMap::new(),
            closed: VecDeque::new(),
            regions: BTreeMap::new(),
        }
    }

    pub fn record(
        &mut self,
        clock: Timeline,
        steady: Micros,
        txns: &[Txn],
        own: OriginId,
        fleet_state: &FleetState,
    ) {
        self.roll(clock.time(steady), fleet_state);
        let counts = self.counts;
        for txn in txns.iter().filter(|txn| counts(txn) && txn.id().origin != own) {
            let Some(lag) = clock.age(txn.stamp().time, steady) else { continue };
            self.observe(lag);
            let (sum, count) = self.origins.entry(txn.id().origin).or_default();
            (*sum, *count) = (sum.saturating_add(lag), *count + 1);
        }
    }

    pub fn observe(&mut self, lag: Micros) {
        self.histogram.observe(lag as f64 / SECOND as f64);
        // It grows to fit any value that is a clock's.
        let _ = self.open.record(lag / MILLI);
    }

    /// Closes the open window if its time is up.
    pub fn roll(&mut self, wall: Micros, fleet_state: &FleetState) {
        let began = wall - wall % WINDOW;
        if began == self.began {
            return;
        }
        if !self.open.is_empty() {
            self.closed.push_back(Lag {
                at: self.began,
                transactions: self.open.len(),
                p50_ms: self.open.value_at_quantile(0.5),
                p99_ms: self.open.value_at_quantile(0.99),
            });
            self.open.reset();
        }
        let mut regions = BTreeMap::<&str, (Micros, u64)>::new();
        for (origin, (sum, count)) in std::mem::take(&mut self.origins) {
            let member =
                fleet_state.origins().get(&origin).and_then(|held| fleet_state.member(held.member));
            if let Some(member) = member {
                let total = regions.entry(&member.member_info.region).or_default();
                *total = (total.0.saturating_add(sum), total.1 + count);
            }
        }
        for (region, (sum, count)) in regions {
            self.regions.insert(region.into(), ((sum / count) as f64 / MILLI as f64, self.began));
        }
        self.began = began;
        let kept = began.saturating_sub(WINDOWS_KEPT * WINDOW)..began;
        self.closed.retain(|lag| kept.contains(&lag.at));
        self.regions.retain(|_, (_, at)| kept.contains(at));
    }

    /// The last ten minutes, oldest first. A window in which nothing arrived is left out.
    pub fn history(&self) -> Vec<Lag> {
        self.closed.iter().copied().collect()
    }

    /// The latest mean from a region, and when it was taken.
    pub fn mean_ms_from(&self, region: &str) -> Option<(f64, Micros)> {
        self.regions.get(region).copied()
    }
}
