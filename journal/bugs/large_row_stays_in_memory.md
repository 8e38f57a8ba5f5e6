# A small update of a large row locked a small node for good

**Found by** an independent test, run by a model.

**How it showed.** A node with `--memory-mb 256` updated a small column of a row with a 60 MB value. From then on it held about 130 MB while idle, refused every request, and did not apply the row's delete.

**Cause.** The page editor copies a row's record before and after its change, into two buffers that it reuses. They never shrank.

**Fix.** It frees a buffer of over 1 MiB at the end of each batch, of each lane's share of a merge, and of each write that a client's thread evaluates. Rows of that size cost an allocation more in each batch.

**Test.** `a_small_update_of_a_large_row_leaves_no_copy_of_it_in_memory`.
