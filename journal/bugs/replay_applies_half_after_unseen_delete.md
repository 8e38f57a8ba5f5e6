# A replay applied half of a transaction whose row the fleet had deleted

**Found by** an independent test, run by a model.

**How it showed.** The fleet deleted a service. A node that was cut off then updated it and added a route to it, in one transaction. A plain replay added the route alone, and reported success.

**Cause.** A change that the node had not seen counted only if the row still existed. A delete was judged by its stamp alone.

**Fix.** Every unseen change counts. A plain replay also skips any update of a row that is not there, which needs no note of what the node had seen.

**Cost.** A stranded delete of a row that the fleet deleted too now needs force.

**Tests.** `replays::a_replay_takes_no_part_of_a_transaction_whose_row_the_fleet_deleted_unseen`. `catch_up::a_retired_node_revives_nothing_and_keeps_its_writes_until_they_are_replayed` expected such a half. It now expects the skip, and the same rows after force.
