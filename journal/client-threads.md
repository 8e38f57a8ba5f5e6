# Where a client's query runs

## The problem

Proxies make point reads by the thousand, and the target is three times Corrosion's rate. A point read is about 10 µs of
SQLite, so one hand-off between threads costs as much as the query. But a query can also run for a minute, and must not
hold up anyone else meanwhile. The node cannot tell which kind it has from the text.

## Running the query

| Option | Verdict |
|---|---|
| Every query on a blocking thread | Two wake-ups for each read. Not built on its own: it remains the path of slow and unseen queries. |
| Every query inline, restarted on a thread after 1 ms | Not built. SQLite looks at the clock only between instructions, and `count(*)` of a large table is one instruction. Each such query would stall its neighbours. |
| **Inline only if its shape has been quick** | Chosen. The shape is the text without its literals. A slow run sends the next four to a thread. |

Reads have no effects, so restarting one is safe. A query that was quick and turns slow costs its neighbours 1 ms, once.

A result is collected whole before any of it is sent, in a temporary file past 1 MiB. Streaming from an open cursor would
give the first row sooner, but a client that stopped reading would then hold a read open and make the write-ahead log grow
without bound. It also means that a failure always gets its own status. The price: the first byte of a 1M-row, 89 MB result
came after 0.76 s, and the last after 0.90 s. The node's anonymous memory did not move (79 MB). Unread results could then
fill the disk, so they share an allowance, which the first version lacked.

## Sharing the threads

The first version served clients on one work-stealing runtime. One connection made 20,000 reads a second, and 32 made only
37,000. A profile put 32% of the time in waking threads and switching to them.
Fewer workers were no slower, and much cheaper.

Measured with 32 closed-loop connections on 500,000 rows, 3 s a run, on 32 cores shared with other work (load average 70
to 90), so the rates are low and only the comparison counts:

| Design | Threads | Reads a second | Node's CPU a read |
|---|---|---|---|
| Shared workers | 1 | 23,000 and 31,000 | 18 to 23 µs |
| Shared workers | 4 | 25,000 to 32,000 | 28 to 37 µs |
| Shared workers | 8 | 25,000 to 36,000 | 39 to 44 µs |
| A runtime for each thread | 4 | 38,000 to 49,000 | 22 to 27 µs |
| **A runtime for each thread** | 8 | 55,000 to 61,000 | 26 to 28 µs |

So a connection stays on the thread that had the fewest when it came, [unless it only writes](origin.md#gathering-writers-and-the-cache). Threads start only as clients do, which also
keeps an idle node small. The loser is `experiments/shared-workers`. What it gives up: one HTTP/2 connection uses one
thread however many requests it carries, and busy connections can end up together.

## Wrong guesses

- I expected SQLite's process-wide locks to be the limit. Mapped reads and turning off its allocation counter came first,
  and left the shared runtime at the same rate.
- The measured variant used current-thread runtimes. The PostgreSQL interface needs `block_in_place`, so each is a
  multi-thread runtime with one worker.
- With no other worker to take over, hashing a large keyed write or encoding a large reply stalls a thread's other
  clients. Both now step aside above 64 KiB.

## The tail at 20,000 reads a second

The target is p99 1 ms and p99.9 5 ms. We had 2.6 to 3.3 ms, and 6 to 14 ms in a burst, with no known cause. These runs had three
nodes with 4M rows on a 32-core virtual machine, 8 to 12 s each. Times are p99 / p99.9 in ms.

| Node | Driver | No writes | 6,000 rows/s | 60,000 rows/s |
|---|---|---|---|---|
| As it was | As it was | 2.3 / 3.6 | 2.1 / 3.4 | 17 / 57 |
| As it was | One thread for each 5,000 reads | 1.2 / 2.5 | 1.3 / 2.2 | 153 / 174 |
| With the two burst fixes below | The same | 1.2 / 2.4 | 1.4 / 2.7 | 1.7 / 4.3 |
| The same, 8 client threads | One for each 1,500 | | 3.9 to 4.4 / 5.2 to 7.5 | 3.1 to 6.5 / 5.7 to 9.6 |
| **The same, 16 client threads** | The same | | 1.2 to 1.7 / 2.3 to 3.2 | 2.5 to 2.7 / 5.0 to 5.4 |

The first three rows are one run each. In three more, the machine's host withheld about a core or more, and p99 was 2 to 20 ms with either
node. The last two rows are three runs each.

- **The steady tail was never the writes.** It was the same with none. So the suspects that we began with were innocent: the WAL's
  locks and length, and readers dropping their cache at each commit.
- **Nearly half was the driver.** A read passed through four of its threads, and waking one costs about 0.1 ms here. Now one thread
  times, sends and checks it. The driver's own lateness is still 0.3 to 0.5 ms at p99, and counts.
- **In a burst, two things fed on themselves.** They were fixed together, so we cannot say which mattered more. One run that lost its
  core looked slow, and sent that query's next runs to other threads, which had to be started and made the machine busier: 120
  client threads where there are now 33. A query now earns credit, and needs eight slow runs to lose it. And every full
  checkpoint truncated the file to its own length, while readers waited on the map's lock.
- **Busy connections gather on one thread.** More driver threads made the tail worse, which gave this away. Our reading is that a pool
  reuses the connection that answered last, and that is most often one on the slowest thread. With four threads on four cores p99 was 3 to
  13 ms. The default is now four threads for each core, up to 32, which leaves the balancing to the kernel. Moving a connection off a
  thread that is behind would be the whole cure, and is not built.

Two things did not help:

| Tried | Result |
|---|---|
| Short scheduler slices for client threads, so that they pre-empt the writer | No gain seen. With four threads on four cores, p99 was 10 to 13 ms with them and 3 to 13 without, at a slightly higher priority. They remain for machines of one core, where they were not measured. |
| Spinning before SQLite's mutex around the WAL's locks | 2 to 3% of reads sleep on it on a busy machine, and as many did after: its holder had lost the core. |

With that default, p99 was 0.8 to 1.0 ms at 6,000 rows/s; [the figures](past-runs.md) have the rest. What is left is flat. A read of the mix costs the node about 90 µs here, no function has a tenth of that, and the median is 0.4 ms,
most of it three wake-ups.

## Reads when the disk fails

- **A damaged file is set aside under running readers,** and a connection that opened just then saw an empty file: "no such table".
  Closing the gate first is not enough, since a read may have passed it. The pool is withdrawn, and each read checks that when it ends.
- **A node that starts on a full disk cannot recover,** and an ordinary reader needs 32 KiB for the WAL's index. A reserve file to delete
  would be taken by whatever filled the disk. So those readers keep the index in memory, and are withdrawn before anything writes.
  If the log is ahead of the file, the node cannot tell whether it once showed those writes, and answers nothing.
- **A bad sector under a map is a signal.** Mapping zeros in its place would keep the node up, and turn part of a long value into
  zeros with no error. It stops, and names the file.
