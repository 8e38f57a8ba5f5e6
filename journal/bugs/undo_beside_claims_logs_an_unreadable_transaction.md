# An undo beside claims logged a transaction that no node could read

**Found by** an independent test of features in combination, run by a model.

**How it showed.** With one clock 0.25 s fast, a node acknowledged an undo and a later insert, and was killed. It then called its log damaged, and both writes were on no node.

**Cause.** While stamps run ahead of the clocks they count up by one, so an empty bundle often had the very time that the undo had reserved. The commit looked for ties only among writes and decrees. The author then added that bundle as a dependency of age 0. Only the decoder knew that this is illegal.

**Fix.** Building and decoding share one validation, so a node stops before it logs what it could not read. The commit refuses a tie with anything that the node holds. A tied transaction without rows waits until the reservation ends, so that ties cost no attempt.

A leader had the same fault: a request could name a stranded write that was later than its bundle. It now leaves that out.

An undo or a bundle of 0.6.0 with such a dependency is read as depending on all that is older, so those logs open whole.

**Tests.** `nothing_is_committed_under_a_reserved_stamp_whose_time_an_empty_bundle_has` in `crates/core/src/reservation.rs`. `whatever_can_be_built_can_be_read` and `an_undo_or_a_bundle_of_0_6_0_is_read_though_a_dependency_is_not_older` in `crates/core/src/txn.rs`.
