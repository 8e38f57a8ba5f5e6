# Force gave up a confirmed schema change that a running voter had accepted

**Found by** an independent test of [the change to force's survey](force_skips_running_voter_that_waits.md), run by a model. The bug is older than that change.

**How it showed.** A schema change was confirmed, and three of five voters were destroyed. One survivor had accepted the change, but had not learnt the outcome. Its machine rebooted,
and it waited at its start. The operator used force on the other survivor. That passed, and the confirmed table was gone on both.

**Cause.** A node that waits at its start answers no survey, and force takes a voter that does not answer for gone. Its summary showed no later decree, but a summary says nothing of votes.

**Fix.** Force is refused while a voter shows by its summary that it runs and is at the same decree, yet gives no answer. The error gives the way out. A voter that is named as gone refuses nothing.

**What was set aside.** Letting such a voter answer. Its disk could be a copy, and other voters recover their votes from those answers.

**Cost.** Before force, the operator must start each voter that waits at its start once with `--trust-disk`, even if it turns out to have accepted nothing.

**Test.** `forks::force_keeps_a_decree_that_only_a_voter_that_waits_at_its_start_has_accepted` in the simulator.
