# The members table was empty after a start on a full disk

**Found by** an independent test, run by a model.

**How it showed.** A fleet's only node answered reads, but `meshrow_members` had no row. So the manual's join gave no route.

**Cause.** Only an engine filled the table, and none starts without room.

**Fix.** The node fills it from the saved fleet state before it lets readers in, with NULL for `alive`.

**Test.** `disks::a_node_that_starts_on_a_full_disk_answers_reads_and_takes_writes_once_there_is_room`.
