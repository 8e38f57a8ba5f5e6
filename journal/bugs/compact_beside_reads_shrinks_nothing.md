# Beside overlapping reads, `compact` waited and shrank nothing

**Found by** restoring a test that had been eased.

**How it showed.** While queries overlapped and small writes went on, `compact` took 10 s, and reported the same size before and after. The file shrank only at some later checkpoint.

**Cause.** Only a whole checkpoint cuts the file, and that needs a gap among the reads. The node made such a gap only for a WAL of 32 MiB.

**Fix.** A compaction asks for a gap, whatever the WAL's length.

**Cost.** At the end of a compaction, a new long read waits for the open ones, up to 2.5 s at a time.

**What remains.** No read is stopped for it. Beside a read of over 2 s, or one that another program holds open, `compact` still gives up after 10 s, and the file shrinks later.

**Tests.** `the_file_shrinks_beside_reads_that_always_overlap`. The reads of `a_file_that_shrinks_and_grows_again_under_reads_is_not_called_damaged` no longer pause.
