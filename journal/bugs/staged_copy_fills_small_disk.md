# A large transaction's staged copy filled a small disk

**Found by** reading, and then staged on ten nodes with links of 40 Mbit/s.

**How it showed.** After a write of 36 MB, storage failed on every node with a disk of 145 to 168 MiB. Each recovered with all rows.

**Cause.** The writer counts on getting the staged copy's room back at the commit. But the node kept that copy while [partners](../swarm.md) still asked for fragments.

**Fix.** From the commit on, it cuts those fragments from the log's record.

**Cost.** The writer reads and checks the record of each peer's transaction of over 16 MiB once more.

**What remains.** In two runs, disks of 145 and 152 MiB each failed once, where four copies take 137 MiB. Without partners they did not fail. We did not trace that. With other disks, the test below failed in both of two runs at 140 MiB, and passed in both at 146 MiB. At 130 MiB the node lacked the write after 30 s. So the fault needs a narrow range of sizes, and we could not show that it comes every time. It has no `known_issue` test. The test below has since failed once at its own 160 MiB, on a machine with three times as much work as cores, and then passed eight runs. The engine keeps the staged copy until it has handled the commit, so a starved engine is the suspect. It failed once more after commits got a thread of their own, which read the log's record only after the batch showed, beside the checkpoint. That thread now reads it first. The race with the engine remains.

**Test.** `a_large_transaction_that_partners_still_ask_for_does_not_fill_the_disk`.
