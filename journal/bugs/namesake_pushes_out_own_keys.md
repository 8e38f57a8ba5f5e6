# A namesake's keys pushed out a node's own

**Found by** an independent test, run by a model.

**How it showed.** Two nodes shared a name. After 200,000 keyed writes on one, the other ran a retry of its only key again.

**Cause.** [An earlier fix](returning_directory_runs_key_again.md) put the keys of every member with the node's name into the queue of its replies.

**Fix.** Those keys have a queue of their own, `_meshrow_namesakes`, whether they come by the log, a snapshot or a first start. Only a first start that finds no replies puts them among those. Version 0.4.0 would keep a donor's copy of the new table, so until format 5 it stays empty, and a namesake counts only once it is replaced or retired.

**Cost.** One more look-up for each keyed write, in a table that is usually empty.

**What remains.** The fleet lists keys by name. So a node that has lost its disk, and shares its name with a running node, regains only its part of the latest 200,000 keys of both. That is a case of the known limit on keys that a new disk can learn.

**Test.** `a_namesakes_keys_push_out_no_reply_of_the_node`.
