# A block that looks at the members and then claims always conflicts

**Found by** an independent test, run by a model. It came with the rule that a claim cannot read the leader's view of the members, and no release had it.

**How it showed.** A PostgreSQL block read `alive` or `self` of `meshrow_members`, as the manual advises, and then wrote a linearizable table. Under `REPEATABLE READ`, or after a lock, each try got `40001`.

**Cause.** The leader runs a block's reads again to check them. That read was refused there, and any failure of a checked read counted as a conflict.

**Fix.** A read of the node's own view that uses no table is not checked, since no write changes it. One that joins a table cannot be checked, and gets the refusal, which says what to do.

**Test.** `a_block_may_look_at_the_members_before_it_claims_and_is_told_if_it_joins_them`.
