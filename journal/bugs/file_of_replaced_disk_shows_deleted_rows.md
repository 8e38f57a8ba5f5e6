# `data.db` of a joining or restored node showed deleted rows

**Found by** two independent tests, of recorded histories and of the operator's tools, each run by a model.

**How it showed.** A node deleted a row, lost its disk, and rejoined beside a peer that had missed the delete. It refused queries, but programs that read `data.db` saw the row.
They also saw a backup's old rows between `restore` and the node's start.

**Cause.** [The fix that hides a file which may be old](known_file_of_old_disk.md) spared an empty file, which then filled with old states. And it ran only at a start.

**Fix.** Only a disk that is known to be the latest is shown before its node answers. `restore` hides the file before it puts it in place.

**Cost.** A reader of a joining node gets `file is not a database` in place of `no such table`.

**Tests.** `an_empty_disk_is_hidden_from_other_programs_until_its_node_answers` and `a_restored_file_is_guarded_before_the_node_first_starts`.
