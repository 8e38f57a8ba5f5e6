# A replaced disk ran a keyed write again that had reached it late

**Found by** an independent test, run by a model.

**How it showed.** A node was wiped and rejoined while the other holders of its keyed write were cut off. The write came later, in a snapshot, and the retry ran.

**Cause.** Only a first start, or a transaction from a log, gave a node the keys of its former members.

**Fix.** A snapshot gives them too, if it holds more of a replaced or retired member with the same name.

**Test.** `retries::a_replaced_disk_learns_a_key_that_a_snapshot_brings_after_its_first_start`.
