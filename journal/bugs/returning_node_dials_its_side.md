# A node that returned from a cut dialled most of its side

**Found by** the simulator's guard at two sizes, when other changes moved its seed.

**How it showed.** 36 of 120 nodes are cut off for 15 s. The voters' lists of the dead are empty 1.3 s after the heal. But 2.5 to 6 s after it, some of the nodes that returned each pinged most of the others. They answered, so the cost was only the dials.

**Cause.** Voters try absent members in turn as gatherers, and then leave them for a better one. One that was left passed the voters' old lists on for 2.5 s, and its group kept them for 2.5 s more. A tie between two lists went to the one that had changed last, and a gatherer's first list counted as a change.

**Options.** The last column has the most of its side that any node dialled, on 4 to 9 seeds.

| Option | Dials |
|---|---|
| As it was | 31 |
| Send each list's age with it, and ignore one that is 1.25 s older than the newest | 23 |
| Let a tie mean life | 23 |
| The same, and forget the lists of the first second after a return | 24, since a node that is left with none goes by its last |
| Count a list for only 1.25 s | 24 |
| **The same, and let a tie mean life** | 9 |

**Fix.** A list counts for 1.25 s, which is until a call is missed. A tie changes no verdict that the node has reached since its return, and otherwise means life. If it always meant life, a gatherer that resumed from a pause could revive the dead with an old list.

**Cost.** If the voters change a group's gatherer just as a member dies or returns, that group can learn it up to 2.5 s later.

**Tests.** In the simulator, `deaths::costs::a_node_that_returns_does_not_dial_most_of_its_side`, `a_thirds_return_costs_a_node_the_same_at_twice_the_size`, and `deaths::a_gatherer_that_resumes_revives_nobody_for_its_group`.
