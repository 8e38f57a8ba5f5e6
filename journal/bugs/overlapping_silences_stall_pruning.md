# Pruning stalls while the silences of members overlap

**Found by** [reading](../churn.md#silence).

**How it showed.** In the simulator, one member died every 45 s, with a limit of 60 s. Each was retired in turn, and nothing was pruned until the deaths ended.

**Cause.** A retirement voids all reports, and a seal needs new ones from every member. The next silent member gives none.

**Not fixed.** No data is lost meanwhile. The silent member's earlier reports cannot count, since it may have taken late writes from the retired member. It can pass those to the next member that falls silent, and so on. So a write of the first may still arrive with the last, however long the chain is, and must then meet its tombstone.

**Failed attempt.** The retirement of a suspended member voided no reports. Pruning then advanced. But when such a chain was staged, a seal cast out an intact member.

**Rejected on paper.** A suspension could freeze the member's origin until a decree thaws it. That breaks the chain. But a member that returns while most voters are down could then not converge with its peers, which is promised.

**Why no fix keeps every promise.** The voters cannot tell the history of the first test below from that of the second. In both, members fall silent one after another. In the second, the last of them returns unretired, with a late write of the first and writes of its own that depend on it. To prune past the late write's time, the fleet must do one of three things:

- Take that write without its tombstone, which revives a deleted row.
- Refuse it, which casts out an intact member and strands its writes.
- Have kept that member from taking it. It was cut off and knew of no retirement, so this is the freeze above.

So pruning can resume only when a moment comes with no silent member. An operator makes one by retiring the silent members.

**Tests,** in `testing/sim/tests/sim/churn.rs`. `known_issue_pruning_stalls_while_the_silences_of_members_overlap` is expected to fail. Any fix must also pass `a_late_write_that_passes_down_a_chain_of_silent_members_revives_no_row_and_casts_nobody_out`.
