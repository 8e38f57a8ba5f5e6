# A large write by one voter held up other nodes' small writes

**Found by** an independent test that checked recorded histories, run by a model.

**How it showed.** With no fault, the voter that proposes seals committed 24 MB over links of 20 Mbit/s. Its neighbour's one-row inserts
stopped reaching the far region for 28 s, and an `other_region` insert got 504. The same happened when any node restarted just after a large
write.

**Cause.** A write after pruning depends on the transaction that published the seal, and that lay behind its publisher's large
write. Reports depend on the end of each ended origin in the same way.

**Fix.** The dependencies stay, and the chores wait. While a neighbour's summary lacks 2 MiB of a voter's transactions of over 64 KiB, that
voter proposes no seal, and the turn passes to the next. While one lacks as much of an ended origin, a node puts off its report. Neither waits for over 30 s.
If the large write commits during the vote, the proposer does not publish the agreed seal. Another voter finishes it, as if the proposer had died. If none has after 6 s, the proposer does.

**Considered.** A write could depend on the pruned deletes in place of the seal, but that is a dependency on every origin that has deleted.

**Cost.** Pruning can come up to 30 s later. A seal that is left to another voter holds other decrees up for 2 to 4 s.

**It came back** when nodes began to show a large write together, which changed the timing: a small write took 13 s after a restart of the sealer. We think that the sealer had forgotten
its large write, but did not trace it. So there is a second guard, whatever put the decree there: a node does not prune while a neighbour lacks a long transaction that a decree lies behind.

**What is left,** by reading. Every write depends on a schema change at once. One that lies behind its publisher's large write holds up the nodes that get both first.

**Tests.** `a_large_write_holds_up_no_other_node_through_a_seal_or_a_restart` and `a_large_write_during_its_nodes_vote_on_a_seal_holds_up_no_other_node` in
`testing/sim/tests/sim/relays.rs`. Before the second fix, a small write took 26 s in the latter.

**Putting off pruning first had no end.** A node put it off while a neighbour's summary lacked the long write. A seal that closes a run takes that run out of every summary, so a node that had got both decrees late never pruned again until it restarted.
A sweep showed that in 13 of 4,000 seeds; the change had landed without one. A closed run now counts as spread. `a_node_that_gets_decrees_late_prunes_although_their_publishers_long_write_is_sealed` stages it.
