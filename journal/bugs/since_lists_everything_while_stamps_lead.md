# `history --since` lists older writes while stamps lead

**Found by** an independent test of [the fix that caused it](one_wrong_clock_wipes_all_history.md), run by a model.

**How it showed.** A wrong clock had moved stamps two hours ahead. `since=5s` then listed a write of 25 s ago.

**Cause.** The age is taken from the time of day, and compared with stamps. 0.4.0 took it from the stamps, and so left out recent writes from before the leap.

**Open.** We have tried no fix. The bound should be the stamp that the fleet would have given at that time of day.

**Test.** `known_issue_that_an_age_lists_older_writes_while_stamps_lead`.
