# The write path of a whole node

## The problem

At `fdb5d44` the store alone took 11 µs for a row change and a whole node 31 to 43, against a target of 25. A burst of 60,000 rows/s
queued for 5 to 7 s, a load of 4M rows took 64 to 79 s, and one local write had waited over 5 s.

`experiments/node-cost/run` gives each node's CPU by thread. *Quiet* below is a 32-core AMD EPYC machine with one disk and no other work.
*Busy* is the same kind at a load average of 60 to 140, where one program's runs differ by a third; variants there ran at the same time.

The first finding was about the measuring. Every node of a small fleet is also an origin, which commits and syncs for each write, and
two are relays. A node of a large fleet is almost never either. With the writes kept to other nodes, such a node took 31 µs on disk and 19 in memory (busy, one run each).

## What a local write waits for

| It can wait behind | For how long |
|---|---|
| A peer's transaction that has begun, with its commit and checkpoint | All of it. This is the bound |
| A second one, taken into the same batch after the write had run | No longer: a batch that owes a reply ends before a transaction over 16 KB or a schema change |
| Peers' small transactions | 12 ms of them on a quick disk, or 2 ms if it came first |
| Its own node's other long writes, and the time then owed to replication | No longer, if it is small: the checker saw 7 s. After a long job each waiting write is tried with a limit of 1,000 rows, on an account of its own. One that goes over keeps its place |
| A refusal, for as long as the node is 4 MB behind its peers | No longer: it kept one starved machine's clients out for 43 s. The node now takes 2,000 rows/s, and refuses only more than that and requests over 64 KiB, so a fleet that loads in bulk is still held back |
| Its own node's slow statement | All of it, to keep a node's writes in series |
| The install of a snapshot | See [catch-up](catch-up.md) |

`experiments/node-cost/behind-large` gives a node a fifth of a core and a backlog of sixteen transactions of 20,000 rows, and writes one row at a time to it.

| | One-row writes taken | The longest, s | Mean time of a large transaction, s |
|---|---|---|---|
| `fdb5d44` | 3 of 322, 1 of 419, 3 of 361 | 2.3, 2.6, 2.3 | 1.2, 1.4, 1.3 |
| Now | 21 of 21, three times | 2.3, 2.2, 2.4 | 1.3, 1.5, 1.5 |

So the refusals were the larger fault, and our first run of this hid them by not counting them. The longest wait is still 1.4 to 1.7 times the mean
transaction. We take the excess to be the writer's share of a checkpoint, and did not confirm it.

The first line stays, so a transaction of 2M rows, or a starved machine, can still hold a write for seconds. The ways around it all fail:

- **Run the write in the middle.** It would see half a transaction, and could not be committed without showing that half to readers.
- **Roll the peer's back and try later.** It needs one unbroken stretch in the end, and a write that comes at its start waits just as long. Without that stretch, a write a second would stop replication for good.
- **Apply it to a private copy, and commit the pages.** The pages are about half of the cost, and the copy needs its own versions. Not built.

## Where the time goes

No function but `memmove` (8 to 15%) has a tenth of the writer. It waits for memory: each row copies two or three cold pages, and after 20 ms of sleep little else is warm.

| Option | Result | |
|---|---|---|
| Sort a batch by key and skip overwritten updates, 1,200 rows | Quiet: 10.4, 9.0, 9.0 µs against 10.3, 9.4, 9.3. Busy, median of six: 12.0 against 13.0 | Kept, from 16 KB |
| The same, 120 rows | Quiet: 13.5, 12.8, 12.2 against 12.8, 10.7, 12.3 | Not used |
| The same, 3,000 rows, with the sorting untimed | Busy: 14.6, 13.7, 12.7 as they came; 12.9, 10.9, 11.2 by key; 10.8, 10.0, 9.8 coalesced too | Why we built it |
| Batches that grow with the backlog, to 80 ms, and a client's with its wait | Fewer syncs. The store's own cost is level: 10.7, 10.4, 12.3 at 1,000 rows and 9.0, 11.1, 11.1 at 8,400 (busy) | Kept |
| mimalloc, for SQLite too | Allocation went from 12% of a busy origin's writer to about 6% | Kept |
| Its huge pages | Writer's seconds for a load of 1.2M rows: 17.9, 18.6, 19.8 against 22.7, 21.3, 20.2, but 55 MB more memory, and 233 MB in a larger load | Off |
| Its returning memory at once, or after 25 ms | 41% and 18% more of the writer's time in a load (one run each) | 200 ms |
| A page cache of our own (`experiments/page-cache`) | Writer's seconds for a load of 3M rows: 57.3 small and 58.6 large, against 58.4. Paced: 15.6 µs small and 16.5 to 18.2 large, against 15.5 (busy, one run each) | Lost |
| Prefetching a mapped page whole; gathering versions in place; freeing a request on its client's thread | Not measured apart | Kept |
| Log segments written beforehand; `O_DIRECT`; both, with `O_DSYNC` | CPU for a sync of 6 KB: 225, 231 and 198 µs against 287 (busy, one throwaway run). At most 0.7 µs a row | Not built |
| SQLite's build flags | `cargo install` loses them. We set the allocator and the statistics when the program starts, and measured no flag | Not tried |

A node that only applies now takes 19 to 24 µs on the quiet machine: the writer 13 to 16, checkpoints 3 to 4, the engine and network 2 to 4.

Against the `baseline` tag, in turns, with three nodes and 1M rows on a busy disk, the node that took no writes used 35, 26 and 25 µs against 95, 77 and 92.

## The origin

At 6,000 rows/s an origin's writer takes 28 to 44 µs for each of the fleet's rows, mostly because it syncs for each write. In a burst a row of its own costs about
twice a peer's. We had expected parsing and savepoints. Statements are cached, and savepoints barely show: it is the workload's lookup of a route, a trigger, and a temporary table for each `CHECK`.
The node that makes half of a burst of 60,000 rows/s has its writer fully busy, so a few per cent decide whether p99 is 0.9 s or 2.4.

A bulk edit of 5,000 listed keys finds all of its rows before it changes one. That looked like a slow statement, so it was stopped, run again in a
workspace and then applied. A long statement now gets time for its list: lag went from 246 to 145 ms at the median, and from 891 to 174 at most (busy, eight edits each).

## Loading

This still misses: 91, 79 and 83 s for three nodes on one quiet disk. It is no better than before, though the side table has gone.
Random keys dirty a leaf of the table and one of an index for most rows, and a commit's pages far outgrow the processor's cache. A quarter of the
writer's time is SQLite walking, summing and copying them cold, and a node writes about 6 KB for each row. One writer thread is the limit: it was running 85% of the time.
A load in key order should be several times quicker ([other shapes](past-runs.md#the-store-alone)), and we left the driver's order alone.

## Large values

An origin kept a value in the effect, in the previous effect and in a growing buffer. It now goes from the effect straight to a file.

| Peak heap, MB, one run each | Origin | Receiver |
|---|---|---|
| Four values of 60 MB made in SQL, at `fdb5d44` | 401 | 248 |
| The same now | 258 | 223 |
| One sent as a JSON parameter | 286 | 145 |
| Four sent so | 575 | 220 |

SQLite holds two or three copies of a row, and a request is held whole, as text and then as values. Going lower needs parameters that stay in a file.

## Wrong guesses

- **That SQLite's cache was the trouble in large batches.** Changed pages do push out every clean one, down to the roots. But a cached page that has gone cold costs as much as copying it again.
- **That a larger batch is cheaper for each row.** Only its sync is.
- **That sorting would take a fifth off a burst,** as the first trial on the busy machine said. On the quiet one it is about 3%.
