# The previous release opened a directory of format 3, and the node then honored no read's token

**Found by** an independent test of the upgrade, run by a model.

**How it showed.** A fleet switched to format 3 and changed its schema. A node was killed, started with the previous release, and upgraded again. It had every row, but its peers' read tokens timed out on it.

**Cause.** The identity file took the new format only at its next refresh, 2 s later. Until then the previous release opened the directory, and saved the ledger without [its landmarks](fork_unnoticed_far_ahead.md).
A token's checksum covers its schema's landmark.

**Fix.** The writer saves the identity file straight after a batch that changes the format, before it takes another. Only a kill between those two steps still lets the previous release in.

**Cost.** One more save of that file for each format, and as a node joins.

**Test.** `identity::a_directory_takes_its_fleets_new_format_before_the_next_write`, among the disk's. It fails without the fix.
