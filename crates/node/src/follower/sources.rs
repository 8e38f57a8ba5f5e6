//! The upstreams that a follower's rows may have come from. If one refuses a table, so does the follower.
//!
//! The last upstream alone would not do. It may be a follower that has the same rows from the same
//! member, and that follows this one.

use std::collections::BTreeSet;

use meshrow_core::ids::Micros;
use meshrow_disk::follow::{Following, now};

pub(crate) struct Sources {
    following: Following,
    urls: Vec<String>,
    last: Option<usize>,
    earlier: BTreeSet<usize>,
    /// When the last became so, or else when the process started.
    since: Micros,
}

impl Sources {
    /// Rows of which nothing is known may have come from any upstream.
    pub fn recall(following: Following, urls: Vec<String>) -> Self {
        let index = |url: &String| urls.iter().position(|it| it == url);
        let known = following.sources().and_then(|it| it.iter().map(index).collect());
        let (last, earlier) = known.map_or_else(
            || (None, (0..urls.len()).collect()),
            |mut known: Vec<_>| (known.pop(), known.into_iter().collect()),
        );
        Self { following, urls, last, earlier, since: now() }
    }

    pub fn is_last(&self, upstream: usize) -> bool {
        self.last == Some(upstream)
    }

    pub fn has(&self, upstream: usize) -> bool {
        self.is_last(upstream) || self.earlier.contains(&upstream)
    }

    /// Call it before any of that upstream's rows are shown. This blocks.
    pub fn add(&mut self, upstream: usize) {
        if !self.is_last(upstream) {
            self.earlier.extend(self.last.replace(upstream));
            self.earlier.remove(&upstream);
            self.since = now();
            self.save();
        }
    }

    /// Whether the rows that are shown have been fed by a member since the last source became so. That
    /// member then serves just these rows, whoever else had them before.
    pub fn has_outgrown_earlier(&self) -> bool {
        self.last.is_some()
            && !self.earlier.is_empty()
            && self.following.with(|it| it.fresh_at()) >= Some(self.since)
    }

    /// This blocks.
    pub fn forget_earlier(&mut self) {
        if !std::mem::take(&mut self.earlier).is_empty() {
            self.save();
        }
    }

    fn save(&self) {
        let all = self.earlier.iter().chain(&self.last).map(|at| self.urls[*at].clone());
        self.following.set_sources(all.collect());
    }
}
