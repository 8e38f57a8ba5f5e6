# On a short disk, stalled readers got reads refused that fit in memory

**Found by** an independent test, run by a model. It came with 5f122d2d.

**How it showed.** With a disk of 300 MB and 260 stalled readers, other clients' reads of 0.9 MB were refused, though the heap was at 12% of its budget.

**Cause.** A reply that the disk refused stayed in memory, but the refusal had been noted for its statement, which then failed.

**Fix.** That refusal is no longer noted.

**Test.** `a_reply_past_its_share_stays_in_memory_if_the_disk_refuses_it`.
