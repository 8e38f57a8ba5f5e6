# A second forced replay overwrote what was written after the first

**Found by** a model's review of the limits of the design.

**How it showed.** A damaged copy of a stranded write was replayed by force, and a client deleted its rows. A forced replay of a sound copy then brought them back.

**Cause.** [The two copies count as different writes](../replay-record.md#a-damaged-copy-and-a-sound-one), so that the sound one can mend the other's values. It wrote every cell.

**Fix.** The replay of a damaged copy also names each of its writes, under an origin that no node has. The other copy's node finds that replay in its log, and leaves out every row and cell that has been written since. If its log no longer reaches that far back, the write stays listed, even with `--force`.

**Wrong guess.** The first plan was to write only the cells that still have the first replay's stamp. But stamps are pruned within seconds, and the damaged copy may have lacked a row.

**Cost.** The fleet keeps one more span for each write from a damaged file, or one for each origin if the list has over 8,192.

**What remains.** 0.6.0 neither makes nor reads those names. So the bug stays if a node of 0.6.0 runs either replay.

**Tests.** Both in `shared_lists::damaged`.
