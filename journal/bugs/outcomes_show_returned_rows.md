# A claim's returned rows stay on every node, for any query to read

**Found by** an independent test, run by a model.

**How it shows.** After a row was deleted, a `SELECT` on `meshrow_outcomes` still found the values that its keyed insert had returned. So did every backup.

**Cause.** A retry may reach any leader, so the reply is a replicated row, and it had the rows as plain JSON.

**Fix.** [Values are encrypted, and erased after ten minutes](../one-judge-of-keys.md#returned-rows). Outcomes that 0.6.0 saved are erased too, once the fleet has format 7.

**Tests.** `retries::ways::no_query_or_backup_shows_the_rows_that_a_claim_returned` and `values_are_shown_only_to_their_own_retry_and_are_erased_after_ten_minutes`.
