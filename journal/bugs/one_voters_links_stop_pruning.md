# One voter's bad links stopped pruning

**Found by** an independent test of membership and voting, run by a model.

**How it showed.** The first voter reached only the second. Schema changes passed, but markers stayed for as long as the links were down.

**Cause.** Only the first voter that seemed up proposed seals, changes of voters and overdue retirements. The others deferred to it, and it had no majority.

**Fix.** The turn passes on. Each voter proposes a chore that has stayed undone for a report period and 3 s for each voter that is up and ahead of it.
"Undone" goes by what chores change, and not by the decree number, or a stream of schema changes would keep the turn from ever passing.

**Cost.** Every voter now works out whether a chore is due, where only the first did.

**Test.** `silence::pruning_goes_on_while_the_first_voter_reaches_only_the_second`, in the simulator's suite. It fails without the fix.
