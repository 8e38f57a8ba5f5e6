# Head starts left members behind that held pruning back

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** Three nodes started from a backup with an unsent write of a retired member, while another member was down. Each was admitted, gave up its tables after 8 s, and joined again.
The first ids never started, yet pruning waited for them, and retiring them took `--force`.

**Cause.** A node with data asks to join before it knows that its peers will take all its writes. A replaced member holds pruning back even if it never started, since its start may be on its way.

**Not fixed.** No fix was tried: both rules guard strict writes, and this costs only pruning. Run the `member retire` command that status shows.

**Test.** `known_issue_that_a_head_start_with_a_retired_members_unsent_write_leaves_a_member_behind` is expected to fail.
