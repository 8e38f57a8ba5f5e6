# A damaged last batch was dropped as "never acknowledged"

**Found by** an independent test of storage, run by a model.

**How it showed.** After a power cut, two blocks of an acknowledged insert read as zeros. The node started healthy, without the row or a warning.

**Cause.** A last batch with holes that its parity cannot fill looks the same whether its sync finished or not. The node assumed that it had not.

**Fix.** Opening the log saves what it cuts. Recovery drops that only on proof, which is the member's mark in memory. Without one it strands the
member's whole records, keeps their keys, keeps the bytes and warns. Peers that had the batch send it again, as before.

The bytes in the two blocks are gone, and no fix can bring them back. Only a second sync for each batch could tell the two cases apart.

**Cost.** A power cut in the middle of a write can now leave a warning, and a stranded write that was never acknowledged.

**A batch that was zeroed with its parity** still left no warning, as a staged power cut showed. But that batch had overwritten the parity of the one before. A segment either ends with its last batch or goes on to that one's parity,
so zeros in the parity's place now count as a cut batch too. That costs no write. `outside::losses` stages both cases on a disk whose power is cut.

**What remains.** A disk that returns the very bytes of before the batch, or a file that ends just there, leaves no trace if `log/synced` is as old. That disk equals one whose power failed a moment earlier, when the write was not yet confirmed. Recovery reads only the disk, so it must treat both alike, and no fix can bring the write back.
An independent test staged that, and `known_issue_a_disk_that_confirms_the_last_batch_and_then_drops_it_leaves_no_trace` shows it. Writing `log/synced` out with each batch would give a warning, but not the write, and only if the disk kept that one. It would double the disk's operations for each commit, so it was not built.
A damaged record's idempotency key is lost with it.

**Tests.** `a_last_batch_that_is_damaged_after_a_power_cut_is_not_dropped_in_silence`, and the one in `stranded/cuts.rs`.
