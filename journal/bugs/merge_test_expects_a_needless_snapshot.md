# A test of a merge expected a snapshot that the node did not need

**Found by** CI, in `two_halves_that_both_wrote_merge_under_readers_and_writers`.

**How it showed.** In two runs of eight, the lone node got the right rows in under 7 s, but by replaying them.

**Cause.** The test was wrong. In both runs, 16 MiB of pushes were still queued at the heal. By our reading of the forecast, a node takes no snapshot during such a flood. Afterwards it lacked under 80 MiB of writes from the last 5 s, which [it is meant to replay](connected_peer_takes_needless_snapshot.md).

**Fix.** The test heals once the cut links have dropped their queues, so that each half lacks 110 MB. Its checks are the same. `they_do_so_when_snapshots_carry_them` had the same staging, and waits too.

**Test.** `two_halves_that_both_wrote_match_under_readers_and_writers_and_a_flood_of_queued_pushes` keeps the old timing, and every check but the count of snapshots.
