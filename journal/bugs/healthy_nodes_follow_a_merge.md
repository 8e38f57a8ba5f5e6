# Nodes that were never away merge a snapshot

**Found by** [a run on 900 nodes](../where-the-time-goes.md#work-that-a-fault-brings), and then staged on one machine by a model.

**How it shows.** A region returned and merged a snapshot. So did most of the 66 other nodes, which lacked only 0.5 MB.

**Cause.** `Meeting::on_merging` takes a merger for one of its own side once it holds that node's latest transaction. A node then follows that merge without weighing its size, and announces its own, which the others follow.

**This is open.** A node should pull first, and follow only if that pays. [One attempt](../short-cuts.md) did end these merges, on 900 nodes too. It is undone, since it came with a slower heal, and left starved nodes no way to catch up.

**Test.** `known_issue_nodes_that_were_never_away_merge_snapshots_when_a_region_returns`, in the simulator.
