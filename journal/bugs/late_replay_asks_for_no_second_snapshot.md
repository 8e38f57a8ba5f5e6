# A late replay asked for no second snapshot

**Found by** the simulator, in seed 770017. It has not been staged on real processes.

**How it showed.** After a partition, a node whose disk took 80 ms to sync was still behind 30 s after the heal.

**Cause.** The node saw that its replay would end late, and asked for a snapshot. Its only donor was busy, so none came. The node then threw away what it had measured,
and with it the size of a snapshot and the time at which the replay began. It never judged the replay late again.

**Fix.** A failed search keeps the forecast. The replay has 5 s to itself before the next search, as it had before the first.

**Cost.** A node that is late, and can get no snapshot, asks every 5 s.

**Test.** `a_replay_that_is_still_late_asks_for_a_snapshot_again` in the simulator fails without the fix.
