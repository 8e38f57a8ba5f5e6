# An expelled node that alone holds a seal gets no snapshot

**Found by** the simulator, in seed 103000935, inside the fault model. It has not been staged on real processes.

**How it showed.** A voter wrote a seal and crashed before it could send it. An older image of its disk ran in its place, and then the first disk came back. That disk was rightly expelled, but it refused every snapshot and never answered again. Another voter had booted meanwhile, and the fleet passed no more decrees.

**Cause.** `FleetState::plan` refused the whole image of any donor with an earlier prune point, since such a donor may lack deletes whose tombstones are gone. Here the donors lacked only the seal itself. They could not get it from the expelled node, nor pass it again without that voter.

**Fix.** An expelled node takes such an image if the donor holds every row change that the node's seals cover. The donor then lacks no pruned delete, and an expelled node merges nothing. It gives up the seal as it would any other decree. Every other node refuses as before.

**Cost.** None.

**Tests.** In the simulator, `cloned_voters::an_expelled_voter_that_alone_holds_a_seal_gets_a_snapshot`. The seed passes too. `fleet_state::tests::an_expelled_node_gives_up_a_seal_only_for_a_donor_that_holds_all_the_writes_under_it` checks that a stale donor is still refused.
