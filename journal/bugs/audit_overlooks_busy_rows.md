# The audit overlooked busy rows, and a moment's silence undid a copy's check

**Found by** an independent test, run by a model, as leads from reading.

**How it showed.** A node had lost one row and had a wrong value in another, while two peers kept updating both. Neither was mended in 90 s. And a snapshot's copy was never checked while its peer missed one question in each pass.

**Causes.**

- A row was compared only if both nodes showed it after the same updates, which a busy row never does.
- A row's bucket depends on its hash. One that changed between the sums and the list was in another bucket, and was not listed. The first attempt at a fix missed this, and mended such rows only by luck.
- Any range that could not be compared voided the pass, as did a moment of differing prune points.

**Fix.** A node lays its own newer updates over the peer's row, and then compares. It keeps their values even for a row that it has lost. If the listed rows no longer add up to their sums, it asks for all buckets.
A pass that would check a copy tries a range six times, and a peer's silence at its first range only moves it to the next peer.

**Cost.** A range with busy rows may be listed whole, which is about 4,096 keys and hashes. Up to 2 MiB of rows that changed during three looks are fetched from that one peer.

**Test.** `rows_that_change_faster_than_they_can_be_compared_are_found_and_replaced`, in the node's suite. Copies are [no longer checked](../audit.md).
