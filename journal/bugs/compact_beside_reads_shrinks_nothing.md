# Beside overlapping reads, `compact` waited and shrank nothing

**Found by** restoring a test that had been eased.

**How it showed.** While queries overlapped and small writes went on, `compact` took 10 s, and reported the same size before and after. The file shrank only at some later checkpoint.

**Cause.** Only a whole checkpoint cuts the file, and that needs a gap among the reads. The node made such a gap only for a WAL of 32 MiB.

**A failed attempt.** In 1e419f4f, a compaction held new reads back until it had a gap. An independent test, run by a model, showed point reads in transactions waiting 2.5 s at a time. That is worse than a file that shrinks late, so we undid it.

**Open.** `compact` gives up after 10 s, and the file shrinks at a later checkpoint.

**Tests.** `known_issue_that_the_file_stays_large_beside_reads_that_always_overlap`. The reads of `a_file_that_shrinks_and_grows_again_under_reads_is_not_called_damaged` no longer pause.
