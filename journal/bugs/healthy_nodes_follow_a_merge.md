# Nodes that were never away merged a snapshot

**Found by** [a run on 900 nodes](../where-the-time-goes.md#work-that-a-fault-brings), and then staged on one machine by a model.

**How it showed.** A region returned and merged a snapshot. So did most of the 66 other nodes, which lacked only 0.5 MB.

**Cause.** `Meeting::on_merging` took a merger for one of its own side once it held that node's latest transaction. A node then followed that merge without weighing its size, and announced its own, which the others followed. Each node that heard the news also asked the donor for its summary, once a second.

**Fix.** The news now only shortens the patience of the forecast, so a node pulls first, and does not merge for under 4 MiB. A node that holds a recent write of the donor's lacks little of that side, so it neither passes the news on nor asks. It asks any other donor once in 8 s.

Pulling first in every case was wrong. After hours apart, some nodes began their merges too late, and writes within a side waited 1 to 2 s in two simulated reunions. So a node still follows at once if it lacks 5,000 transactions of origins that have been silent for two minutes.

**What is left.** Those 5,000 may be under 4 MiB. And a donor is still asked once by each node that has no recent write of it. In one simulated heal, the busiest node sent 50 summaries among 36 nodes and 93 among 72. We did not trace whether those were such answers.

**Test.** `nodes_that_were_never_away_merge_no_snapshot_when_a_region_returns`, in the simulator.
