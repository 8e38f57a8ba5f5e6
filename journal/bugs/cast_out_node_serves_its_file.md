# A node that was cast out still showed its file

**Found by** an independent test, run by a model.

**How it showed.** An evicted node, and a retired one that lacked a ticket, answered 503. Programs that read their `data.db` went on getting rows that the fleet had deleted.

**Cause.** Only the gate followed the engine's state. The file was hidden when a snapshot replaced it, and these nodes get none.

**Fix.** The file is hidden as soon as the run is expelled, and only a ready node shows it again. A start keeps it hidden if the directory notes that its member is out.

**Test.** `a_node_that_is_cast_out_hides_its_file`.
