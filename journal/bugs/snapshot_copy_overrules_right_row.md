# A wrong row and its copy overruled the right one

Found by a model's reading of the code, and then staged on three nodes. That took a change to a stopped node's file with its checksums switched off, which stands for bad memory or a bug.

**How it showed.** A new node took its snapshot from the node with the wrong row. The audit on the third node then found two peers against it, and replaced the right row.

**Cause.** A snapshot has its donor's faults, and the audit counted it as a second witness.

**Fix.** A file that came in a snapshot is marked as unchecked. Its node then shows only the hashes of disputed rows, and those overrule nobody. The mark goes once a whole pass has agreed with each
other member, or with seven in a larger fleet. In the case above the row now stays, and the nodes warn that they differ.

In a fleet of over eight, all seven could be copies of one donor. That was staged with seven nodes that joined while the right one was down. So the two oldest members must now be among those that agree:
whoever has the right row joined before the copies did.

**Nodes that made the same mistake on their own** still outvoted the right one, though every log showed the right row. Logs now come before the count. A node that is outvoted reads its log, and asks its peers to read theirs.
Each then says which of its values its log bears out, or that its log refutes its row. A row counts for nothing if the logs speak against it and none for it. Those who have it mend it from their own logs.

We rejected letting a node's own log simply veto the others. A write that bad memory changed on arrival is wrong in that log too, and would never be mended. So where both sides have a log for them, the count decides.

**What remains.** If no log has the row's last write, [nothing says which is right](../limits-of-the-design.md#a-tie-in-the-audit), and the count decides. So `mended.sql` and its warning stay. A node of 0.4.0 neither reads its log nor heeds another's.

**Cost.** After a snapshot, a node helps to mend others' rows only after up to seven passes, which take about four hours at 4M rows. Two of those are with the oldest members, and wait while one of them is down.
Each range with wrong rows takes one reading of the log before it is mended, on that node and on up to seven peers.

**Tests.** `a_wrong_row_and_its_copy_by_snapshot_do_not_overrule_the_right_one` and `a_copy_by_snapshot_helps_to_mend_rows_once_its_peers_have_agreed_with_it` in the node's suite, and
`seven_peers_that_may_all_be_copies_of_one_donor_check_nothing`. For the logs: `two_nodes_with_the_same_wrong_row_do_not_overrule_the_right_one`, the one after it, and the unit tests of `audit/testimony.rs`.
