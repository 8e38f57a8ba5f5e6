# A disk that moved, turned back and moved again left a fleet that needed force

**Found by** the simulator, in seed 7130000042 of ebdfeb62. 0.4.0 has the bug too.

**How it showed.** One disk of a pair turned back from a move, and asked for its old member's seat again. That decree passed late, once the disk had moved after all and started as the successor. Both disks then moved. The fleet could pass no decree without force, though no disk was lost.

**Causes.** There were two.

- The late decree replaces the successor, and a replaced member cannot move. So the disk took a new id. The old member then had a place and no disk, and the other voter waited for it before it would vote.
- In a pair, that decree handed the seat back only if the successor had not started. But that start is no decree. A node that applied it first had one voter, and a node that applied it second had two, after the same decrees.

**Fix.** A successor that has lost its place to an idle earlier id goes on under that id when it boots at a new address, and moves from there. From format 5, only decrees decide whether the seat goes back.

**Cost.** None was measured. Until an upgrade is complete, a pair goes by the old rule for seats, since 0.4.0 does.

**Tests.** In the simulator, `moves::a_successor_that_has_started_and_lost_its_seat_to_its_former_id_can_move_again`. In `crates/core`, `a_pair_agrees_on_its_voters_though_a_successors_start_crosses_the_admission_that_replaces_it`.
