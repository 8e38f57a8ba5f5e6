# A stopped service stayed routed while its token was busy

**Found by** an independent test, run by a model.

**How it showed.** `lease run` passed SIGTERM on while its row was healthy, if another writer kept its token at its rate.

**Cause.** [Charging for the end of a lease](ending_a_lease_skips_row_limits.md) refused it with 429.

**Fix.** The rows are counted as owed. The end passes, and the token's later writes wait. So the rate no longer slows a token that only ends leases, though each end is still held to `max_rows`.

**Test.** `leases::beside::a_token_that_has_used_up_its_rate_still_ends_a_lease`.
