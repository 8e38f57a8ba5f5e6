# A node that was killed did not start on a full disk for the log

**Found by** staging a suspicion, after `a_log_on_a_small_disk_of_its_own_keeps_to_that_disk` had failed once.

**How it showed.** The log had 6 MB in one segment, and another program had the rest of its disk. After a kill, the node refused writes for good.

**Cause.** The last segment may go only once the file has saved the fleet state at its end. Recovery saves that, but it waited for room first. The next segment's header needed room too.

**Fix.** If the tables have room, they take the rest of the log before it is cut. On a full disk a new segment is an empty file, which gets its header with its first batch.

**Test.** `a_log_of_one_segment_is_cut_when_its_disk_is_full`.

**The first test probably failed for another reason.** We had blamed the header, but opening the log frees its padding, which is room enough. That test filled the disk while the node ran. When we did so slowly, the node cut
its log to 32 bytes meanwhile, and the other program took that room too. That was [another bug](log_gives_its_room_away.md).
