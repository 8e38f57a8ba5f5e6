# Each large transaction waited 2 s for a read that another program held

**Found by** [a check of catch-ups](../checks-of-0.4.0.md#a-slow-catch-up-beside-a-held-read), run by a model.

**How it showed.** While a program held a read of `data.db` open, a node that replayed 40 large transactions stayed behind for over 55 s.

**Cause.** When a read keeps a long WAL from starting over, large work waits 2 s for it, since the read may be that work's own and about to end. Each transaction began that wait anew.

**Fix.** The checkpointer notes a read that is in its way while the node has no long read of its own, by the frame at which it stops. Once the same one has been seen for 2 s, large work does not wait for it.
A sighting counts for only a second. Otherwise a stream of large work could keep every checkpoint from running, and nobody would learn that the read had ended.

**Cost.** About once a second, large work still waits for a checkpoint to look again.

**Test.** `large_transactions_do_not_each_wait_for_a_read_that_another_program_holds`, in the disk's suite. Without the fix, its 30 transactions take 60 s. The whole catch-up, which was slow in 5 of 100 tries, was not run again.
