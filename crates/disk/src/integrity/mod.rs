//! Background checks: the scrub reads every page, and the audit compares rows with peers.

pub(crate) mod audit;
pub(crate) mod scrub;
