# An import stopped halfway at a `UNIQUE` value

**Found by** an independent test, run by a model, on real processes.

**How it showed.** Of 5,000 rows, 4,500 were written.

**Cause.** The trial took one row at a time, and left out unique indexes.

**Fix.** A table with such an index is tried whole, beside the rows that the fleet has. If there are any, the writes then keep the trial's order.

**Test.** `commands::imports::nothing_is_written_to_a_linearizable_table_that_would_refuse_a_later_row`.
