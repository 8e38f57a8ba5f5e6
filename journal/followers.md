# Followers

## The problem

Every node held the fleet's secret, could write any table, and held back pruning while it was away. That does not suit thousands of edge machines that only read. [The manual](../docs/operating/followers.md) has the behaviour, and [`core/src/follow`](../crates/core/src/follow/mod.rs) the rules.

## The design

**A follower gets settled rows, and never merges.** So it needs no versions, tombstones or engine, and pruning need not wait for it. It writes them with `Database::write_settled`, which is the last step of a member's merge.

- **Its position is an outline of the fleet state:** the times of each origin, and the heads of the decrees. Tokens therefore work unchanged, in both directions. It takes an upstream's rows only if their outline covers its own, or if the fleet has sealed past what they lack.
- **A stream carries rows as they are after a commit.** A thread on the member reads the log for the keys that changed, and their values from a read that it opens between two commits. The writer does nothing for it. Each batch is encoded once, with a section for each table, and a stream sends slices of it by its grants.
- **All streams share one ring.** A stream is only a cursor, so a stalled follower costs a socket. [Threads of their own](#sending-to-a-thousand) go round the sockets.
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

All lost on paper.

## Going on after a break

At first every break cost a reading of all tables on both sides, which is 2.6 s for 4M rows.

| Option | Outcome |
|---|---|
| Name the tables that nothing has touched | Under load, every large table is touched all the time |
| Carry the stream across a schema change | A second way to change the schema, and no help after a large write |
| Keep the trees current | Each batch would rehash its leaves, on both sides, for a rare event |
| **Make a patch from the member's log** | Chosen. The follower names its place, the log says which keys have changed since, and the moment gives their rows |

A table is still compared if it was altered, or had over 50,000 row changes. The log is trusted only back to the last commit that it does not explain, such as a snapshot. A follower may claim any place, and patches are shared, so one begins only at a place that the member has noted itself. Tests count the tables that are read: none for a new index, and one for an added column or a large write. The time was not measured.

**The first version lost rows.** A transaction with both DDL and writes has its rows in the decree, and the patch read only ordinary rows. The comparison had hidden that the stream does the same. An independent fuzzer found it within minutes.

A follower that stops cleanly leaves its place in a file, and goes on from there with no comparison. After a crash it compares. Its log could hold the place, but a pause must forget the place for good, and replaying from an earlier one would show older rows.

An upstream encodes each batch once, and keeps recent ones in 1/32 of its memory budget. A follower that falls out of those compares. A member then reads only the tables that were altered or had over 50,000 row changes, and a follower reads them all. Followers that return together share that reading.

## Returning to the first upstream

Two followers that list each other must not both return, or they form a cycle until they find themselves stale.

| Rule | Fault |
|---|---|
| Return to one that is no further from a member | A follower that fell back on a member never returns to its region's follower |
| Each beat names the whole chain | Exact, but more protocol |
| **Return to a member, or while nobody follows this node** | A middle tier stays where it fell back |

It asks beside its open stream, so a dead first upstream costs nothing. An upstream now waits up to 500 ms for writes that a newcomer has already shown, since one that comes straight from a member is nearly always a little ahead.

## Sending to a thousand

| Design | A profile of the sending, on a busy machine |
|---|---|
| A task for each stream, on the clients' threads, with batches 4 ms apart | Not taken. Each read waited behind 250 streams |
| The same tasks, on threads that give way | 60% in the program, spread over some thirty layers of futures and hyper |
| **A loop over the sockets, after hyper has sent the head** | 39% in the program, and 61% in the kernel |

The loop needs no pacing, since each socket gets all that has come since its last turn. It takes three quarters of the cores at most, and about 9 µs for each write to a socket, against about 13 at first. Idle priority for its threads gained nothing, in one run on eight cores. Only the first and the last were timed on a quiet machine, and not alternately.

`meshrow_members` went whole to every stream at each change, which is 100 MB for 900 members and 1,000 followers. Streams now get the rows that differ.

## Figures

`cargo bench --bench followers -- --seconds 6` on a quiet machine of 32 cores: one run of 7d8fcd21, and the range of three of 462f6478. Lags are in ms.

| Phase | Commit | The upstream's p50 | Its p99 | Its cores | What a follower adds: p50 | p99 |
|---|---|---|---|---|---|---|
| No follower | 7d8fcd21 | 2.2 | 5.1 | 0.23 | | |
| | 462f6478 | 2.4 to 2.7 | 5.5 to 6.9 | 0.25 to 0.31 | | |
| One, just after its first copy | 7d8fcd21 | 2.7 | 150 | 0.41 | 0.8 | 13.7 |
| | 462f6478 | 2.7 to 2.8 | 7.6 to 10.5 | 0.36 to 0.42 | 0.7 to 0.8 | 3.6 to 5.5 |
| 1,000 light followers more | 7d8fcd21 | 7.1 | 21 | 3.55 | 4.4 | 15.5 |
| | 462f6478 | 5.0 | **14 to 39** | 2.7 to 2.9 | 2.4 to 3.3 | **11 to 16** |
| Those return at once | 7d8fcd21 | 7.0 | 60 | 3.46 | 1.9 | 18.2 |
| | 462f6478 | 4.7 to 5.1 | **113 to 159** | 2.8 to 2.9 | 1.2 to 1.4 | 12 to 25 |

- **One follower** now meets 5 ms in two runs of three. It finishes the checkpoint of its first copy before it answers. That checkpoint shared the upstream's disk, and is the likely cause of the 150 ms. The first copy takes 15 to 19 s, against 14.
- **A thousand miss both aims:** 5 ms for a follower, and a tenth for its upstream.
- **Their return got quicker and harsher.** All are back in 2.0 to 2.3 s, against 3.4, and the upstream's p99 meanwhile has doubled. The cause was not traced. Handshakes and comparisons still run on the clients' threads.
- After an upstream's restart the follower was current in 2.8, 2.8 and **3.9 s,** with 1.0 to 1.1 MB. The aims are 3 s and 2 MB.

The benchmark overstates these by an unknown amount. Over loopback the sender also does the receiver's TCP and wakes it, and the probes share their process with the light followers.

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

The test of a stalled follower once found that it had received 30 of the 40 MB written. We blamed patches from the log, wrongly. In 24 runs, `ss` showed up to 17 MB waiting in one socket of the stand-in fleet's relay, and 8 MB more in two others. That kernel lets a receive buffer grow to 32 MB. The follower had only read what was sent before its upstream could see the stall, which was 26 MB in one run and 1 MB in 20. The relay now fixes its buffer's size, and the test is unchanged.

## What is left

- **1,000 followers miss their aims.** First put the light followers on another machine, to learn how much of that is the benchmark. Then pace the handshakes.
- After an upstream's restart or snapshot, and after a follower's crash or pause, a comparison still reads every table. So does a follower's follower after a schema change.
- The stand-in fleet gives a follower's links no delay or loss.
- No test follows over HTTP/2, which only a proxy would use. Such a stream stays on the clients' threads.
