# A connected peer took a snapshot after a few large writes

**Found by** restoring a test that had been eased.

**How it showed.** One node made eleven writes of 9 MB. Its peer was never cut off, and took one or two snapshots.

**Cause.** A backlog of writes that are over 5 s old is applied at a fixed pace. Until it had pulled a whole transaction, a node assumed that pace for all that it lacked, however new. So it forecast 9 s for 19 MB, which its writer applied in 0.3 s. It also feared for any stretch of log beyond 16 MiB and a quarter of the file, though a log keeps 64 MiB.

**Fix.** A node expects the pace only for an origin of which it holds nothing from the last 5 s. If it lacks only newer writes, it counts on 64 MiB of log.

**Cost.** After a cut of under 5 s, a side now begins by pulling, where it took a snapshot at once. We have not timed that.

**What remains.** With all 99 MB in one burst, one run in five on two cores still took a snapshot. We did not trace it. By reading, a peer does so if it lacks over 80 MiB, which is more than a log keeps. It may also do so if the writer had been silent for 5 s, since that looks like a cut.

**Tests.** `a_connected_peer_takes_no_snapshot_for_large_writes_that_fit_into_a_log` and `a_few_large_writes_of_the_last_seconds_are_replayed_however_small_the_file_is`. `write_until_both_logs_are_cut` adds no writes any more, but waits for the peer after each.
