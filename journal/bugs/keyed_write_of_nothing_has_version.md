# A keyed write that changed no row had a version

Found by an independent test of the clients' interfaces, run by a model.

**How it showed.** A compare-and-set that lost, sent with an `Idempotency-Key`, got a `version` and an `actor_id`. The manual says that both are `null` if no row changed.

**Cause.** A key's reply is saved in an empty transaction, and the node reported that transaction.

**Fix.** The reply names a transaction only if it changed rows.

**Test.** `a_keyed_write_that_changes_no_row_has_no_version` in the node's suite.
