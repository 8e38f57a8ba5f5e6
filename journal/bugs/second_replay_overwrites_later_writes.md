# A second forced replay overwrote what was written after the first

**Found by** a model's review of the limits of the design.

**How it showed.** A damaged copy of a stranded write was replayed by force, and a client deleted its rows. A forced replay of a sound copy then brought them back.

**Cause.** [The two copies count as different writes](../replay-record.md#a-damaged-copy-and-a-sound-one), so that the sound one can mend the other's values. It wrote every cell.

**Fix.** The replay of a damaged copy also names the writes that it stands for, under origins that no node has. The other copy's node finds that replay in its log, and leaves out every row and cell that has been written since. If its log no longer reaches that far back, the write stays listed, even with `--force`.

**Wrong guess.** The first plan was to write only the cells that still have the first replay's stamp. But stamps are pruned within seconds, and the damaged copy may have lacked a row.

**Cost.** The fleet keeps two more spans for each origin in a damaged file's list.

**What remains.** 0.6.0 neither makes nor reads those names. So the bug stays if a node of 0.6.0 runs either replay.

**Why a short log means a refusal.** Take a row that the sound copy inserts, and that the table lacks. Either the damaged copy had lost that row, or a client has deleted it since. Once the tombstone is pruned and the log is cut, both histories leave the same tables and fleet state. The first needs the insert, and the second forbids it. Only a record of every row that the first replay wrote could tell them apart, and the fleet would have to keep that for good. The write stays listed, so nothing is lost.

**Tests.** `a_sound_copy_mends_a_damaged_one_and_keeps_what_was_written_between_them`, and for the refusal `known_issue_a_sound_copy_stays_listed_if_its_node_no_longer_logs_the_damaged_ones_replay`.
