# A strict write left every table when its holders moved to new disks

**Found by** an independent test of membership and voting, run by a model.

**How it showed.** The write's author was destroyed and retired. Its two holders were copied to new disks, and each gave up its tables after 8 s.

**Cause.** Peers take the rest of a retired origin only when a running one depends on it. A copy could not start until they had taken it.

**Fix.** A copy now joins with the rest of a retired member's line, and its start depends on that. This is safe because its admission is a decree. A seal that
closes the origin either comes first, and the copy then finds itself left out, or waits for the copy's reports. A run that the peers never knew counts as in
line only if it began after the last that they know, and reported having heard up to the prune point. Otherwise it may be a rolled-back disk's,
whose inserts could bring back pruned rows.

**Test.** `holders::a_strict_write_survives_its_retired_author_when_its_holders_move_to_new_disks`, in the simulator's suite. It fails without the fix.
