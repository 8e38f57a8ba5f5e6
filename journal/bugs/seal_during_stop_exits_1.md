# A seal during a stop made every node wait 45 s and exit with 1

**Found by** repeated stops of a whole fleet on real processes, in 1 of 60, each a few seconds after a restart.

**Cause.** A stopping node fixes what it owes once. A seal then closed one of those origins, and summaries leave closed origins out. So no peer seemed to hold its writes.
With one member gone, no later seal could prove it either. We first put this down to the fleet's [mixed releases](mixed_fleet_stops_with_1.md).

**Fix.** A peer that has applied the same seals holds every origin that they closed.

**Test.** `stops::a_seal_that_closes_an_origin_during_a_stop_takes_no_proof_away`, in the simulator's suite. It fails without the fix.
