# The work of catching up starved beside reads

**Found by** reading, and by sampling the threads of [a starved node](starved_node_is_late.md).

**How it showed.** On two crowded cores, a merge and a peer's large transaction each got 4 to 8% of a core, while the writer got about 16%.

**Cause.** Merges, the making of snapshots, peers' large transactions and index builds ran at nice 5, which gives a third of an ordinary thread's share. Yet copies match only once they end. While one of them writes its pages, checkpoints and all other large work wait for it too.

The scrub, at nice 10, got 1 to 2% of a core, and had two like faults. It copied the pages of the WAL under a read that no checkpoint can pass, so the WAL grew and slowed all reads. And it read each free page under a lock that checkpoints need for every page, and the writer waits for the end of each checkpoint.

**Fix.** That work keeps the ordinary priority. So does the scrub, except while it reads, which a thread of its own does. That takes the lock only for a second look at a page that seems damaged.

**Result.** d2dd1e32 and e12ae241 ran in turn, three times each, as dev builds on a quiet machine. They played the last three phases of [that command](starved_node_is_late.md) with `--phase-secs 3`, beside four busy loops. Two of the older build's runs passed our limit of 130 s, and gave no figures.

| | Before | After |
|---|---|---|
| The whole run, s | over 130; 110; over 130 | 82; 75; 82 |
| Copies match after the backfill, s | 9.4 | 6.5; 4.1; 5.8 |
| After the index, s | 17.5 | 5.0; 5.8; 7.0 |
| After the split, s | 15.1 | 17.0; 15.4; 15.6 |
| Reads' p99 beside the index, ms | 194 | 34; 13; 24 |
| Small writes' p99 lag then, ms | 198 | 436; 204; 337 |

So the split showed no gain over the one older run that ended.

**Cost.** Where cores are short, reads and small writes get a smaller share during such work. We have not timed a node that is not starved.

**Tests.** `work_that_copies_need_in_order_to_match_does_not_give_way_to_reads` and `a_check_of_sound_free_pages_takes_no_lock_that_checkpoints_need`.
