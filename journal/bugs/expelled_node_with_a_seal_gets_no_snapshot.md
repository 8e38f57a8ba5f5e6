# An expelled node that alone holds a seal gets no snapshot

**Found by** the simulator, in seed 103000935, inside the fault model. It has not been staged on real processes.

**How it showed.** A voter wrote a seal and crashed before it could send it. An older image of its disk ran in its place, and then the first disk came back. That disk was rightly expelled, but it refused every snapshot and never answered again. Another voter had booted meanwhile, and the fleet passed no more decrees.

**Cause.** `FleetState::plan` refused the whole image of any donor with an earlier prune point, since such a donor may lack deletes whose tombstones are gone. Here the donors lacked only the seal itself. They could not get it from the expelled node, nor pass it again without that voter.

**Test.** In the simulator, `cloned_voters::known_issue_an_expelled_voter_that_alone_holds_a_seal_gets_a_snapshot`.
