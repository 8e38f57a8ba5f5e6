# Force passes against voters that are heard from

**Found by** an independent test, run by a model.

**How it shows.** Three of five voters lay behind a link of 2 s each way, and their writes kept arriving. `member retire --force` passed in 3 s, while they decided something else. The fleet forked in three runs of five, once with two winners of one claim.

**Cause.** The survey lasted a fixed 3 s, and ignored every sign of life from a member that the operator had named as gone.

**Fix.** The survey goes on while a silent voter, or a named member, seems alive: the overlay counts it as up, or a frame or a write of its own has come in the last 3 s. If it answers, it takes part. If it falls silent, force passes. After 12 s, force is refused. A member that is starting, or on a fork's other side, decides nothing here and is left out. A survey also begins again if its own node was paused.

The advice to a node that waits for its first snapshot now says to check the network first, and what force can cost.

**A wrong first version.** The overlay counts a node's own address as up. So an old disk that had come back could never force out the voter that had replaced it. Two new seeds of the simulator showed that.

**Cost.** Force takes a few seconds longer just after members have stopped. Voters that give no sign at all still look like lost ones.

**Tests.** In the simulator: `force_is_refused_against_voters_that_are_heard_from`, `a_survey_waits_for_voters_that_seem_alive_until_they_answer_or_fall_silent` and `a_voter_does_not_seem_alive_because_another_disk_runs_at_its_address`.
