# A template missed a change of its rows' order

**Found by** an independent test, run by a model, on real processes.

**How it showed.** Two priorities were swapped, and the file kept the old order for good.

**Cause.** A subscription tells only of selected cells that change.

**Fix.** The template subscribes to each query with the rows' places as one more column. See [the entry on templates](../exact-files.md).

**Test.** `commands::renderings::a_file_follows_a_change_of_order_alone`.
