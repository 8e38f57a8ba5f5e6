# Force went past a silent voter that was not named

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** Two of five voters were destroyed, and a third was rebooting. `member retire a b --force` went ahead with no word of the third. When that returned the fleet was forked,
and the forced side lacked a confirmed schema change and a strict write.

**Cause.** Force waits for each silent member that is not named, but takes every silent voter for gone.

**Not fixed.** No fix was tried. Waiting for unnamed voters too would refuse the command that the second release's manual and the node's own warnings give, which names one lost voter.
Start every member that still exists before you use force.

**Test.** `known_issue_that_force_takes_every_silent_voter_for_gone` is expected to fail.
