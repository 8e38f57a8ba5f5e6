# A power cut with damage to the log stranded unsent writes

**Found by** reading the code. It was staged by killing a cut-off node, flipping a bit in a recent log record, and removing the files that are never synced. No power was cut.

**How it showed.** The tables were sound and had both writes, but the node set them aside and came back without them. They were stranded.

**Cause.** Only the log and the file `ledger-tail` said which transactions the last 2 s of commits held. That file was never synced, so it could be older than the tables.

**Fix.** Each commit puts that record in `data.db` itself, so it is there exactly when the commit is. The file `ledger-tail` is no longer written.

**Cost.** One more row in each commit, and often one more page in the WAL, in place of one `pwrite`.

**Limit.** If the commit had not reached the disk either, the damaged record was the write's only copy. The later writes are then stranded.
`a_damaged_record_that_a_power_cut_left_as_the_only_copy_is_reported_and_the_rest_are_kept` stages that with a real cut. The node warns, through restarts too, and keeps every other write, so nothing needed a fix.

**Test.** `unsent_writes_in_the_tables_outlive_a_power_cut_that_damages_their_log_records`.
