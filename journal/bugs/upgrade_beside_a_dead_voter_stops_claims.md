# An upgrade beside a dead voter stops claims

**Found by** an independent test, run by a model. It is fixed for an upgrade of one node at a time, and open for one with a stop.

**How it showed.** One of four voters of 0.6.0 was down. From the first node's upgrade on, no claim passed. The same happened when four of five voters were stopped and upgraded together.

**Cause.** A mark of 0.6.0 does not say which bundles its disk has saved, so the next run cannot answer for the old one when the term is closed.

**Fix, in part.** Half of the named runs are now enough to close a term, since they meet every majority. That covers four voters, and five never needed it.

**Why the rest is open.** Say that the dead voter and two others saved a claim, and only the dead one applied and acknowledged it. Then those two are put back to images from just before that save. Their marks, which move only when something is applied, still fit their disks. All four running voters then look exactly as if there had been no claim, and two old disks of five are within the fault model. So closing the term could lose the claim.

An empty WAL after a clean stop hints that the disk is from after its run. We did not build on that: 0.6.0 never wrote it as a proof, and it says nothing of a lost last record in `bundles`.

**Remedy.** Start the dead voter, or retire it. Status names it.

**Tests.** `claims_go_on_while_voters_are_upgraded_in_turn_beside_a_dead_one`, and `known_issue_an_upgrade_with_a_stop_beside_a_dead_voter_stops_claims_until_it_is_retired`.
