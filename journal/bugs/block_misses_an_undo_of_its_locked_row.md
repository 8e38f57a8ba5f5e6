# A transaction could miss an undo of a row that it had locked

**Found by** a review of the causes of other bugs, by a model. It was not shown on a running node.

**How it would show.** A PostgreSQL transaction makes its first write while an undo on its node has reserved a stamp. The undo then writes the same row. The commit sees no contention, and so does not check the transaction's later reads.

**Cause.** The transaction noted the node's clock, and looked for writes later than that. During a reservation the clock stands at the undo's own stamp.

**Fix.** It notes the latest time that a transaction has used.

**Test.** `nothing_is_committed_under_a_reserved_stamp_whose_time_an_empty_bundle_has` in `crates/core/src/reservation.rs` checks that time.
