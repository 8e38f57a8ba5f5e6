# One slow write made a light client wait for seconds

**Found by** the benchmark's storm of wide rows. Small writes waited up to 7.6 s for their acknowledgement, on one node at a time.

**How it showed.** We logged the wait and the cost of each small write, in three storms on nine nodes. They cost 0.15 ms at the median. On one node a single one cost 9.7 ms, and the next second's waited 1.4 s. No other node of those runs had a wait over 0.33 s.

**Cause.** A [kind of write](../fair-by-cost.md) pays for what it costs with a wait. While peers hold the pace at its floor of 1%, each millisecond beyond the first counts 200 times. So 9.7 ms come to a debt of 1.74 s, of which 0.3 are allowed, and 26 ms come to the most, 5 s. A kind in debt waits behind the flood, for up to 2 s each time. But a write's cost is the writer's CPU time, which also counts chores that happen to fall on it, and time that a virtual machine's host takes. We did not find out which of those the 9.7 ms were. Nor did we see a wait of 7 s again.

**Fix.** After a small write, a kind is excused what its next costs beyond a millisecond, up to 100 ms in 10 s. So a flood whose writes are slow gains one write, and one that mixes slow and quick writes gains at most 1% of the writer for each kind.

A write that goes through SQL must first merge the rows that earlier writes have left waiting, and was charged for that too. That time now falls on all clients together.

| [`outlier.py`](../../experiments/storm/outlier.py), unoptimised builds side by side on a busy machine | p90, ms | Longest, ms |
|---|---|---|
| Before | 757, 1,162, 563 | 1,895, 2,003, 1,440 |
| Before, with no slow write | 17, 20, 11 | 114, 62, 38 |
| After | 19, 16, 16 | 145, 67, 112 |

In three storms with the fix the longest acknowledgements were 161, 170 and 233 ms, against 446, 1,416 and 117. But those runs were not alternated, and their host was so quiet that no small write cost over 2.2 ms. So they do not test it.

**Wrong guess.** We first blamed that merge, but none of about 1,500 small writes on the two slowest nodes of each storm had made one. The same debt could explain [the slow acknowledgements beside a large update](../cost-of-the-fixes.md#the-bad-hour), where reads stayed quick. That run has no trace.

**What is left.** Small writes' lag in those storms was still 0.6 to 1.0 s at p99, nearly all of it after the acknowledgement. The flood has 20 to 30 kinds, whose writes mostly cost under a millisecond, so their allowances escape the pace.

**Tests.** `small_writes_do_not_wait_in_a_storm_because_one_of_them_happened_to_be_slow` in `crates/core/src/writer/tests.rs`, and `a_write_that_must_first_merge_the_waiting_rows_counts_that_time_apart` in `crates/store/tests/store/evaluated.rs`.
