# A follower kept a closed run open

**Found by** the simulation of followers, on seed 7735 of 1,000 new ones.

**How it showed.** Making a token panicked, because the follower's outline had one origin as both open and closed.

**Cause.** A batch lists the origins that have gone since the batch before. But a follower may begin at a moment in the middle of a batch. If a run began and was closed within that batch, the follower had seen it open, and no list named it.

**Fix.** An origin that an advance closes is no longer open, whatever that list says.

**Test.** `an_advance_closes_a_run_that_only_an_outline_from_its_middle_has_seen_open`.
