# A few spoilt gaps take the WAL far past its share

**Found by** CI, where `other_programs_reads_that_always_overlap_keep_the_wal_near_its_share` once saw 231 MiB, and allows 200. 0.6.0 has the same code.

**Cause.** At the log's limit the writer waits up to 4 s for other programs' reads. In four more runs with a debug log, most such waits that we looked at took under 2 s, but one ran out, though no read took over 1.2 s. The log then grew by a third before the next attempt. Three in a row would give 231 MiB. We did not reproduce that, or find why a wait runs out. SQLite has few slots for readers, and we suspect that new ones keep joining an old slot.

**Fix.** Past the limit, the next attempt comes after a sixteenth more, and not a quarter. A read that stays open still gets no further attempt.

**Cost.** Beside overlapping reads that are too long for any gap, the writer waits four times as often once the log is past its limit.

**Test.** `four_spoilt_gaps_take_the_log_little_past_its_limit`. The test that failed is unchanged.
