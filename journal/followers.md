# Followers

## The problem

Every node held the fleet's secret, could write any table, and held back pruning while it was away. That does not suit thousands of edge machines that only read. [The manual](../docs/operating/followers.md) has the behaviour, and [`core/src/follow`](../crates/core/src/follow/mod.rs) the rules.

## The design

**A follower gets settled rows, and never merges.** So it needs no versions, tombstones or engine, and pruning need not wait for it. It writes them with `Database::write_settled`, which is the last step of a member's merge.

- **Its position is an outline of the fleet state:** the times of each origin, and the heads of the decrees. Tokens therefore work unchanged, in both directions. It takes an upstream's rows only if their outline covers its own, or if the fleet has sealed past what they lack.
- **A stream carries rows as they are after a commit.** A thread on the member reads the log for the keys that changed, and their values from a read that it opens between two commits. The writer does nothing for it. Each batch is encoded once, with a section for each table, and a stream sends slices of it by its grants.
- **All streams share one ring.** A stream is only a cursor, so a stalled follower costs a socket. Rounds are 4 µs apart for each stream, which bounds the system calls at 250,000 a second.
- **Anything that a batch cannot say ends the epoch,** and followers compare. That covers schema changes, snapshots, large transactions, restarts and changed grants, with one mechanism.
- **A comparison walks two hash trees** over a frozen moment and a private draft. A node begins at each key with a rare hash, so both sides cut alike without talking. The upstream builds one tree for each moment, and keeps its answers. A small result is shown as a batch, so further followers and live queries just go on.
- **A follower syncs its own log before it shows a batch.** That is the price of *forward* across a power cut, and is most of the lag that it adds.

| Option | Why not |
|---|---|
| A member without a vote | It needs the secret and every table, and holds back pruning |
| Sending the log | The follower must merge, so it needs versions and tombstones, and cannot return after a prune |
| A private fleet of one, fed by a client | Its tokens would name its own writes, and it would pay for versions |
| Sending pages | Members' files differ in layout, and pages mix tables that a grant separates |
| Hashes of key ranges that the follower chooses | The upstream scans again for each follower |
| Invertible Bloom filters | They need the difference's size beforehand, and fail at random |
| Going back to the first upstream by itself | Two followers that list each other would form a cycle again and again |

All but the last lost on paper.

## Figures

One run of 7d8fcd21 on a quiet machine of 32 cores, with `cargo bench --bench followers -- --seconds 6`. Lags are in ms.

| Phase | The upstream's p50, p99 | Its cores | What a follower adds: p50, p99 |
|---|---|---|---|
| No follower | 2.2, 5.1 | 0.23 | |
| One follower, just after its first copy of 14 s | 2.7, **150** | 0.41 | 0.8, **13.7** |
| 1,000 light followers more | 7.1, **21** | 3.55 | 4.4, **15.5** |
| Those return at once, in 3.4 s | 7.0, 60 | 3.46 | 1.9, 18.2 |

So both aims for lag are missed: 5 ms for a follower, and a tenth for its upstream. The streams take 3.3 cores, against the floor of 1.5 below. After an upstream's restart the follower was current in 2.6 s, with 1.04 MB, which meets that aim.

The earlier figures come from one run of [the benchmark](../docs/internals/benchmark.md#followers) with 4M rows, 6,000 row changes a second and TLS. Each node had one core of a machine whose load was 130, and moments did not yet keep their answers. So only the bytes and the CPU can be trusted.

| Measure | Target | Measured |
|---|---|---|
| Bytes after an upstream's restart, with 1,000 rows changed | 2 MB | 1.05 MB |
| Current again after that | 3 s | **3.5 s** |
| Lag that a follower adds at p99 | 5 ms | **12 to 757 ms,** by phase. The median was 0 to 4.4 ms |
| The first copy | | 415 MB in 18 s |
| A stream | | 257 kB a second |
| The upstream's CPU with 0, 1 and 101 followers | | 0.30, 0.30 and 0.78 cores |

In the phase after the first copy, the upstream itself lagged by up to 4.6 s. The cause was not found. The follower was then writing its new file to the same disk.

The floor for 1,000 streams is 257 MB a second, which is under 0.2 cores of AES-GCM, and one write to a socket for each stream and round. At about 5 µs each, 250,000 writes a second take 1.25 cores.

## What testing found

[The simulation](../testing/sim/src/followers/mod.rs) found two faults within 30 seeds:

- **Followers that followed each other stayed so for ever.** Each covered the other, and the timer for staleness began again with each stream. It now belongs to the follower, which asks the other upstreams for one that is at least twice as fresh.
- **A follower could claim to be fresher than it was.** It kept its claim through a rewind, and the allowance for clocks' drift grew with each turn of a cycle.

The first benchmark showed that the wrong guess was about returning, and not streaming. Sharing the tree was not enough: each of 200 followers still cost its upstream 64 ms, for reading the same leaves. So a moment now keeps its answers.

On real processes, a test that flips a byte of a running follower's file failed once in three runs. If a checkpoint met the damage first, the scrub could not begin, and dropped that error. So the follower never copied its rows again.

`meshrow-check run --nodes 5 --followers 7` passed, with 14,458 answers of followers through 28 faults of theirs. [Planted bugs](../testing/mutants/checker-bugs/followers.toml) show that its checks can fail. At first it missed a follower that trusts an old disk, since that one caught up before any client asked. So such a disk now also starts while it is cut off.

That new case then failed in CI, and the check was wrong. A follower that had been cut off since before its image was taken got the same disk back, and rightly answered as after a restart. The check now demands a catch-up if the follower was seen to gain something after the image, and otherwise all that it had shown.

Working that out exposed a real fault. The mark counted batches, and a follower that caught up from an old image counted on from there. A second, later image could then have the higher count and the older rows, and answered at once. Now a copy takes a new random id whenever it has had to catch up.

## What is left

- **A comparison reads every table on both sides,** even after a schema change that touches none of them. Trees that streams keep current would remove that, and let a follower restart in no time. A cheaper step is to save its place in the stream.
- **A follower does not return to its first upstream.**
- **`meshrow_members` is sent whole at each change.** With 900 members and 1,000 followers that is about 100 MB. Send the changed rows instead.
- A follower has no lag histogram, and the stand-in fleet gives its links no delay or loss. No test cuts its power: one replays its log onto an older file.
- There is no manifest for Kubernetes, and no panel in the dashboard.
