# One flipped value holds back every write from a damaged file

**Found by** an independent test, run by a model. 0.4.0 has it too.

**How it showed.** A `CHECK` refused one flipped value. A forced replay then skipped all 21 salvaged transactions, 20 of them earlier and on another table. They stay listed.

**Cause.** A file keeps only the changes that nothing has overwritten, so its transactions are whole only together, and are replayed as one.

**No fix keeps transactions whole.** These two histories leave the same rows and versions, and the log that told them apart is gone.

| History | First transaction | Second transaction |
|---|---|---|
| A | Inserts into `items` | Sets `t.state` |
| B | Inserts into `items`, and sets `t.state` | Sets `t.state` |

The value of `t.state` is then damaged. A replay of the insert alone is right in A, and half a transaction in B. Any earlier transaction may have written the refused cell, whichever tables it seems to have changed. Only later ones could go alone, and they may build on those that are held back. The list shows each write as SQL, so an operator who knows the application can make them again.

**Test.** `known_issue_that_one_refused_value_holds_back_every_write_from_a_damaged_file`.
