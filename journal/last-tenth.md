# The last tenth of 100,000 rows a second

**In short.** Six two-core nodes still fell behind at 100,000 rows a second. No part of a row's cost is large any more, so we tried several small things. Two gave a few per cent each, and were kept. The fleet now takes 81,000 to 96,000 rows a second on 4M rows, so the target is still missed.

## Where the time goes

[One origin](sustained-rate.md#one-node-sets-the-rate) takes half of the writes. On a busy Xeon its saturated writer took about 12 µs for its own row and 6 for a peer's, and a sixth of its time for commits and pruning.
So 100,000 rows a second need 1.1 cores there, and the other core is nearly full too. To work off the burst's first second in time, both need about a fifth less.

A peer's row takes 20,700 instructions in the store, and no function has a fourteenth of them. Finding the leaf is a fifth of the writer, passes over pages a sixth, and versions an eighth.

## What we tried

| Change | Without | With | |
|---|---|---|---|
| A search begins where prefetching has led its key, signposts compare short prefixes as one word, and decoders keep their buffers. The store's µs for a peer's row, in `apply` on 2M rows, side by side | 7.15, 7.20, 7.20 | 6.74, 6.83, **7.35** | Kept. We did not time the three apart |
| Light reads leave the core of a writer that is never idle | [Below](#reads-and-the-writers-core) | | Kept |
| Longer batches. The store's µs for a row, in lots of 240, 1,000, 3,200 and 12,000 rows, once each | 7.15, 6.44 | 6.26, 5.71 | Not built. Three times as long gains 3%, and adds to lag |
| A profile-guided build. The busiest node's µs for a row | 19.9, 18.0, 20.9 | 17.6, 17.1, **22.2** | Not adopted. It needs two builds and a training run, and `cargo install` cannot do that |
| Drop pruned versions from their index lazily | | | Not built. By the profile it gains under 2%, in the code that keeps rows deleted |

We had expected longer batches to gain a tenth, and the profile a fifth. The profile came from `-Cprofile-generate -Cllvm-args=-runtime-counter-relocation -Cllvm-args=-disable-vp`, with `%c` in `LLVM_PROFILE_FILE`,
so that a node which is killed still leaves one. It was trained on the workload, `--shape 7` and `--shape wide:3`.

### Reads and the writer's core

The writer still waited 13% of the time for its core, which is about what the benchmark's reads take. Now [readers leave that core too](../crates/disk/src/writer/own_core.rs), while they use under a fifth of one and the writer is never idle.

Four nodes with 1M rows in memory were offered 85,000 rows a second for 8 s, and each answered 300 reads a second. The programs took turns on a Xeon that was nearly quiet. The second was built a few commits later.

| | Without | With |
|---|---|---|
| The origin's writer waits for a core, % | 5, 6, 6 | 3, 3, 2 |
| Thousands of rows a second | 84.1, 82.3, 81.8 | 86.2, 82.8, 84.6 |
| p99 lag, ms | 877, 659, 992 | 797, **681**, 721 |
| Reads' p99, ms | 2.4, 2.5, 3.9 | 2.4, **3.5**, 3.0 |
| The origin's readers wait for a core, % | 29, 26, 29 | **47, 54, 49** |

So a read on that node waits about 0.1 ms longer. Six more pairs ran on a very busy machine, three of them without the condition that the writer is never idle. Lag was lower in five, and twice as high in one.

## The result

The runs of the profile-guided build used `meshrow bench --nodes 6 --regions 3 --rows 4M --node-cores 2 --burst 0:30:100k --read-rate 100`, with the seeds 7411 to 7413, on 32 quiet AMD EPYC cores.
Both programs had the first change above and not the second. No older commit ran beside them, so this shows no gain over one.

| | Ordinary build | Profile-guided |
|---|---|---|
| Thousands of rows a second | 89, 96, 81 | 96, 100, 75 |
| p99 lag, s | 6.9, 2.0, 8.2 | 2.5, 1.8, 12.3 |
| p99 lag in the first second, s | 0.7, 1.0, 1.1 | 0.9, 0.6, 1.3 |

## Why one run took only 46,000 rows a second

In [that run](bad-hour.md#figures-of-2bedd4a) the host held back 380 s of CPU, and the busiest node used 1.3 cores, against 1.7 in the others. So it was probably being slowed, and was not saturated. No trace of it was kept.

We staged this by pausing three of four nodes for 0.4 s, at 55,000 rows a second. [The pace](../crates/core/src/writer/pace.rs) cut the origin's clients to 6% of its writer, and took 2.5 s to lift the limit. It measures what peers have
just applied, so it takes a stall for their speed, and then grows by only 6 to 30% a second at first. Stalls every second or two would hold a fleet well below what it can do.
That is [now fixed](bugs/flood_stays_slowed_after_a_stall.md). Its test runs in simulated time, with peers that crawl for 1.5 s. After a clean pause, with no other work to make up, that model recovers within a second.

## Wide rows and calm

Neither changed. A peer's wide row took the writer 47 µs: 37% for index entries, and 18% for expressions that SQLite computes. In calm, under half of that writer's time is rows, and the rest is commits. The engine takes three quarters as much again.

## What to do first

1. Have the pace remember the peers' best recent rate, and return near to it quickly once they have caught up. Its unit test's model needs peers that stall.
2. Find the rest of a burst's first second, in which a write cost the origin two to three times as much. One profile showed a bulk edit, the filter of a fresh load's versions being built, and new connections.
3. Trace the longest acknowledgements in a burst on 4M rows, which were 337 and 445 ms in one run. Log each turn of the writer's loop that takes over 45 ms, with its parts.
