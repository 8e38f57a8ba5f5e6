# A new member renews a lease of the one that it was

**Found by** CI, where `a_replay_brings_back_no_lease_of_a_retired_member` failed once on a busy machine.

**How it showed.** A node was retired, and joined again as a new member. It then confirmed the renewal of a lease whose rows had gone with the old one.

**Cause,** by reading. The timers of the last run were dropped only at the next round of the node's lease jobs, which do not run while it refuses writes. A renewal could come between the opening of the gate and that round.

**Fix.** They are dropped as a run begins, before it answers anyone.

**Test.** The one that failed, which is unchanged. It meets that moment only by chance.
