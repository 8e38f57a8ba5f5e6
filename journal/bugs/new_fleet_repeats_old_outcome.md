# A fleet that is founded from a backup acknowledges a claim that it did not run

**Found by** an independent test, run by a model.

**How it shows.** A deploy with the key `deploy-17` got 200 in the new fleet, and no node had its write.

**Cause.** Founding dropped the replies to plain writes, and left the rows of `meshrow_outcomes`.

**Fix.** It empties that table too. A UUIDv7 from before the founding is refused, since [one judge](../one-judge-of-keys.md) now applies each node's floor to claims.

**Tests.** `retries::ways::a_new_fleet_knows_no_outcome_of_the_old_one`.
