# In rare simulated histories a node has not answered 30 s after the heal

**Found by** the simulator, in 3 of 40,000 seeds. None has been staged on real processes, and none gave a wrong answer or lost a write. All are fixed.

| Seed | What happened |
|---|---|
| 901726 | Four of seven voters lost their disks just after a member had booted. That member waits for them. An image of one of them runs elsewhere, and the simulated operator does not step in |
| 2020001840 | A rolled-back disk waits in a fleet that has lost most of its members. We did not trace whom it waits for |
| 1020002791 | An old image is cast out, and finds no donor that it may use. It restarts, waits 8 s to be cast out again, and has its snapshot only after 30 s |

**Fix.** [The rule for starting](../starting.md) replaced the waits of these histories. `a_booted_node_waits_for_most_voters_only_until_their_disks_are_known_to_be_lost` scripts the first.

**With moves.** About 1 in 500 seeds with moves admitted newcomers late (8146000442, 8146001058 and 8146001406 at 9c001b5e). Most voters had restarted together, so a request had waited past every voter's turn, and all seven proposed it. An attempt takes three round trips, nearly a second on far links with slow disks, and a proposer that was outbid rested for 0.4 to 1.6 s. So each attempt was outbid before its end: one slot reached round 64, and took 11 s.

A voter now [gives way](../decrees.md#voters-that-outbid-each-other) to a proposer whose questions it hears. `churn::voters_that_all_propose_over_slow_links_soon_let_one_win` scripts that. Seed 7054000194 no longer failed by then, so we could not trace it. It had the same signs.

**The simulator's own.** In 8146000413 and 9000002279 no node answered at the end, and the simulated operator panicked. In the first, the node that must keep its disk had moved to the machine whose disks are rolled back, so every member's disk was lost. In the second, one node of a pair lost its disk while the other was in mid-move. `--trust-disk` starts that one, but its health said only that no peer had answered. It now names the flag, and the simulated operator uses it.
