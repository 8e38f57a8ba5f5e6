# A large transaction's staged copy filled a small disk

**Found by** reading, and then staged on ten nodes with links of 40 Mbit/s.

**How it showed.** After a write of 36 MB, storage failed on every node with a disk of 145 to 168 MiB. Each recovered with all rows.

**Cause.** The writer counts on getting the staged copy's room back at the commit. But the node kept that copy while [partners](../swarm.md) still asked for fragments.

**Fix.** From the commit on, it cuts those fragments from the log's record.

**Cost.** The writer reads and checks the record of each peer's transaction of over 16 MiB once more.

**The race that was left.** The test below still failed twice on busy machines, and disks of 145 and 152 MiB once each. The engine keeps the staged copy until it has handled the commit, and a checkpoint could journal before that. To read the log's record earlier only narrowed it. Now the staged file has a token, which goes once its last user has unmapped it. A batch that counts on its room hands that to the checkpoints, which journal nothing while it lasts, for a minute at most. The writer does not wait. We did not run the smaller disks again.

**Tests.** `a_large_transaction_that_partners_still_ask_for_does_not_fill_the_disk` and `a_commit_is_journalled_only_once_the_room_that_it_counted_on_is_back`.
