# Followers evicted each other's moments

**Found by** an independent test, run by a model.

**How it showed.** Four followers that started a second apart never got ready.

**Cause.** An upstream keeps three moments, and dropped one that was in use. Its follower then asked for a new one, which evicted the next.

**Fix.** A moment is in use from its offer until its follower asks for a stream, or is silent for 10 s. Newcomers wait for a place, and share it. Moments of one commit are one moment. The time of the last question alone would not do: a follower that has finished would then hold up the next schema change.

**Test.** `a_newcomer_takes_no_moment_that_is_in_use`.
