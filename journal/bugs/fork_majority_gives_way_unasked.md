# The larger side of a fork gave way unasked

**Found by** an independent test, run by a model.

**How it showed.** One node of five was cut off, and retired the others by force. Those created a table. About 12 s after the link healed, all four replaced their tables with the one's, with no warning. On the side that had used force, the remedy also refused the other side's names.

**Cause.** `FleetState::plan` gave up a node's state to any donor that had retired it, before it looked for a fork. And a node that had retired a peer told it only that, and not that they had forked.

**Fix.** A forked donor's retirement counts only with an operator's order. Force gives that order if the node knows of the fork, or if the member had followed this side's last forced decree, so that only its own side can have split off. The order is repeated for ten minutes. A forked peer is always told of the fork. Names are asked of the other side, since a seal forgets them.

**Wrong guess.** Obeying every order would not do, because the force that makes a fork sent one too, which arrived when the link healed.

**Cost.** Forks that used to mend themselves now wait for an operator, even if one side has only pruned. Before format 3 there are no orders, so the losing side needs empty directories. A node of 0.4.0 still gives way unasked.

**Tests.** `a_side_that_was_forced_out_and_has_its_own_decrees_gives_way_only_when_it_is_told_to` and the two after it in `testing/sim/tests/sim/forks.rs`, and `a_majority_that_was_forced_out_keeps_its_side_until_the_operator_names_its_members` in `crates/meshrow/tests/node/images.rs`. One history in `spread.rs` ended by relying on the fault, and now chooses its side after the heal.
