# A withheld table stayed in a follower's page journal

**Found by** an independent test, run by a model.

**How it showed.** A minute after a grant was narrowed, `data.db-patches/` still had all 2,000 private keys.

**Cause.** The follower trimmed its log and cut its WAL, but the journal has the bytes in which old and new pages differ. The test searched it only after a clean stop.

**Fix.** Once no read holds the WAL, the follower closes its file and opens it again, which removes the journal. The file `narrowed` makes it finish that after a crash. Hurrying the journal, as a compaction does, would leave a short one in place.

**Test.** `no_byte_of_another_table_reaches_it_or_stays_once_its_grant_is_narrowed`.
