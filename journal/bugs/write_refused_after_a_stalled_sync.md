# A write was refused just after a stalled sync had ended

**Found by** CI, where `pgbench_loses_no_update_in_any_query_mode` got `overloaded` once, on a very busy machine. Its log is gone, so this cause is only the one that we could reproduce.

**How it showed.** With one stall of the node's syncs for 12 s, that test failed in six runs of twelve with "too many writes are waiting". It has four clients.

**Wrong guess.** Starved cores alone did not show it.

**Cause.** A kind of write is refused once its oldest has waited for 10 s. After the stall, the clients of the stalled batch sent their next writes before the writer had taken those that had waited behind it.

**Fix.** Those 10 s start again when a batch that took over 2 s has been committed. Writes are still refused from 10 s into a stall that goes on.

**Cost.** If every batch takes over 2 s, up to 256 writes of a kind can wait for longer than 10 s.

**Test.** `a_wait_for_a_stalled_disk_gets_no_write_refused_once_the_stall_is_over`. The first test is unchanged, and passed 12 runs of 12 with the stall.
