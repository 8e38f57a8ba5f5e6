# Fair overload

## The problem

The inbox gave the writer up to 4 MB, oldest first, and the writer works in that order. So one origin's flood stood before everyone's
writes. And the only brake was on the node that was behind, which refused its own clients: the flooding origin is not behind, and went on.

`crates/node/bench/overload.sh` shows it. Four nodes in four regions write 2,000 rows a second, and a fifth has 32 clients that each update
2,000 rows in a loop. The others' p99 lag went from 123 to 2,227 ms.

## The first design

1. **Shares** (`core/engine/inbox/shares.rs`). An origin with under 16 KiB at the writer always gets more. Others get more only while the
   writer has under 128 KiB in all, the one with least first. The rest waits in the inbox. Pulled transactions are exempt, so catching up is as before.
2. **Backpressure** (`core/engine/backpressure.rs`, `node/node/throttle.rs`). After each 64 KiB an origin asks seven members whether its own
   transactions pile up there. Shares make that question exact: only an origin that wants more than its share has a queue. Once most have said
   so for a second, it refuses all but 2,000 rows and 250 KB a second.

| Option | Verdict |
|---|---|
| Each node that is behind tells the origin | Not built. 900 nodes would open 900 connections to it, and one slow node could slow the fleet |
| A window, acknowledged as strict writes are | Not built. It takes silence for congestion, so a cut-off node would stop taking writes |
| Rate control alone, without shares | Not built. An origin at ten times the rate queues a second of work in the first round trip |
| **Writes wait in place of being refused** | Built, and taken out: it breaks the promise that a plain write never waits on another node. It is `experiments/waiting-throttle` |
| Heavy origins in the order of their stamps | Replaced. A flood's heads are always the oldest, so a modest origin got only its 16 KiB for each commit |

## Figures

Runs of 10 s on a shared machine (load 50 to 75), data in memory, the nodes not pinned to cores. Only the large differences count.

| Others' lag, p50 / p99, ms | Alone | Beside the flood | p99 ratio | Flood, rows a second |
|---|---|---|---|---|
| Before, one run | 78 / 123 | 604 / 2,227 | 18 | 360,000 |
| Shares of 256 KiB, by stamp, with waiting; one run, load 110 | 82 / 156 | 249 / 657 | 4.2 | 255,000 |
| **As built**, three runs | 85 / 145 | 186 / 334 | 2.3 | 237,000 |
| | 80 / 125 | 187 / 386 | 3.1 | 273,000 |
| | 79 / 123 | 185 / 301 | 2.4 | 313,000 |

The first two of those three runs refused nothing, so they show the shares by themselves. **The target of twice the usual p99 is missed.** The flood was
also only about what the peers could take, and not ten times that.

With the four peers on four cores, we killed one, cut the origin off, healed, and paused another, in 39 s of flood. All copies were equal 2 s
after its end, and their sum was no less than the 8.8M acknowledged changes. The origin kept its rate while it was cut off. A peer was at most 1.6M rows behind.
With waiting and no second of patience, a peer stayed within 250,000 rows except around the partition. With refusals it was 500,000 to 900,000 behind.

## Refusals hurt the wrong clients

We let two peers of three run for a twentieth of the time, while four clients of the third updated 1,000 rows each in a loop. That showed two faults.

- **A one-row insert beside the flood got 429** for seconds on end, since all clients shared one allowance. `psql` and pgbench do not retry.
- **The flood was not held.** A starved peer's pushes are dropped before they reach its inbox, so it saw no pile. It fell 350 MB behind and took a snapshot.

Now a peer says which version it holds, and the origin compares that with what it had written 2 MiB earlier. The second of patience is gone, and so is the
valve on a node that is itself behind: both conditions turn on one throttle. In the same run the backlog peaked at 34 MB and fell, and nothing was refused.

| Whom to slow | Verdict |
|---|---|
| Nobody, and rely on shares | The flood outgrows the log, and every peer takes snapshots for as long as it lasts |
| Hold the reply after the commit, in proportion to its rows | It needs no guess at the cost. But a client that times out has then written, and retries for ever |
| Each connection by its own rate | A loop around `curl` has a new connection each time |
| **Each kind of statement, before it runs, for at most 2 s** | Chosen. The bound keeps a write from depending on another node. A client that sends the flood's own statement waits with it, and a flood of many kinds gets an allowance for each |

An answer first counted for 1 s. Questions queue behind the flood, so answers came later than that and the flood burst out. A member now counts for 5 s after it last moved.

## How much a heavy origin may queue

One run each on quiet cores. The flood ran for 16 s, with the four other nodes on two cores. The rate is what six nodes took of 130,000 rows a second, offered for 5 s.

| Limit at the writer | Others' lag p50 / p99, ms (78 / 120 alone) | p99 ratio | Flood, rows a second | Six nodes' rate |
|---|---|---|---|---|
| 4 MiB | | | | 74,000 |
| 128 KiB | 243 / 340 | 2.8 | 184,000 | 63,000 |
| 20 KiB | 144 / 216 | 1.8 | 177,000 | 69,000 |

So the limit costs the peak rate 15% at most, and the two small limits are in the wrong order, so much of that is noise. It is now 20 KiB while a light origin is writing, and
128 KiB otherwise, since with slow syncs a short queue would leave the writer idle. As built, one more run gave 145 / 214, a ratio of 1.8. By the earlier runs, the origin can offer only about twice what these peers take, and not ten times.

## Wrong guesses, and what to try next

- We took 256 KiB for 60 ms of work. Narrow updates are 12 bytes a row, so it was nearer 100. The limit should be a time, from the writer's measured rate.
- The first throttle counted a write once it had run. A client that hangs up was never counted, so the engine now counts bytes too.
- A small write still waits about 20 ms at its origin and again at each peer, for the batch in progress. Let the writer end a batch for a light origin.
- The rest of the 100 ms that the median gains is unexplained. We suspect the push path, where a flood's batches leave datagrams for a stream and take
  others' writes with them.
- What the shorter queue costs a saturated writer in sorting is not measured. Neither is a fleet of hundreds in which every origin floods.
- The simulator runs the shares and the questions, but its clients do not heed the answer.

## Appendix: the rules in detail

The manual gives the ordinary case. These are the exact rules and limits, as of commit 93108e8.

### Overload

Each node shares its writer equally among the origins that want more of it than there is. An origin that writes little passes those that
write much, unless it updates a row whose insert is still queued.

A node's own writes count for the writer's time that they take, so a row with five indexes counts for more than one with none. Writes are of one *kind* if they
have the same token, begin with the same SQL, literals aside, and are of about the same size. Each kind has an allowance of a thirty-second of the writer's time, which is
about 2,000 simple rows a second. A write within its allowance waits only for the job that is running.

Kinds that want more are *heavy*. They get equal shares of the time that is left, and wait in two cases:

- Peers' writes are waiting for this node's writer.
- The fleet is behind this node's writes. A node that writes much asks seven members how much of that they hold. If most of them, and at least two, are over about 50 ms
  later than the network explains, it slows to their rate. That keeps the lag of its small writes short, although they show only after its earlier ones.
  One slow member slows nobody. A member that is cut off, frozen or stuck stops counting 5 s after it last applied anything.

After 2 s, or half of its `timeout` if that is less, a write runs whatever other nodes do.

So `psql`, `pgbench` and `meshrow import` slow down and do not fail. A write gets `overloaded` only when 256 of its kind are already waiting for nearly the whole 2 s.
If that does not slow a flood enough, the flood waits in its origin's log, and peers that fall far behind take a snapshot.

### The writer's queue

Clients' writes and peers' transactions get equal shares of the writer's time while both are waiting. A write gets 429
when the queue is at its limits. A write whose client has hung up before its turn is not run.

Peers' transactions wait for a client's write only until that counts as slow.
After a write that held the writer for over half a second, the next waits until
they have caught up and left the writer idle for an eighth of that write's time, or until they have had as long as it took.
