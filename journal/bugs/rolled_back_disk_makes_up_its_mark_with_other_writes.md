# A rolled-back disk makes up its mark with other writes

**Open.** Found by an independent test of recorded histories, run by a model. No fix has been tried.

**How it shows.** A node shows a row as deleted, is killed, and has its disk rolled back with no boot. It reaches only peers that missed the delete and made ten other writes. It answers at once, with the row.

**Cause, by reading.** [The mark](known_rolled_back_disk.md) compares the sum of the versions of all origins, so any transactions make up for the lost ones. The node then skips its wait for a majority of the voters.

**Test.** `known-issues/rolled_back_disk_makes_up_its_mark_with_other_writes.py` is expected to fail.
