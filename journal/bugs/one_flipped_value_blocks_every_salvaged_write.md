# One flipped value held back every write from a damaged file

**Found by** an independent test, run by a model. 0.4.0 has it too.

**How it showed.** A `CHECK` refused one flipped value. A forced replay then skipped all 21 salvaged transactions, 20 of them earlier and on another table.

**Cause.** A file keeps only the changes that nothing has overwritten, so its transactions are whole only together, and were replayed as one.

**Fix.** A replay leaves out each row from a damaged file that a table refuses, and tries again. The row stays in the list, and the command names its transaction and exits with 1. The list notes such rows before the replay is written, so a crash loses none.

**Cost: a transaction can be replayed without its refused row.** No fix avoids that. These two histories leave the same rows and versions, and the log that told them apart is gone.

| History | First transaction | Second transaction |
|---|---|---|
| A | Inserts into `items` | Sets `t.state` |
| B | Inserts into `items`, and sets `t.state` | Sets `t.state` |

The value of `t.state` is then damaged. A replay of the insert alone is right in A, and half a transaction in B. That was at first the reason to hold back everything. But a damaged file may lack any row anyway, and its replay always needs `--force`. A transaction that was read whole from the log is never split.

Each refused row costs one more pass over the list.

**Test.** `rows_from_a_damaged_file_that_a_check_refuses_stay_listed_and_hold_back_no_others`.
