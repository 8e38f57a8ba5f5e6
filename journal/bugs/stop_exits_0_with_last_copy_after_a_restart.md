# The last copy stopped with 0 after a restart

**Found by** an independent test of the operator's tools, run by a model.

It had seen both its peers run on empty directories, and forgot that when it started again. [The account](idle_node_stops_with_0_though_peers_are_emptied.md) has the cause, the fix and the test.
