# A node took its own writes for a flood from its peers

**Found by** `two_halves_that_both_wrote_merge_under_readers_and_writers`, which failed in about one run of three.

**How it showed.** After a heal, the node that had written much replayed the other side's log, while the rest of its side merged a snapshot. The rows were right, but the side was out of step.

**Cause.** A node takes no snapshot while pushed writes keep its writer busy. The meter counted every fragment that the overlay handed over, and the node's own are among those. A node that has only written has never timed its writer on peers' rows, so it assumed 8 MB a second. Three seconds of its own writes then made it count as strained for 30 s, and a snapshot as endless. We saw that by printing the planner's figures in failing runs.

**Fix.** The meter leaves out the node's own fragments. It still counts spare copies of a peer's.

**Wrong guesses.** We had thought that a quick machine simply replays sooner, and had tried to ease the test.

**Test.** The one above, unchanged. It failed 2 of 6 runs before the fix, with its files in memory. No test fails every time without the fix.
