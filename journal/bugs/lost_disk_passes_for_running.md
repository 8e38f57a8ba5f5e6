# A wiped member passed for running

**Found by** an independent test, run by a model.

**How it showed.** `member retire --disk-lost` said that the member was running, for as long as its replacement fetched a snapshot.

**Cause.** Liveness goes by address, and an address counted as the old member's until another had started there.

**Fix.** For a replaced member, the node asks who runs at that address. The member counts as running until another one answers there.

**Cost.** None.

**Test.** `a_lost_disk_is_retired_while_its_replacement_still_fetches_a_snapshot` in `crates/meshrow/tests/node/retiring.rs`.
