//! Anti-entropy: finding and pulling what a node lacks.

pub(super) mod anti_entropy;
pub(super) mod feeds;
pub(super) mod forecast;
pub(super) mod offers;
pub(super) mod pulls;
pub(super) mod serve;
pub(super) mod summaries;
