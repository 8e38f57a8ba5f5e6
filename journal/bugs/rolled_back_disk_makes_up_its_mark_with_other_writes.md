# A rolled-back disk made up its mark with other writes

**Found by** an independent test of recorded histories, run by a model.

**How it showed.** A node showed a row as deleted, was killed, and had its disk rolled back with no boot. It reached only peers that had missed the delete and made ten other writes. It answered at once, with the row.

**Cause.** [The mark](known_rolled_back_disk.md) compared the sum of the versions of all origins, so any transactions made up for the lost ones. The node then skipped its wait for a majority of the voters.

**Fix.** The mark also lists each origin's last write that is not sealed, and the disk must hold each. Remembering that the disk was behind at its start would not do, since the next start would find the sum made up.

**Cost.** Each batch writes 16 more bytes to memory for each origin that has written since the last seal. Over about 250 of those the mark has several pages, so a kill can tear it. The next start may then wait for peers.

**Test.** `doubles::marks::a_rolled_back_disk_cannot_make_up_for_a_lost_delete_with_other_writes`, in the simulator.
