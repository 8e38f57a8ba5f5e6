# Stalled consumers of the feed starved a prompt one

**Found by** an independent test of the clients, run by a model.

**How it showed.** With a budget of 256 MiB, 127 stalled consumers and one write of 1 MB left a prompt consumer with only `resume` lines.

**Cause.** Each consumer kept its own copy of the log's record. Together they held half of the budget, at which every feed waits.

**Fix.** A record of 32 KiB or more counts in the [share for unread replies](stalled_readers_stop_small_reads.md), and past that waits in a file. Only eight consumers read the log at once, since the reservations of 128 would take 256 MiB by themselves. In the same run the prompt consumer gets its write.

**Cost.** Past the share, each consumer writes such a record to a temporary file.

**Test.** `stalled_consumers_of_the_feed_keep_no_copies_of_a_transaction_in_memory` in `crates/meshrow/tests/node/unread.rs`. It fails without the fix.
