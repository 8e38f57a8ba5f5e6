# Force went past a silent voter that was not named

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** Two of five voters were destroyed, and a third was rebooting. `member retire a b --force` went ahead with no word of the third. When that returned the fleet was forked,
and the forced side lacked a confirmed schema change and a strict write.

**Cause.** Force waited for each silent member that was not named, but took every silent voter for gone.

**Fix.** It waits for voters too. Status now gives a command that names all the missing voters.

**Cost.** The second release's command, which names one lost voter, is refused if others are silent. The error gives the command that names them all. We first left the bug open for that reason.

**Tests.** `force_is_refused_for_a_silent_voter_that_was_not_named` fails without the fix. The tests that use force without a majority now name every silent voter. Their assertions stand, except that one expects more members to be retired.
