# A connected peer took a snapshot after a few large writes

**Found by** restoring a test that had been eased.

**How it showed.** One node made eleven writes of 9 MB. Its peer was never cut off, and took one or two snapshots.

**Cause.** A backlog of writes that are over 5 s old is applied at a fixed pace. Until it had pulled a whole transaction, a node assumed that pace for all that it lacked, however new. So it forecast 9 s for 19 MB, which its writer applied in 0.3 s. It also feared for any stretch of log beyond 16 MiB and a quarter of the file, though a log keeps 64 MiB.

**Fix.** A node expects the pace only for an origin of which it holds nothing from the last 5 s. If it lacks only newer writes, it counts on 64 MiB of log.

**A wrong test.** The test of real nodes then failed on a loaded machine, and again in one of about 30 runs on shared cores. There the peer had timed its writer at 9.6 MB a second, and had replayed for 5.2 s. It forecast 1.9 s more, against 1.1 s for a snapshot, and so took one as it is meant to.

**A second cause.** The same writes in the simulator showed that a writer which has worked for under 0.5 s is taken to apply 8 MB a second. Large values go many times faster. Now a node that lacks only new writes counts its writer's time only once it has measured it, so a slow one may turn to a snapshot a little later.

**A third cause.** An answer to a pull queues with the same peer's pushes, but only its own bytes counted towards the link's speed. In the simulator, a link of 20 MB a second passed for one of 2. Now all transactions that the peer sends meanwhile count. `a_peer_does_not_take_a_link_that_pushes_have_filled_for_a_slow_one` fails without that.

**Cost.** After a cut of under 5 s, a side now begins by pulling, where it took a snapshot at once. We have not timed that.

**What remains.** With all 99 MB in one burst, one run in five on two cores took a snapshot before the third fix. We did not trace it. By reading, a peer does so if it lacks over 80 MiB, which is more than a log keeps. It may also do so if the writer had been silent for 5 s, since that looks like a cut.

**Tests.** In the simulator, `a_connected_peer_takes_no_snapshot_for_large_writes_that_fit_into_a_log` and `a_connected_peer_takes_no_snapshot_because_its_writer_is_too_quick_to_be_timed`. The first replaces the test of real nodes, which also forbade the snapshot that a slow machine is meant to take. `a_connected_peer_takes_no_snapshot_for_99_mb_in_one_burst` has the first case's writes. Also `a_few_large_writes_of_the_last_seconds_are_replayed_however_small_the_file_is` and `writes_of_the_last_seconds_are_replayed_until_the_writer_has_proved_slow`. `write_until_both_logs_are_cut` adds no writes any more, but waits for the peer after each.
