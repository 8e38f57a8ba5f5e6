# Thousands of waiting strict writes

**In short.** The engine walked every waiting strict write at each of its turns. They are now ordered by deadline. Each is still asked about by itself.

## The problem

A stress test had 8,000 connections make strict writes on one node. Its engine was 90% busy, against 10% for plain writes, and peers' writes showed there after 530 ms at p99, against 167. A profile showed `Strict::tick` and `Strict::deadline`.

## Options

| Option | Verdict |
|---|---|
| **A set of deadlines beside the map of writes** | Built. Due writes are handled in the order of their tickets, as before. So the same messages leave in the same order, and every simulated history stays as it was |
| One question for the newest write, whose answer covers the earlier ones | Not built. Each question also carries the position that its write read, and a later write's need not cover an earlier one's. A large write would also hold up the small ones before it |
| One question for the writes of 5 ms, while many wait | Not built. It needs the union of their positions, and changes what the simulator must check |

## Result

One run of that test on a busy machine gave a p99 of 205 ms beside strict writes, and 189 beside plain ones. The engine was 41% busy.

`cargo bench --bench stalls -- strict --seconds 4` is harder. Each build ran once, on four cores of a busy machine and without link-time optimisation. The old one had 9,500 writers, and the new one 9,800.

| The writers | a3abdb46: a peer's lag at p50 and p99, ms | Its engine | Now | Its engine |
|---|---|---|---|---|
| There are none | 49, 56 | 3% | 49, 53 | 3% |
| All wait for a paused node | 57, 1,192 | 81% | 49, 55 | 12% |
| Each writes again once it is confirmed | 2,645, 4,049 | 74% | 57, **616** | 27% |

## Asking less often

The last row misses. In another such run the node sent ten frames for each write, and its own writes reached a peer 0.9 s late on average. So the questions seem to delay the writes that they ask about, which brings more questions.

[We tried](../experiments/strict/spaced-retries.patch) to lengthen the first retry by 0.1 ms for each waiting write. By then the machine was quieter, and the old code did not jam.

| With 9,500 running writers | A peer's lag at p99, ms | Engine | Writes in 6 s | Their p99, ms |
|---|---|---|---|---|
| As it is | 173 | 91% | 164,000 | 442 |
| With the patch, twice | 153; 190 | 56%; 53% | 150,000; 131,000 | **1,146; 620** |

It spares the engine, but a lost question then costs its write a second. We left it out. It was not run on a machine as busy as the first.

## What is left

Each write costs a question to three peers or more, repeated after 100 ms, and their answers. In a large fleet whose strict writes cannot be confirmed, 10,000 of them ask 24 peers each every second. That was not run. The third option would cure both that and the jam.
