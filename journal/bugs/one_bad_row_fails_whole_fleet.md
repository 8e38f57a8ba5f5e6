# One lost row failed the health of a whole fleet

**Found by** an independent test, run by a model. [An earlier fix](lost_rows_go_unnoticed.md) brought it in, and no release has it.

**How it showed.** Four nodes joined by a snapshot, and their donor then lost a row. All five gave 503. So did a damaged fleet of 0.4.0, 20 s after its upgrade.

**Cause.** A node failed health unless it could prove itself right, and an unchecked copy counted for nothing. So any tie failed both sides, and one damaged joiner could fail all the others.

**First fix.** A node fails only on proof against it:

- More nodes have some other row than can have its own. Peers that cannot be compared count for it. A copy beside a checked node breaks no tie, since it may have that node's fault.
- Or it lacks a row whose insert is still remembered, with no later delete. Nodes that lack such a row also overrule nobody.

Each node might be wrong in a row of its own. So an answer now says whether its node has doubts, and a node keeps its own only while some peer has none.

In both of the finder's cases, the donor alone now gives 503.

**Considered.** Letting the copies mend their donor. They might all be copies of one damaged joiner, and 0.4.0 does not record donors.

**Ties.** That left both sides of a tie healthy, each with its own row. We had said that either could be the damaged one with the very same files. That overlooked the log, which has the latest
64 MiB of writes or more under checksums of their own. In a tie, a node now merges the row's logged changes again. If the result is a peer's row, it takes that, and keeps its own in `mended.sql`.
A change counts only if the log lacks no later one from any origin. An insert counts only if the log also has every delete that it could have lost to, or [the row's versions say that it won](tie_unbroken_while_pruning_waits.md).

If only the sound node's log has the write, [its answer now says so](snapshot_copy_overrules_right_row.md), and the other node fails health. That one does not take the row, since a write that bad memory changed on its arrival
is wrong in a log too. For the same reason, a peer's log never fails the larger side.

**Cost.** While a tie lasts, the node reads its whole log every 10 s or more, for at most a twentieth of the time. It [does not rest](ties_are_mended_one_range_in_ten_seconds.md) after a reading that mended rows.

**Replaced.** If the row's last write had left every log, both sides of a tie stayed healthy and served their own row. [The audit now only detects](../audit.md): the smaller side refuses the table, and both do in a tie. A donor that has lost a row still fails alone.

**Tests.** `one_damaged_node_refuses_the_table_and_the_others_serve_it` and `both_halves_refuse_the_table`.
