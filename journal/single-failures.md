# Seven tests that failed once

**In short.** Seven tests had each failed once or twice, mostly on an overloaded machine. Running them again found nothing. Varying their input and reading their logs explained four, and left three untraced at the time.

Each had failed once or twice, mostly on a machine at a load of 200 or more. For four of them no output was kept.

## What we tried
| Stress | Runs | Failures |
|---|---|---|
| All seven at once on six cores of a busy machine | 72 | None |
| Random nodes stopped for 0.1 to 2.5 s | 58 | One, of `the_holders_of_a_strict_write…` |
| Every third sync delayed by 0.7 s, with `strace` | 5 | None |
| One core, shared with six busy loops | 4 | One, of `compacting_gives…` |
| Twelve cores at high priority | 8 | None |

Plain repetition found nothing. Varying its input, with a script, found two races in three minutes.

## Each test
| Test | Finding | Change |
|---|---|---|
| `backups_and_joiners…` | In 42 runs with other sizes and lengths, no backup and no snapshot had a deleted value. But a node that joins before the first seal may replay the log, and then has them. And the donor's own file has them only after a checkpoint. Both showed only with less data than the test's | It waits for both |
| `compacting_gives…` | A starved peer took over 30 s for the two transactions that set the case up. The test also assumed the peer's checkpoint | It waits until both files hold the rows |
| `two_halves…` | The planner took the pushes that had queued during the cut for load, which ruled a snapshot out. That is by reading. It did not recur | [The planner](merging-in-step.md) leaves those out |
| `forks_that_overlap…` | Its output shows an update of a quarter of the rows past its 30 s limit, at a load of 280 | [Traced later](short-of-cores.md) |
| `the_holders_of_a_strict_write…` | Not traced. A retirement was offered to the voters, and was undecided 10 s later, while the engines ran. A stalled disk fits, but so might a fault in consensus. Our own failure was another: with its voters paused again and again, a node refused with `no_majority` | None |
| `a_peers_small_change…` | It failed again in CI: compaction found 123 MiB free, and needed 134. It left out the room that the WAL still held from the last write, unless the writer happened to cut that meanwhile. A script gave the same refusal | A compaction that is short of room first cuts the WAL. `compacting_uses_the_room…` failed 3 of 7 runs before, and none of 18 after |
| `a_log_on_a_small_disk…` | It failed again in CI, at a load of 246: a write of 62 MB took over 30 s once there was room. By reading, the writer sees new room within 20 ms, but the node has dropped the write and must fetch it again. A release build took 0.7 to 1.5 s for that, however long it had waited, so no timer is to blame | None |

`a_round_of_faults…` has also broken `local` on a starved machine. With its four nodes and its checker on one core it passed twice, and no plain write of the first run took over 1.6 s. With twelve busy loops
on that core it failed. Every write that took over 5 s then had the workload's slow statement, and ran at about a twenty-fifth of the machine's speed. Cut-off nodes answered within 0.33 s. We changed nothing.

We cannot show that the first two findings were the causes of the original failures.

## Next
- Have a node log the phase and the answers of a request that ends undecided. The logs could not tell a stalled disk from a stalled vote.
- Keep a transaction that waits for room in its staging file, so that it is fetched only once.
