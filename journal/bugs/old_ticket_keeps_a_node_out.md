# An old fleet's ticket keeps a node out of the restored fleet

**Found by** an independent test, run by a model.

**How it shows.** A fleet had evicted a machine, and later went back to a backup. A node that still had its `--ticket-file` never joined. Health asked for a ticket, and `member ticket` said that none was needed.

**Cause.** An empty node has no fleet yet, so `allow_list` takes any ticket for its fleet's. It then distrusts every peer that does not know that ticket.

**This is open.** The node cannot simply trust a peer that names another fleet, since an evicted machine has the secret and could do that too. Its message should name the old ticket.

**Test.** `known_issue_that_an_old_fleets_ticket_keeps_a_node_out_of_the_fleet_restored_from_it`.
