# A malformed file or a long array took a node past its memory budget

**Found by** an independent test of the PostgreSQL port and its clients, run by a model.

**How it showed.** With a budget of 512 MB, `COPY` of a file without line breaks took over 3 GB, and one with a stray quote over 1.5 GB. A parameter of 20 MB for an `int[]` took 747 MB.

**Cause.** A row could have any number of fields, and a field was copied without asking the budget, by each thread that passed over it. An array was taken apart into values, at 75 bytes for each, just to be printed again.

**Fix.** A row has at most 65,535 fields. A long row asks the budget before it is copied or converted, and a thread copies nothing of the rows that it passes over. An array is respelt, or sent in binary, one element at a time. The functions that must keep the elements reserve memory for each.

**Not taken.** The parser of arrays could have asked the budget itself. But some of its callers take any failure to mean that the text is no array, so an answer would have depended on free memory.

**Cost.** At that budget, a function such as `cardinality` refuses an array of more than about a million elements.

**Test.** `a_malformed_file_for_copy_is_refused_within_the_budget` and `a_long_array_stays_within_the_budget` in `crates/meshrow/tests/node/budgets.rs`.
