# Mending a fork destroyed writes that one side had pruned

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** One side of a forced fork took 100 rows, pruned them, and wrote until they had left its log. When it returned to the
fleet, they were in no table, no list and no file.

**Cause.** Stranding took a row without versions to be in the fleet. That holds only for the fleet's own seals. [A
restore](restore_deletes_sound_file.md) had the same mistake.

**Fix.** Both now ask one question of the two ledgers: does the fleet hold every write up to where this file has pruned? If not, the node
keeps a copy of its tables in `set-aside/` before it replaces them, and warns. That needs room for the copy. The rows cannot be listed one
by one, since nothing says any more which they are.

**Test.** `stranded::a_fork_that_has_pruned_its_own_writes_keeps_its_tables_and_tells_no_retry_that_they_count`. It fails without the fix.
