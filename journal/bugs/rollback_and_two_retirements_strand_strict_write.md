# A rollback and two retirements stranded a strict write

**Found by** an independent test that checked recorded histories, run by a model.

**How it showed.** A strict write was on three nodes, which all went down. Its author booted from an older image. The other two were retired
without force, and came back whole. The write was stranded on both. With the author's disk wiped instead, the second retirement was refused.

**Cause.** The guard took any later report of a member as proof that the fleet has what that member held. A run that began on an old image proves no such thing.

**Fix.** A member that has booted counts as one of the three holders, beside two that left together and are not known to have seen its latest start.

The first attempt counted every restart, since the ledger did not tell them apart. Two dead members would then have needed force after any rolling upgrade.
Now a start that its mark covers says so, by a dependency that earlier releases ignore.

**Cost.** If two members are silent together while a third boots, retiring the second needs `--force`. If both were replaced, the grace retires neither.
A start by an earlier release, or the first after it, counts as a boot.

**What is left.** Boots count as one holder at most. Otherwise one dead member would need force after any power cut. And a member that is still down
counts as keeping its copy. So two rollbacks and a retirement, or a rollback after both retirements, still strand the write. Both have been staged on real processes.
The write stays on the returning disk, where `meshrow stranded` lists and replays it.

Neither has a fix that we would ship. Nothing tells a boot from a rollback, so counting every boot would make a dead member need force once any two machines had rebooted, which in a large fleet is always.
Force would become routine, and it can fork the fleet. In the other order, the retirements are over before the rollback happens. Pruning would have to wait for retired members, which is what retiring them is meant to end.

**Tests.** `retiring::a_strict_write_whose_author_was_rolled_back_keeps_its_last_holder_from_retirement`, `retiring::two_dead_members_need_no_force_after_a_process_has_restarted`, and
`ledger::tests::members::two_members_that_were_silent_while_a_third_booted_are_not_both_spared`.
`known_issue_that_a_rollback_after_two_retirements_strands_a_strict_write` and `known_issue_that_a_retirement_after_two_rollbacks_strands_a_strict_write` are expected to fail.
