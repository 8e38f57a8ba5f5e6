//! What this process has used, from `/proc`.

use std::fs::read_to_string;
use std::time::{Duration, Instant};

pub struct Meter {
    started: Instant,
    cpu: Duration,
    written: u64,
}

impl Meter {
    pub fn start() -> Self {
        Self { started: Instant::now(), cpu: cpu(), written: field("io", "write_bytes:") }
    }

    pub fn report(&self, rows: u64) -> String {
        let (rows, seconds) = (rows as f64, self.started.elapsed().as_secs_f64());
        format!(
            "{:.0} rows/s, {:.2} us CPU/row, {:.0} B written/row, {} MB heap",
            rows / seconds,
            (cpu() - self.cpu).as_secs_f64() * 1e6 / rows,
            (field("io", "write_bytes:") - self.written) as f64 / rows,
            field("status", "RssAnon:") >> 10,
        )
    }
}

pub fn percentiles(mut times: Vec<Duration>) -> String {
    times.sort();
    let at = |share: f64| times[((times.len() - 1) as f64 * share) as usize];
    format!(
        "p50 {:.2?}, p99 {:.2?}, p99.9 {:.2?}, max {:.2?}",
        at(0.5),
        at(0.99),
        at(0.999),
        at(1.0)
    )
}

fn field(file: &str, name: &str) -> u64 {
    let text = read_to_string(format!("/proc/self/{file}")).expect("this needs Linux");
    let number = |line: &str| line.strip_prefix(name)?.split_whitespace().next()?.parse().ok();
    text.lines().find_map(number).expect("the kernel reports it")
}

/// User and system time of all threads, in ticks of 10 ms.
fn cpu() -> Duration {
    let stat = read_to_string("/proc/self/stat").expect("this needs Linux");
    let ticks = stat.split_whitespace().skip(13).take(2).flat_map(str::parse::<u64>);
    Duration::from_millis(10 * ticks.sum::<u64>())
}
