# The work of catching up starved beside reads

**Found by** reading, and by sampling the threads of [a starved node](starved_node_is_late.md).

**How it showed.** On two crowded cores, a merge and a peer's large transaction each got 4 to 8% of a core, while the writer got about 16%.

**Cause.** Merges, the making of snapshots, peers' large transactions and index builds ran at nice 5, which gives a third of an ordinary thread's share. Yet copies match only once they end. While one of them writes its pages, checkpoints and all other large work wait for it too.

The scrub, at nice 10, got 1 to 2% of a core, and had two like faults. It copied the pages of the WAL under a read that no checkpoint can pass, so the WAL grew and slowed all reads. And it read each free page under a lock that checkpoints need for every page, and the writer waits for the end of each checkpoint.

**Fix.** That work keeps the ordinary priority. So does the scrub, except while it reads, which a thread of its own does. That takes the lock only for a second look at a page that seems damaged.

**Cost.** Where cores are short, reads and small writes get a smaller share during such work.

**Tests.** `work_that_copies_need_in_order_to_match_does_not_give_way_to_reads` and `a_check_of_sound_free_pages_takes_no_lock_that_checkpoints_need`.
