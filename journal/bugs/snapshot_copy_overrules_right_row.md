# A wrong row and its copy overruled the right one

Found by a model's reading of the code, and then staged on three nodes. That took a change to a stopped node's file with its checksums switched off, which stands for bad memory or a bug.

**How it showed.** A new node took its snapshot from the node with the wrong row. The audit on the third node then found two peers against it, and replaced the right row.

**Cause.** A snapshot has its donor's faults, and the audit counted it as a second witness.

**First fix.** A file that came in a snapshot is marked as unchecked. Its node then shows only the hashes of disputed rows, and those overrule nobody. The mark goes once a whole pass has agreed with each
other member, or with seven in a larger fleet. In the case above the row now stays, and the nodes warn that they differ.

In a fleet of over eight, all seven could be copies of one donor. That was staged with seven nodes that joined while the right one was down. So the two oldest members must now be among those that agree:
whoever has the right row joined before the copies did.

**Nodes that made the same mistake on their own** still outvoted the right one, though every log showed the right row. Logs now come before the count. A node that is outvoted reads its log, and asks its peers to read theirs.
Each then says which of its values its log bears out, or that its log refutes its row. A row counts for nothing if the logs speak against it and none for it. Those who have it mend it from their own logs.

We rejected letting a node's own log simply veto the others. A write that bad memory changed on arrival is wrong in that log too, and would never be mended. So where both sides have a log for them, the count decides.

**Replaced.** If no log had the row's last write, the count still decided. And a new node helped others only after up to seven passes, which took about four hours at 4M rows. [The audit now only detects](../audit.md), and all of the above is gone.

**Test.** `most_nodes_with_one_wrong_row_overwrite_nothing_and_the_right_node_can_be_chosen`.
