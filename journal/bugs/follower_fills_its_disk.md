# A held read made a follower fill its disk

**Found by** an independent test, run by a model.

**How it showed.** After one long read of `data.db`, the WAL took the whole disk, and the follower could never open its directory again.

**Cause.** It neither bounded its WAL, as a member does, nor emptied it before it opened the file.

**Fix.** It keeps to a member's shares of the disk, waits when those are used up, and reclaims room with the member's code.

**Test.** `a_held_read_stops_it_before_its_disk_is_full_and_it_goes_on_once_that_ends`.
