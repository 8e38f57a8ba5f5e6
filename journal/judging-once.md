# Judging each death once

**In short.** From format 7 the voters find and judge the dead, and tell the others. In the simulator, a cut of 1 to 65 members then counts as dead everywhere after 7.0 to 7.8 s. [The manual](../docs/internals/broadcast.md#who-is-alive) has the steps.

## The problem

Every node found and judged each death for itself. [Among 900 nodes](where-the-time-goes.md#work-that-a-fault-brings), a cut [took 15 to 25 s to show](bugs/large_cut_shows_deaths_one_by_one.md), [the voters sent 50,000 frames a second](bugs/deaths_swamp_the_voters.md), and [two starved machines made all call all](bugs/ill_nodes_make_all_call_all.md).

## The options

Only the first and the last were built.

| Option | Result |
|---|---|
| Share a voter's calls among all askers, and hold back doubtful accusations | Kept, since it works at format 6. But a voter still answered each asker: four deaths cost it 537 frames among 24 members, and 774 among 48. A region's cut took 10 to 12 s among 50 |
| Every member reports to every voter | A voter's work in calm would follow the fleet |
| Heads add who has answered to their questions for positions | A head is replaced only by rumour, and asks less often over a thin link. A deaf member still asks, and so would seem present |
| The voters call a roll, through a member of their choice | Chosen. Four deaths cost a voter 231 and 183 frames of inquiry |

The voters hold the same inquiry as before, so the proof of a death has not changed. The roll only names suspects. A node that gets no word inquires for itself, which is also all that format 6 and small fleets need.

## Costs

These are counts from the simulator, with six nodes in a region, over 15 s. They were taken with the whole change in place.

| Event | Median node's frames, among 60; among 120 | Its dials |
|---|---|---|
| A member is killed | 132; 134 | 7; 8 |
| A region is cut off | 162; 161 | 13; 13 |
| It returns | 143; 142 | 7; 7 |
| A third is cut off | 228; 288 | 24; 42 |

In calm the roll costs a node a frame each way each second. It costs a voter one each way for each group, and 24 a second with the other voters. A killed process shows about a second later than the manual used to say, by our count of the steps.

## Wrong guesses

- A voter called directly each member that no gatherer had named for 2 s. So a voter that stalled for 1.7 s dialled all 119 others. Now a call is overdue only once most voters have answered a later one, and nothing else goes by the clock.
- A tie between two lists of the dead first meant death. A gatherer that the voters had just left then kept its old list in force, and after a heal one node dialled 41 peers. Then the newer list decided, which [was not enough](bugs/returning_node_dials_its_side.md).
- A region whose link had lately been full got 10 s more, as it does before a rumour. On a busy machine, most regions of a new fleet of 120 real nodes seem to have counted as such, and 50 of 85 members of a cut showed only after 14 to 17 s. The excuse now holds only while frames still come from the region's gatherer. The median node then showed all 85 after 8 s. In the simulator such a cut took 16.2 s to show, and now takes 6.8 s (`a_region_whose_link_was_full_counts_as_dead_in_time`).

## What stands in the way

**The last ping.** A member that this node can reach must be alive here, even if nobody else reaches it. Only trying shows that. So each node still [dials each of the dead once](bugs/every_node_dials_every_suspect.md), and that takes 2 s of the 7.5. Trying one member of each region would keep the dials level, but would weaken the promise.

The inquiry takes 3 s, of which 2.5 s is the silence that the proof needs. The rest is the roll's period and ticks of 500 ms.
