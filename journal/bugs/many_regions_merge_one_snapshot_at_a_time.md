# Many regions merged one snapshot at a time, for 40 s

**Found by** an independent test of large fleets, run by a model.

**How it showed.** After 36 regions were cut from each other and each wrote 20 MB, copies took 34 to 40 s to match. Each node installed 5 to
9 snapshots.

**Cause.** A snapshot brings only what one donor holds, so the writes spread by merging in pairs. That takes 7 to 10 rounds, and each round wasted time in three ways.

1. After an install the node waited a second before it would plan another snapshot. The next donor's log then lacked what that donor had merged, and
   other logs were given one more second to supply it.
2. It took the nearest donor that would do. Near peers had mostly merged with the same sides.
3. An image of changes reached back to the earliest point at which the asker lacked *any* transaction. A report counted, so nearly every image
   had the whole partition's changes again.

**Fix.** Only a failed snapshot is followed by a pause. For 5 s after an install, a running node turns at once to a snapshot for a long gap that a log lacks.
It asks six peers at random what they hold, and prefers those with the most to give. An image reaches back only for origins whose *writes* the asker lacks.

**Tried and dropped.** Letting any peer with half as much to give stand in for a busy donor cut failed searches from about 140 to 30 in the simulator.
But the nodes then needed more rounds, and took 26 s in place of 23.

**What remains.** The number of rounds still grows with the logarithm of the number of sides, and a round takes about 2 s on the default links.

**Cost.** Twelve more summaries after each install on a running node. A node may take a small image of changes where another peer's log would have served a second later.

**Tests.** In the simulator, `many_sides::sixty_regions_that_each_wrote_alone_match_within_30_seconds` took 39.5 s without the fix, and takes about 23.
`ledger::tests::bases` shows what an image leaves out.
