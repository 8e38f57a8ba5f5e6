# A million changed keys took over 30 s to reach the peers

**Found by** an early measurement of large transactions on a crowded machine, and staged again by a model on three real processes.

**How it showed.** With no fault, `UPDATE t SET id = hex(randomblob(12))` on a million rows was acknowledged after 20 s. The peers could read it 34 s later, twice in two runs.

**Cause.** A peer sorts a transaction's changes by key, 1 MiB at a time, and writes out the changed pages after each such window. With scattered keys, each window touched
most of the table, so nearly every row change wrote a page of its own. An insert of 200,000 rows made 133,701 page writes for a file of 14,032 pages.

**Fix.** A window may take 32 MiB while the memory budget has room, and otherwise 1 MiB as before.

**Cost.** 3ba6650 and 953c79c ran in turn, three times each, on an otherwise idle virtual machine with 32 cores. Each figure is the median, with the range.

| | Before | After |
|---|---|---|
| 1M changed keys: until the peers have them, s | 26.1 (25.9 to 29.6) | 20.8 (20.0 to 22.0) |
| A peer's most memory meanwhile, MB | 167 (164 to 167) | 220 (207 to 227) |
| 250,000 changed keys and two indexes: until the peers have them, s | 12.2 (11.7 to 12.3) | 12.0 (11.2 to 14.3) |

**What is left.** Peers now get a [preview](../previews.md) once the statements have run, and merge it while the origin does. A peer that is much slower than the origin can still miss the promise
with the very largest transactions. So can one that gets no preview, as when a transaction deletes rows and inserts them again. The miss depends on the machine's speed,
so `known_issue_that_peers_cannot_begin_early_on_a_transaction_that_inserts_deleted_rows_again` shows only that no preview is sent.

**Test.** `a_large_transaction_of_scattered_keys_writes_each_page_about_once` in the store's suite counts the page writes. It fails without the fix.
