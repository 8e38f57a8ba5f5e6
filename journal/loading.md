# Loading 4M rows

**In short.** Loading 4M rows took about 30 s, because one thread at a time did all the work. We spread reading and parsing over more threads, and cut steps that a plain insert does not need. It then took 17 to 26 s, where the target is 15.

## The problem

`meshrow import` took [27 s and `COPY` 33](large-work.md#results), and the target is 15. Both were bound by one thread at a time. `experiments/client-writes/load` times them, on a file that `rows.sql` fills.

These are seconds of CPU on a busy Xeon, which is about half as slow again as the quiet machine.

| `import` | | `COPY` | |
|---|---|---|---|
| Checking the file, by the clock | 6 | Receiving, parsing and sorting | 13 |
| The writer | 26 | Running the `INSERT` as a query | 12 |
| The command, meanwhile | 16 | Three passes over the keys | 3 |
| Parsing JSON, meanwhile | 8 | Merging into a fork, with indexes | 16 |
| Indexes | 3 | Publishing, and the writer | 4 |

The pages alone would take 1.2 s. The rest is what makes the rows a transaction: each is encoded for peers, decoded again and given a version.

## Changes

| Change | By itself, on that machine |
|---|---|
| Transactions of up to 4,096 rows go [by key](by-key.md), and the editor stays at a tree's last leaf | The import's writer fell from 26 s to 20 |
| JSON's plain values are read in one pass. A request with an object is read again in the old way | With a cheaper test for blind inserts, from 8.5 s to 4.5 |
| The command reads on one thread and sends on another | Its busier thread fell from 16 s to 10 |
| `COPY` is parsed on each core but one. Each thread finds the rows before its part again, since a quote can hide a line's end | With quicker hex, from 11 s to about 4 by the clock |
| Sorted rows lend their values, and are fetched 32 at a time | From 11.5% of the slow write to about 6% |
| A query that only gives its parameters back is not run | It was 9% of the slow write |
| Keys that ascend are not searched for duplicates | That was 4% |
| A `COPY` of over 100,000 rows is not tried on the writer first | That took up to 120 ms of it |

## The result

One node had four cores of a 32-core EPYC, with its files in memory. The rows were not those that we had profiled. 93108e88 and the new code did all four loads at once, three times. The host was busy during the first.

| Seconds | Before | After |
|---|---|---|
| `meshrow import` | 30.6, 27.4, 23.1 | 25.9, 22.9, 19.4 |
| `COPY` | 34.0, 29.1, 25.7 | 25.9, 20.2, 17.4 |

**Both miss the target.**

## Not built

| Option | Estimate |
|---|---|
| Work out a plain insert's effects on its client's thread | 30% of the import's writer. It needs the plans on every thread, and a check for duplicates while the rows are applied |
| Put an import's versions straight into runs | Under a tenth, since the runs would be small and need more joining |
| Record a `COPY`'s effects on the threads that parse it | A third of the slow write. It is the next step |

`meshrow bench load` sends small transactions with scattered keys, and was not timed again.
