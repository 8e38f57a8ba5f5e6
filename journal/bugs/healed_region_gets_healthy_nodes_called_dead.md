# Healthy members showed as dead when a region returned

**Found by** two independent tests, of live queries and of membership, each run by a model.

**How it showed.** For a few seconds after a cut-off region came back, nodes that had never been cut off showed `alive = 0` for other such nodes.
The manual's routing query deleted their services: over 3,000 deletes in a fleet of 120. A live member was also once seen dead at 10% packet loss.

**Cause.** The table repeated the overlay's word, which is one failed probe by any node. The nodes of the cut-off region had accused one outside member
after another, and at the heal every node believed those rumours until each had been denied. The table's only guard asked whether the reading node was fresh.

**Fix.** The overlay's word now only makes a member a suspect (`engine/reach/liveness.rs`). The node pings it, which ends most false rumours. It then asks
for the member through the voters and two peers of its region, and calls it dead on the evidence that a retirement needs: 2.5 s in which a majority of the voters answers and the member does not.
That also proves that the node is not cut off, so the table's own timers are gone. No message is new.

At first the node asked the voters only directly. One that had lost its far links, and was kept fresh by its region, then never called anybody dead.
Now it also asks for the voters through those that it reaches, and through the head of its group.

Checking a rumour makes nodes dial the accused, and one that cannot reach it would accuse it again, without end. So for 30 s after a member's
rumour has changed, only a node that chose it for a probe accuses it.

We considered waiting out the time for a denial instead. That time grows with the fleet and with load, and the wait proves nothing. Silencing the accusers
that are cut off would have left the cut between two regions.

**Cost.** A real death shows about 2 s later. Each node asks each voter about six times for one death, or for 16 at once. An idle fleet sends nothing more.
A member that this node cannot reach, but others can, is now alive in its table. A fleet of up to 13 used to call it dead.

One run of each, with 120 nodes in 20 regions on a busy machine. A wrong removal is one node dropping one live member's service.

| | Before | After |
|---|---|---|
| Wrong removals in 30 s of a cut between two other regions | 717 | 0 |
| Wrong removals when a region returns | 1,938 | 0 |
| Wrong removals in 70 s at 10% loss, with 40 nodes | 3 | 0 |
| Until a killed member shows as dead: median and slowest node | 2.3 s, 3.8 s | 3.9 s, 5.8 s |
| The same for a member that is cut off | 6.4 s, 7.8 s | 8.5 s, 9.5 s |

**Tests.** `liveness::*` in the simulator's suite. They fail when the table is given the overlay's word.
