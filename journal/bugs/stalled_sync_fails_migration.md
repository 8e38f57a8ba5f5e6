# One stalled sync failed a migration, though every voter was running

**Found by** CI, where a migration of `a_schema_and_its_catalog_are_those_of_postgresql_or_are_refused` timed out once, on a very busy machine. Its log is gone, so this cause is only the one that we could reproduce.

**How it showed.** With one stall of the node's syncs for 12 s, that test failed in six runs of eight, with `overloaded` or `unknown_outcome`.

**Cause.** A migration had 10 s for the voters by default, whatever held it up. [An operator's requests](slow_disks_stop_decrees.md) already outwaited a voter that was saving its vote, but not the sync of the decree itself.

**Fix.** A migration whose client sets no timeout outwaits both, for up to a minute in each step. So does its wait to learn the latest decrees. The time for saving its fence no longer counts. A timeout that the client sets is kept as before.

**Cost.** On a disk that hangs, such a migration fails after a minute or more, and not after 10 s.

**Test.** `a_migration_with_no_timeout_outwaits_a_stall_of_its_fence_its_vote_or_its_decree`. Each of its three cases fails without the fix. The first test is unchanged, and a shorter run of it passed 16 times of 16 with the stall.
