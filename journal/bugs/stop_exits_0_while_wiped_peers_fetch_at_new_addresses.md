# The last copy stopped with 0 while emptied peers fetched it at new addresses

**Found by** an independent test of the operator's tools, run by a model.

Each peer had been wiped, and had come back under its name at another address. [The account](idle_node_stops_with_0_though_peers_are_emptied.md) has the cause, the fix and the test.
