# A stop exited with 0 while it held the last copy of another node's write

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** Two nodes were cut off. The first handed its write to the second and exited with 0. So did the second, and both were retired without force.

**Cause.** With no peer in reach, a node asked only whether some peer had ever had its *own* writes.

**Fix.** A stopping node owes its schema and the last write of every origin that is not sealed. It is spared if a running peer confirms all that, since that peer owes
the same when it stops. A peer that is stopping too answers with its summary instead, and such copies count only if two members have one, or all do. Three members
that leave together are retired only by force. The question is an ordinary `Hold` that names version zero, so no message is new.

That rule alone fails a fleet that is stopped at once under load, whose quickest node leaves before the others' last writes. We considered sparing a node once all
other members had said that they were stopping, but that also spares two nodes that write and stop after the rest. Instead a node stays for 250 ms, and for as long as
another stopping node keeps asking.

**Cost.** A stop takes at least 250 ms while peers are up, and 3 s when it finds none and lacks proof. If a fleet is stopped one node at a time while clients write,
the last node exits with 1 when only one other has its writes. A stopping peer of the release before still answers as if it were running.

**Tests.** `stopping::the_last_holder_of_another_nodes_write_says_so`, which fails on the release before, and `stops::` in the simulator's suite.
