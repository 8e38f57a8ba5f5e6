# Beside overlapping reads, `compact` waited and shrank nothing

**Found by** restoring a test that had been eased.

**How it showed.** While queries overlapped and small writes went on, `compact` took 10 s, and reported the same size before and after. The file shrank only at some later checkpoint.

**Cause.** Only a whole checkpoint cuts the file, and that needs a gap among the reads. The node made such a gap only for a WAL of 32 MiB.

**A failed attempt.** In 1e419f4f, a compaction held new reads back until it had a gap. An independent test, run by a model, showed point reads in transactions waiting 2.5 s at a time. That is worse than a file that shrinks late, so we undid it.

**Fix.** A checkpoint that reads keep from finishing now cuts the file itself, to the greatest length that any open read can see. So the file shrinks once the reads from before the compaction have ended, and no read waits. A snapshot that is being written past the database's end is spared.

**Cost.** One look at the file's length in each such checkpoint. `compact` still tries for 10 s to empty the WAL as well, which does need a gap.

**Tests.** `the_file_shrinks_beside_reads_that_always_overlap` and `a_file_shrinks_under_reads_as_soon_as_none_is_from_when_it_was_longer` fail without the fix. `overlapping_reads_and_power_cuts_lose_nothing_while_a_file_grows_and_shrinks` and `a_checkpoint_cuts_off_no_page_of_a_direct_install` guard it. The first of those passed 150 further seeds.
