# Booted nodes wait though every disk is back

**Found by** new seeds of `handovers::no_claim_is_lost_while_every_disk_survives`, in the simulator. It has not been shown on real processes.

**How it shows.** After eight quick faults among the voters, with every disk back, a node is still starting 30 s later. In seed 53 one has waited for [saved claims](booted_node_lacks_saved_claims.md) all that time, and the fleet passes no decree. Seed 402 ends likewise. No claim is lost.

**Cause.** Not traced. That wait is new since 0.6.0, so it may be the cause.

Seed 610 fails too, if the simulated operator gives `--trust-disk` only when no majority of the term's runs still counts. That stricter rule is therefore not in the simulator yet.

**Test.** None is expected to fail. Run that test with `TEST_SEEDS=53..54`, at commit 1678fc7b.
