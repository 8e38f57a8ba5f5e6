# Deputies, shorter vectors and shorter lists

**In short.** Three changes would spare a large fleet work while it is in trouble. They were built and simulated, but **none is in the product**: five of the simulator's tests failed beside them, and that was not traced in time. They are kept as [patches](../experiments/README.md#patches).

## Stale nodes ask a deputy

One head in each group asks the voters for their positions each second. [Any node that is 2.5 s stale asks them too](bugs/every_stale_node_asks_the_voters.md). But most staleness is shared: after a boot, a heal or a burst, all are late at once, and the voters' answers help nobody. At 900 nodes each voter would then send 900 positions of 3 kB a second, where it sends 60 in calm.

With the patch, one more member of each group asks the voters, and the rest ask that one.

| Option | Outcome |
|---|---|
| A voter answers only so many | Not built. Different voters would answer different nodes, and none get a majority |
| Each stale node asks by chance, once in a group's size | Not built. A group with a slow head would be out of touch for many seconds |
| Two standing heads | Not built. It doubles the cost of calm, also over thin links |
| A deputy that goes on asking for as long as that keeps it fresh | Not built. In a fleet that is slightly late, all would end up asking |
| A deputy takes its turn only if no other keeps it fresh | Built first. On reading, members could then follow one that was fresh only at second hand |
| **Turns of 5 s, and a deputy goes on while somebody needs it** | The patch |

The head's successor has the first turn. Later turns follow the time of day, so members agree on them without a message. Whom a node asks has no bearing on safety.

A node still asks the voters itself in two cases. It does so once when it starts, since a neighbour's first answer says nothing about that neighbour's clock. And it does so between 2.5 and 5 s of staleness if its head is silent, since a deputy could come too late to keep it in touch.

These are the positions that the busiest voter gives in 10 s, among 96 simulated nodes in groups of 12. The product's figures for trouble follow from one question a second from each node.

| | The product | With the patch |
|---|---|---|
| Calm | 180 | 180 |
| All others are behind | About 950 | 275 |
| The voters lack a majority | About 950 | 251 |

It has a cost. When a head answers but falls behind, its group is up to 4.3 s stale before the deputy takes over. If the deputy cannot help either, the group is out of touch for 5 s more with each member that is tried.

We also meant to build one position for each tick, and not for each question. But an answer must cover all that its sender held when the question was sent, so a kept position is good only until the next commit. One for 900 origins [takes 16 µs](acknowledgements.md).

## Routine vectors leave out ended origins

[Vectors grow with each restart while a member is away](bugs/vectors_grow_while_a_member_is_away.md). With the patch, the abridged vector that neighbours swap leaves out the ended origins, from format 7. Its digest still covers them, so a node that differs in one falls back on a whole vector. After 108 restarts among 24 members it has under 200 bytes. A whole vector, as a starting node sends, still lists them all.

## Lists of troubles name 32

Status asks two voters which nodes are in trouble, and each answers with all of them: up to 200 bytes a node, for each asker. With the patch, a list names 32 and counts the rest. So an alert on more than 32 nodes would have to read a voter, or a new gauge.

## What failed

With all three patches, 537 of the simulator's 542 tests passed. These failed:

| Test | It showed |
|---|---|
| `a_boot_of_all_costs_a_node_the_same_at_twice_the_size` | The busiest node sent 232 frames, against 162 in the smaller fleet |
| `a_restart_of_all_costs_a_node_the_same_at_twice_the_size` | 195 against 141 |
| `a_restart_logs_as_many_dependencies_at_twice_the_size` | 31 dependencies against 19 |
| `peers_that_rebuild_a_transaction_fetch_it_no_more_and_the_others_soon_do` | 12.2 MB were sent, where 12 are allowed |
| `nodes_show_a_large_transaction_together_but_wait_little_for_one_that_dies` | A node had not shown the transaction after 3 s |

The start-up rules had changed just before, and any change in the order of messages moves every seed. So the patches may not be the cause. Before taking one up, run these on many seeds with and without it. None has had an independent test, or run in a large fleet of real nodes.
