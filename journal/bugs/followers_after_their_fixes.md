# What the fixes to followers caused or missed

**Found by** an independent test of those fixes, run by a model. All of these are open, and none has a test in this repository yet.

| How it shows | Cause | In 0.6.0 |
|---|---|---|
| Two followers that list each other serve a row that their member refuses | Once the member has restarted, each takes the other for its source | The same |
| While three followers copy over thin links, a fourth stays stale after a migration | A moment that is in use is never taken away, and an upstream keeps three | They took each other's moments, so that none got ready |
| One follower with a full disk delays the others by up to 9 s after each migration | Its tries hold all three moments | At most 2.3 s |
| `ADD COLUMN` stops a follower that has 1.5 times its file's size free | The table is rebuilt through a copy | It was altered in place, which some defaults broke for good |
| After a restart, a follower refuses a table because another upstream does | It does not save where its rows came from | It never refused a table |
| A follower that is upgraded by a boot ignores `--trust-disk` | 0.6.0 did not record whether it had ever answered | It trusted a disk that had never caught up |
| Narrowing a delayed follower's grant costs a second delay | The queue goes with the withheld rows | It kept those rows in its files |

Each fix stays, since the fault that it removed was worse: a follower that stopped for good, answered wrongly or kept withheld rows. [One other](follower_stays_on_losing_side_of_fork.md) was narrowed, because it made a follower go backwards.
