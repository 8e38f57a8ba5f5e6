# Ending a lease skipped a token's limits

**Found by** an independent test, run by a model.

**How it showed.** A token with `max_rows=5` deleted thousands of other clients' rows at once, by ending their leases.

**Cause.** The node deleted them as itself, and checked only the tables.

**Fix.** It counts the rows first, and charges them as for a `DELETE`. A limited token can no longer end a larger lease of its own in one request either. It can delete the rows in parts, or let the lease lapse.

**Test.** `leases::beside::a_token_ends_no_lease_whose_rows_it_may_not_write`.
