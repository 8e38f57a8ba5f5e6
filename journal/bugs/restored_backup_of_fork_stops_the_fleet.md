# A restored backup of a fork stopped the fleet

**Found by** an independent test, run by a model.

**How it showed.** A node was restored from the backup of a side that had used force and was gone. The running members took its tables, and then waited for ever for its only voter.

**Cause.** The backup had more decrees than the members, so they asked it for a snapshot. That said that they were retired, and nothing asked whose word it was. The first guess was a message that disowned them, but a node that is starting sends none.

**Fix.** A member takes no snapshot from a [forked donor](fork_majority_gives_way_unasked.md) without an order. Nor does it take a forced decree in the snapshot of a node that has never been a member, which covers members that have passed no decree of their own. While only members that its side had forced out answer, the restored node offers them nothing, and its health says what to do.

**A failed attempt** had the restored node take the members' tables. It stuck, since a node uses no summary of a member that it has retired. It was also unsafe: a copied directory looks the same, and may be all that is left of its side.

**Cost.** Such a backup gives no head start. Its node waits until its directory is emptied.

**Tests.** `a_backup_of_a_side_that_used_force_and_is_gone_overrules_no_member` in `testing/sim/tests/sim/forks.rs`, and `a_node_that_is_restored_from_a_backup_of_a_lost_fork_leaves_the_fleet_alone` in `crates/meshrow/tests/node/images.rs`.
