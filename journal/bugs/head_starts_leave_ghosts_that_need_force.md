# Head starts left members behind that held pruning back

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** Three nodes started from a backup with an unsent write of a retired member, while another member was down. Each was admitted, gave up its tables after 8 s, and joined again.
The first ids never started, yet pruning waited for them, and retiring them took `--force`.

**Cause.** A node with data asks to join before it knows that its peers will take all its writes. A replaced member holds pruning back even if it never started, since its start may be on its way.

Its verdict had changed in between. While two members had yet to report, the write could be a strict write's last copy, and was kept. A later report made it spare.

**Fix.** A copy that has been admitted with such a write keeps it, and brings it to the fleet.

**Tests.** `moves::a_copy_that_is_admitted_with_a_retired_members_write_leaves_no_member_behind` in the simulator, and
`a_head_start_with_a_retired_members_unsent_write_leaves_no_member_behind` on real processes.
