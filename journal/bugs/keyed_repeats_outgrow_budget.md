# Repeats of a keyed write took a node past its budget

**Found by** an independent test of the clients, run by a model.

**How it showed.** 60 unread repeats of one write, whose `RETURNING` had 6 MB, took a node with a budget of 256 MiB to 450 MiB. All small reads got 429.

**Cause.** The saved reply was loaded, parsed and printed with no look at the budget, and stayed on the heap until it was read.

**Fix.** The writer looks at the saved reply's length first. Without room the repeat gets `overloaded`, which says that the write has run. It never gets `too_large`, which would be final. A long reply of any write is printed into a [spool](stalled_readers_stop_small_reads.md). The same run peaks at 101 MiB, and with prompt readers at 113, where it took 141. No read is refused.

**Cost.** One more lookup for a key that may have been used.

**Test.** `unread_repeats_of_a_keyed_write_stay_within_the_budget` in `crates/meshrow/tests/node/unread.rs`. It fails without the fix.
