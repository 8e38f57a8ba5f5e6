//! The distributions behind the streams.

use std::f64::consts::LN_2;

use fastrand::Rng;

/// SplitMix64's finaliser: a bijection that scatters neighbouring numbers.
pub(crate) fn scatter(mut x: u64) -> u64 {
    x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ (x >> 31)
}

/// A gap between Poisson arrivals at a rate of one.
pub(crate) fn exponential(rng: &mut Rng) -> f64 {
    -(1.0 - rng.f64()).ln()
}

/// The Zipf (s = 1) weight of a rank counted from zero.
pub(crate) fn zipf_weight(rank: u32) -> f64 {
    1.0 / (f64::from(rank) + 1.0)
}

/// A rank in `0..count` by Zipf (s = 1): rejection from the continuous density 1/x.
pub(crate) fn zipf(rng: &mut Rng, count: u32) -> u32 {
    loop {
        let k = (f64::from(count) + 1.0).powf(rng.f64()).floor();
        if k <= f64::from(count) && rng.f64() * k * (1.0 / k).ln_1p() <= LN_2 {
            return k as u32 - 1;
        }
    }
}

/// A choice among items with fixed weights.
#[derive(Clone, Debug, Default)]
pub(crate) struct Weighted {
    items: Vec<u32>,
    running_total: Vec<f64>,
}

impl Weighted {
    pub(crate) fn push(&mut self, item: u32, weight: f64) {
        self.running_total.push(self.total() + weight);
        self.items.push(item);
    }

    pub(crate) fn total(&self) -> f64 {
        self.running_total.last().copied().unwrap_or(0.0)
    }

    pub(crate) fn draw(&self, rng: &mut Rng) -> u32 {
        let point = rng.f64() * self.total();
        let index = self.running_total.partition_point(|&total| total <= point);
        self.items[index.min(self.items.len() - 1)]
    }
}

/// Up to `count` different draws; fewer only where there is too little to draw from.
pub(crate) fn distinct(count: usize, mut draw: impl FnMut() -> u32) -> Vec<u32> {
    let mut drawn = Vec::with_capacity(count);
    for _ in 0..count * 64 {
        let item = draw();
        if !drawn.contains(&item) {
            drawn.push(item);
            if drawn.len() == count {
                break;
            }
        }
    }
    drawn
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn zipf_gives_each_rank_a_share_inverse_to_it() {
        let mut rng = Rng::with_seed(1);
        let mut counts = [0.0; 20];
        for _ in 0..400_000 {
            counts[zipf(&mut rng, 20) as usize] += 1.0;
        }
        let total: f64 = (0..20).map(zipf_weight).sum();
        for (rank, count) in (0..).zip(counts) {
            let expected = 400_000.0 * zipf_weight(rank) / total;
            assert!((count / expected - 1.0).abs() < 0.05, "rank {rank}: {count} for {expected}");
        }
    }
}
