# A follower waits for a run that the fleet never knew

**Found by** the simulation of followers, on seed 8862. It was the only such history among about 2,000 new ones, and was not staged on real processes.

**How it showed.** A member restarted while it was cut off, and a follower showed one of its writes. The member was lost and retired, but the follower stayed stale.

**Cause.** A write counts as given up once its origin is closed, or the prune point has passed it. The fleet never saw that origin, so no seal closes it. An idle fleet then seals no further. The first seal that passes the write frees the follower, as does a rewind.

**Fix.** None yet. An outline names no member, so an upstream cannot tell whose run that was. Taking any unknown origin for lost would send followers back whenever their upstream lags behind a restart.

**Test.** `known_issue_a_retirement_does_not_free_a_follower_that_has_shown_a_run_unknown_to_the_fleet`.
