# A new node skipped a neighbour that had just joined

**Found by** the simulator, in seed 3008000361. We tried to stage it on real processes and failed: each time the newcomer had the write when it answered, or the neighbour never started.

**How it showed.** A new node answered without a write that a peer of its region had shown, though that peer was in reach. The peer had itself joined 1.1 s before.

**Cause.** A newcomer asked only those peers of its region whose start it held. But a node answers clients as soon as its start is on its own disk, and the voters may get that much later.

**Fix.** A newcomer asks every peer of its region that was admitted before it. One that has not started says so, and is not waited for.

**Cost.** A join waits up to 3 s for a neighbour that was admitted, never started and is silent, as it does for any other silent neighbour.

**Test.** `a_newcomer_catches_up_with_a_neighbour_whose_start_has_yet_to_reach_the_voters`, in `testing/sim/tests/sim/latecomers.rs`.
