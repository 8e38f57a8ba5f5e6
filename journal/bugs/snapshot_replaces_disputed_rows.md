# A snapshot replaced the rows of a refused table

**Found by** an independent test, run by a model, from the code.

**How it showed.** A node refused a table, since most others had another row. It was retired, and joined again. Its own rows, which may have been the only right ones, were then nowhere, and its health was 200. A node that merely fell behind, and merged an image of pages, lost them too.

**Cause.** An install keeps the writes that the donor lacks. Damage has no stamp, so the donor seemed to lack nothing. Only `meshrow choose` wrote a `displaced` file.

**Fix.** Every install passes through `Replica::prepare`, which now looks up each row of a refused table in the draft. It writes those that differ to `displaced-TIME.sql`, and syncs that before the swap. Where the draft's versions show a write that the node lacks, the file has that write too, so importing it undoes none.

**What it cannot tell.** Once a seal has pruned a write that a retired node missed, that write looks like damage, and the file has the older row. For the same reason it has no line for a row that only the fleet has: an import would delete every row that was inserted meanwhile.

**Cost.** On a node that refuses a table, writes wait for one lookup for each of its rows at the end of an install.

**Tests.** `a_retired_node_keeps_the_rows_of_a_table_that_it_refused` and `a_node_that_catches_up_by_a_snapshot_keeps_the_rows_of_a_table_that_it_refuses`.
