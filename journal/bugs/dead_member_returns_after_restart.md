# A dead member's routes came back after a restart or a cut

**Found by** an independent test of the manual's recipes, run by a model.

**How it showed.** For some seconds after a node restarted, the manual's routing query gave the routes of a machine that had long been dead. The node passed `max_stale=5` meanwhile. A region that was cut off did the same for its own dead neighbour, for as long as the cut lasted.

**Cause.** A start, or 5 s of staleness, dropped every verdict. `alive` was then NULL, which that query takes for "not dead".

**Options.**

| Option | Why not |
|---|---|
| Show the unknown as dead | Every restart or cut would drop the routes of living members, and a program that deletes the dead's rows would delete all |
| Change the manual's query to `WHERE alive` | The same for routes, and programs that follow the released manual stay wrong |
| Refuse queries of the table, or keep the gate shut, until there is a verdict | Among 900 members one is always away, so each restart would take 3 s more. A restart in a cut-off region must serve at once |
| Take the fleet's rumours for verdicts | [That called living members dead](healed_region_gets_healthy_nodes_called_dead.md) |

**Fix.** The table is now as old as the node's rows, and no less informed.

- A death is kept through a cut and a restart (the file `dead-members`), until that member is heard from. After a restart only its own answer counts, since the rumours about it are gone.
- A node that is cut off judges its own region, with up to 63 of that region's members as witnesses. Without a majority of those it judges nobody, so a node that is alone still calls no peer dead.
- `max_stale` fails until every member has a verdict, after a start or a cut. A newcomer has no file, so its plain health waits too, within the 5 s that it waits for its seat.
- In a large fleet, a member counts as running if no rumour says otherwise. For 2 s after a start or a heal the node may lack the rumours, so such a member is NULL and not 1.
- Status and `member list` no longer show a member as up that the table has as dead.

**Cost.** After a restart, `max_stale` passes about 3 s later if a member is dead, and 2 s later in a fleet of over 13. A member that returns while this node is cut off from it stays dead here. The 2 s are a guess at how fast rumours spread, and no proof.

**Bugs in the fix.** A second test, run by a model in the simulator, found three.

- With seven witnesses, four nodes that were cut off from a region of 30 called the other 26 dead.
- A node had judged the members only at a moment with no open doubt. With a death each second, a restarted node never passed `max_stale`. A member that it has called alive now keeps that verdict while it is in doubt.
- After a heal, deaths from the cut counted as verdicts, so a node could pass `max_stale` with a living member dead. That showed once, for 100 ms, and no test stages it.

**What remains.** Most of a region, if cut off from the voters and from the rest of that region, calls that rest dead until the heal. [It cannot tell a cut from a death](../limits-of-the-design.md#a-region-that-is-split). A member that died while this node was away is NULL for about 4 s, during which plain health passes. A region of two cannot tell its neighbour's death from its own isolation.

**Tests.** `liveness::*`, in the simulator's suite and on real processes. `known_issue_most_of_a_region_that_is_cut_off_calls_the_rest_dead_whether_it_is_or_not` shows the first limit.

**The manual also advised** deleting rows whose heartbeats had expired, after a check of staleness. Sweepers that obeyed deleted 6 of 12 living agents at a heal: staleness speaks of the voters, and not of the row's owner. That advice is gone. So is the advice to send all claims for a value to one node, which holds only until that node is replaced or clients fail over.
