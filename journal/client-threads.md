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

So a connection now stays on the thread that had the fewest when it came. Threads start only as clients do, which also
keeps an idle node small. The loser is `experiments/shared-workers`. What it gives up: one HTTP/2 connection uses one
thread however many requests it carries, and busy connections can end up together.

## Wrong guesses

- I expected SQLite's process-wide locks to be the limit. Mapped reads and turning off its allocation counter came first,
  and left the shared runtime at the same rate.
- The measured variant used current-thread runtimes. The PostgreSQL interface needs `block_in_place`, so each is a
  multi-thread runtime with one worker.
- With no other worker to take over, hashing a large keyed write or encoding a large reply stalls a thread's other
  clients. Both now step aside above 64 KiB.
