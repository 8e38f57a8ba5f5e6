# A voter waited for a snapshot behind a joiner that needed its vote

**Found by** the simulator, in seed 2170000171. No release had it.

**How it showed.** A region with no donor had an empty node, and a voter that had missed the log. The voter did not catch up, and so no decree passed.

**Cause.** Neighbours that all need a snapshot wait up to two minutes for the one that asked first. But a joiner gets its snapshot only once a decree has admitted it.

**Fix.** A joiner that has yet to get an offer keeps only other joiners waiting.

**Test.** `admission::a_voter_that_needs_a_snapshot_does_not_wait_behind_a_joiner_that_needs_its_vote`, in the simulator.
