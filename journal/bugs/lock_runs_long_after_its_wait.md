# A lock ran its command long after `--wait`

**Found by** an independent test, run by a model, on real processes.

**How it showed.** `--wait 2` waited 25 s for a holder with a long TTL, and then ran.

**Cause.** The limit was looked at only when the holder renewed.

**Fix.** The waiter gives up at the limit, unless the holder's last renewal is overdue by the leader's clock. [A plain bound](../command-guard.md#how-long-a-waiter-waits) would have left a dead holder's lock taken for good.

**Test.** `commands::locks::a_wait_ends_before_a_slow_holder_renews_and_still_frees_an_overdue_ones_lock`.
