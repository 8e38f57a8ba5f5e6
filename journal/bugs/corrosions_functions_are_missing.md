# The manual did not say that Corrosion's SQL functions are missing

**Found by** an independent test, run by a model, on real processes.

**How it showed.** A query with `corro_json_contains` was refused, though such a client should have needed only a new address.

**Cause.** The manual promised more than the product has.

**Fix.** The manual names the gap, and gives the same filter in plain SQL.

**Test.** None, since only the manual changed.
