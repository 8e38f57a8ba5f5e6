# What a node's own writes cost

## The roofline

A request of the workload changes about 5 rows. The floor for each row, with SQLite and the kernel's TCP:

| Part | µs a row | From |
|---|---|---|
| Reading a request and writing its reply | 1.1 to 2.8 | A bare epoll loop in C with 1,400 bytes in and 400 out took 5.3 to 6.4 µs a request on 64 connections, and 7.7 to 13.9 on one |
| HTTP and JSON | 0.7 | Estimated: 350 bytes at 500 MB/s |
| Bare SQLite with a WAL and no syncs | 8.6 to 10.6 | Measured earlier, at 4M rows |
| Capture and versions | 2.7 | The profile of 83c2cea |
| Commits, at 200 a second and 29,000 rows | 0.7 | 100 µs each |
| Sending to two peers | 0.5 | Estimated |
| **In all** | **14 to 18** | |

So the target of 20 µs allows no wake-up for each request, and no commit for each few. Both happen today.

## The profile

One origin among three, 200,000 rows, 20,000 row changes a second over HTTP, on a loaded machine: 46 to 63 µs a row.
The writer had 48% and the client threads 43%, of which 17 points were the kernel. Allocation had over 9%, and page checksums with their reads 5.5%.

## Changes

| Change | Cause | Gain by itself |
|---|---|---|
| A thread reuses the small blocks that it freed last (`store/memory/recent.rs`) | 88% of `mi_wmalloc_small` was one load: the next free block. mimalloc goes through a whole page before it reuses one, so each allocation missed the cache | 52.5 to 46.9 and 63.2 to 54.8 µs a row, in two pairs of runs side by side |
| The unnamed statement and portal have slots of their own | `memcmp` was 2.6% of a point read, in 83c2cea too. Our reading is that comparing two empty strings makes AVX-512 mask a load from an unmapped address | It left the top of the profile |
| Rare paths of reads and writes are boxed; strings without escapes are not parsed twice | Futures of up to 8 KB were copied for each request | None that we could measure: 49.4 and 54.3 µs in the same runs |
| A batch makes its position once for each peer's transaction, and not for each write | A long token takes 16 µs to make and print at 900 nodes | Not measured. On one node it does not show |

## The suspects for the PostgreSQL port's loss since 83c2cea

- **Page checksums** are about 3% of a point read and 1.7% of a one-row write. They stay: checking a page once would miss damage between two reads.
- **`Versions::get`** was 0.4% before and after. **The budgets and the tokens** did not show. The read token is made once for each commit.
- The rest is spread thinly over the session's code.

On quiet cores [the result](past-runs.md#a-nodes-own-writes) is no better than 83c2cea's. These gains, which we saw only on a loaded machine,
at most paid for the checks added since. Extended and prepared writes are still 13% and 6% slower than they were.

## What to try next

- **Wake-ups are the largest part.** With 16 clients of one-row writes, a third of all CPU is in switching and waking, and waking clients is 23% of the
  writer's own time, since each has a thread to itself. Four client threads took 42 µs a row where 32 took 46 (one run), but
  [few threads spoil the tail of reads](client-threads.md). Gather connections that only write on one thread, or let another thread hand out the replies.
- Loading in random order was not worked on.
