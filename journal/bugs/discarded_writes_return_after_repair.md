# Discarded writes returned when `data.db` was repaired

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** A retired node returned, and the operator discarded its stranded `DELETE`. Its `data.db` was then damaged, and the repair deleted the row on every node.

**Cause.** The log kept the stranded transactions after a snapshot had replaced the tables. Until a seal closed their origin, every replay found them ready to apply.

**Fix.** A node that gives up its state notes that place in its log. No replay begins before it, and the salvage of an old log applies nothing from before it.

**Not chosen.** Cutting the log there would cost `stranded replay` the history by which it judges conflicts. Skipping the stamps in `stranded.db` would miss a fork's decrees,
and would depend on a file that may be damaged or deleted.

**Cost.** Such a node can no longer rebuild from its log alone, or bring an older backup forward. It takes a peer's tables, and strands what only the log has.

**Limits.** A log whose node was replaced under an earlier release [had no such note](write_discarded_before_upgrade_returns_after_repair.md). A backup that itself holds the write [brought it back](backup_revives_discarded_write.md).

**Test.** `discarded_writes_stay_discarded_through_a_repair_before_any_seal`.
