# Long commits kept the WAL from starting over

**Found by** restoring a test that had been eased.

**How it showed.** Twenty commits of 4 MB beside a peer's large writes grew the WAL to 94 MiB, and the peer's next write waited for all of them. Only a quick machine runs such writes on the writer. We imitated one by giving each turn 2 s.

**Cause.** When large work waits, or a read has held the WAL, the writer should finish a checkpoint that lacks only the last commit. But each pass is preceded by an empty commit, so it always lacked two. And between two large writes the WAL was left to grow, to spare the writer a sync, so the second came on top of up to 64 MiB.

**Fix.** The writer also takes the few frames before the last commit. For 10 s after a large commit, the WAL starts over as soon as it can.

**Failed attempt.** With the first part alone, 9 of 18 runs still passed 64 MiB.

**Cost.** In those 10 s, heavy writes pay for a sync and the copy of one commit after about every 12 MiB of WAL. We have not timed that.

**Tests.** `a_wal_that_a_read_has_held_starts_over_between_long_commits`. The limit of `the_wal_starts_over_between_long_commits_that_always_overlap` is 64 MiB again.
