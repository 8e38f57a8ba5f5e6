# A plain write waited 10 s for the voters

The manual had stated this limit. An independent test that checked recorded histories, run by a model, showed it.

**How it showed.** A node was cut off during the vote on its transaction with DDL and rows. A plain write to one of those tables waited until the migration gave up.

**Cause.** The fence held writes for as long as the request lasted.

**Fix.** Once the migration's rows are made, and the wait is for other nodes, a write waits 2 s and then gets `no_majority`, which may be retried. It cannot be
let through, since [that loses an update](known_migration_lost_update.md). A statement that only reads those tables no longer waits at all.

**Cost.** A vote that takes longer than 2 s now refuses writes that would have passed after it.

**Test.** `an_offered_migration_fences_its_tables_across_restarts_until_it_is_settled` in the disk's suite.
