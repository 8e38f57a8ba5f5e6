# An old fleet's ticket keeps a node out of the restored fleet

**Found by** an independent test, run by a model.

**How it shows.** A fleet had evicted a machine, and later went back to a backup. A node that still had its `--ticket-file` never joined. Health asked for a ticket, and `member ticket` said that none was needed.

**Cause.** An empty node has no fleet yet, so `allow_list` takes any ticket for its fleet's. It then distrusts every peer that does not know that ticket.

**Fix.** Health now names the ticket's fleet, and says to remove the ticket if that fleet has been replaced by a restored one.

The node cannot join by itself. The restored fleet proves only that it has the secret, and an evicted machine can prove that too, under any fleet's name. Keeping newcomers from such a machine is what the ticket is for.

**Test.** `a_node_that_an_old_fleets_ticket_keeps_out_of_the_restored_fleet_says_to_remove_it`.
