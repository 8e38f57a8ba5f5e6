# The queues of a merge count parts, and not bytes

**Found by** a review of the code, by a model.

**How it shows.** A part of a snapshot of changes is about 128 KiB, but never less than one row. A donor could hold 27 parts, and a receiver 9, however large their rows. Nobody has seen it run out of memory.

**Cause.** `snapshot/in_order.rs` bounded its queues by count.

**Fix.** A thread that yields over 1 MiB waits until that has been taken. So each of the three threads holds one large part at most.

**Test.** `each_thread_holds_one_large_yield_at_most`.
