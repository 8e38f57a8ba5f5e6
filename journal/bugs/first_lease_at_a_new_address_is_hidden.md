# A node's first lease at a new address was hidden

**Found by** a test of the node's suite, which had been eased to wait for the row.

**How it showed.** A lease that was taken just after a fleet was founded from a backup was missing from `meshrow_live_leases`, for up to 0.2 s.

**Cause.** The backup had nothing to do with it: with one address throughout, 12 foundings of 12 were right. With another port at the start than at `init`, 8 of 12 were wrong. A node at a new address answers before it knows that it is no clone. Until then it writes no presence row and times no lease, but it granted them. A clone that is cut off did so for as long as the cut lasted.

**Fix.** A grant waits up to 10 s for the node to speak for its member, and is then refused with 503.

**Tests.** `a_node_that_may_be_a_clone_grants_no_lease_that_it_could_not_show`. `dumps_and_backups_keep_the_options_and_give_another_fleet_no_lease` again expects the row at once.
