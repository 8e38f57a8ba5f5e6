# Who lags, and why

## The problem

A model tried 0.5.0's status page in a browser, as an operator would.

- A node that lacked one write of 500,000 rows was green for 36 s. Being behind meant lacking 2,000 transactions.
- A node that lacked a large update called itself up to date, since most voters lacked it too. It listed the nodes that had it as behind, since their reports waited behind that update.
- A joiner that gave 503 was green once it had been admitted, and no outage had a duration.
- Status told a cut-off minority to run `retire --force`, which would fork the fleet. That node's backup said nothing of its age.
- A region's tile kept an outage's lag for minutes, selected text froze the list of nodes that are down, and a steady p99 of 1.3 s stayed green.

## The measure

| Option | Fault |
|---|---|
| Count transactions | One may have a million rows |
| Staleness | It covers only what most voters hold |
| Infer it from a peer's late reports | To a node that lags, all others are late |
| **The time since a peer's summary first showed what the node still lacks** | It starts only when the node learns of the write, so it is a lower bound |

Only the node itself takes that measure, and no two clocks need to agree. The cause is the place where the oldest lacked transaction waits. The guess from late reports is gone.

## Telling the others

These counts are computed for 900 nodes and a scrape every 30 s. None was measured.

| Option | Messages a second in calm | Fault |
|---|---|---|
| Put it in reports | None more | They pass through the writer, which may be what hangs, and come every 45 s |
| Status asks every node | 54,000 | Every node connects to every other |
| **A node in trouble tells the voters, and status asks two of them** | 120, and none if unwatched | Status on a node that is no voter can wait for a round trip, up to 500 ms |

While all 900 are in trouble, each voter gets 900 messages a second. The messages need format 6. Before that, or if no voter answers, status says that it cannot tell.

These messages leave even a node that has no engine, so that one with a failed disk can say so. The first version let them count as a sign of life, which would have kept such a node's relay duty and leases. Reading found that before it ran.

## Why a writer is slow

| Option | Fault |
|---|---|
| Time each phase in the writer | It costs every batch, must follow every change to the writer, and a phase that hangs is never counted |
| The kernel's pressure files | They cover the machine or the control group, and not the writer |
| **Look at the writer's threads in `/proc`** | Chosen. It needs Linux, and knows the threads by their names |

A node looks only once it has waited a second for its writer, and then 20 times a second. `syscall` tells running from a sync and from a read or a page fault. `schedstat` tells work from a wait for a core. A node that keeps up pays only for one look at its peers' summaries twice a second. We profiled one that was seconds behind among 899 stand-ins. Its clients' threads, on which the looks run, and the account of what it lacked took 1.2% of its CPU. Nobody asked it for status meanwhile.

## Force

Status gives the command only if the missing voters are no majority. Otherwise they may be deciding without this node, so it points to the network and to the manual. A backup from a cut-off node still succeeds, since it may hold the only copy of some writes, but it warns.

## Staging lag

Tests stage `link`, `large_transaction`, `sync`, a joiner and a failed disk on real processes. They wait for the right words, and do not time the 10 s. Another stages `core`, with two busy threads on the core of a writer whose priority is low. `cpu` and `cold_pages` have only a test of the rule: on a busy machine the first rightly turns into `core`. `dependency` and `snapshot` have none. A peer that shows a write also shows what that depends on, which is older and so gives the cause. So `dependency` is named only while no peer shows the missing write.

[On 900 real nodes](bursts-at-900.md), nodes gave `core`, `cpu`, `sync`, `link` and `snapshot`. A healthy node that was no voter named the first two stragglers 6 s after the burst began, and 30 a second later. Three of those seconds are the least that counts as behind. Time that a virtual machine's host takes shows as `core` or as `cpu`, and has no name of its own.

The first tests sent 10 MB over 0.1 Mbit/s, and failed twice in ten runs on a starved machine. Connections timed out on so thin a link. They now send 40 MB over 1 Mbit/s.

## Absences that overlap

We expected that pruning stalls while some member is always away. It does not. In the simulator, two of ten members were always cut off, each for 100 s, and every other one restarted meanwhile. Pruning trailed by 312 to 419 s, and that did not grow.

So it trails by three to four absences, and the aim was one. Each of [the three rounds of reports](../docs/internals/pruning.md#three-rounds-of-reports) waits for whoever is away when it begins. The later two guard against late writes, and were not changed. Pruning does stall if the absent members are [retired one after another](bugs/overlapping_silences_stall_pruning.md).

**One absence cannot be reached with one prune point.** Let A be away from T to T + D, and delete a key just after T. Let B leave just before A returns, and stay away for D. Near the end of that, B inserts the key without knowing of the delete. So the tombstone from T is needed until T + 2D, and every node that prunes by time alone must keep all later ones too. Trailing by one absence would need a prune point for each origin, in every stored era. Getting from three or four to two would need the rounds that guard against late writes to go. We had no proof for either, and a revived row is far worse than a late tombstone, so nothing was changed.

## What a node is doing

One list has slow queries, streams and PostgreSQL sessions, so that `pg_stat_activity` also shows clients of HTTP. A read joins it only when it leaves its client's thread, so quick ones pay nothing. A session pays a lock and a copy of its SQL for each statement. Cancelling a stream drops its source from outside, since the client that most needs cancelling reads nothing, and its stream is never polled.

## What is left

- A paused, a killed and a cut-off node are all "out of reach". A refused connection would tell the second from the others.
- Bytes are counted only once they have arrived.
- A joiner's own health still names `retire --force`, wherever it is, and so does each half of a fleet whose voters are split evenly.
- No test covers a fleet at format 5, the age of a region's lag, the kept focus or the colours' contrast.
- What status and the lists of troubles cost a voter among 900 nodes has not been measured.
- Writes over HTTP and reads that wait for a token are not listed. A resumed subscription shows its id, and not its SQL.
