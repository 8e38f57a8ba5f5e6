# No client may take what storage and replication need

## Problem
Each resource had limits for the cases that someone had thought of, and every other case was open. At 83c2cea:

| Input | Result |
|---|---|
| Six chained CTEs of 900 terms, 11 KB | Stack overflow, and the node aborts |
| 19 chained CTEs with `CASE`, 1.2 KB | 5.7 GB |
| A parameter array of 250 MB | 4.1 GB before its 400 |
| 3,000 subscriptions to 1.5 MB, each closed at once | 5 GB |
| An endless query with `ORDER BY` | A full disk, and a node that is `read_only` |
| 1,050 idle sockets, with a limit of 1,024 files | Storage fails |
| 150 keyed writes with large replies | The file grows from 2 to 304 MB |

Adding a limit for each would leave their sum unbounded. So each check looks at what the whole process uses.

## Memory
| Option | Outcome |
|---|---|
| A tally for each kind of client memory | Rejected on reasoning: it covers only what is remembered, which is how we got here |
| SQLite's `hard_heap_limit` | Rejected on reasoning: it needs the statistics lock that we turned off, and fails the writer as readily as a client |
| The kernel's figure for resident memory | Rejected on reasoning: it lags both ways. Untouched blocks are missing, and freed ones linger |
| Count in the allocator, in batches for each thread | Rejected on reasoning: a thread that ends takes its remainder along, and the error adds up for ever |
| **Count in the allocator, by sampling on the address** | Chosen. Freeing a block takes back just what it added, so nothing drifts |

We guessed that sampling would make counting free. With a sample of 16 KiB, the store's `apply` example at 500,000 rows went from
7.58 to 8.28 µs of CPU for a row change (idle machine, medians of three). The sample is now 128 KiB. Four runs each, on a busy machine
that cannot tell the last two apart:

| Sample | CPU for a row change, µs |
|---|---|
| 16 KiB | 8.0 to 9.1 |
| 128 KiB | 7.1 to 8.5 |
| No counting | 7.3 to 7.9 |

Three ceilings, at 40, 50 and 65% of the budget, refuse large work first, then what stays, and small requests last. With one
ceiling, a client that hoards subscriptions would shut out a proxy's point reads.

The count is of live blocks. Forty greedy statements at once took the process to 469 MiB of 512 all the same, since each thread
kept what it had freed for a moment. Giving that back after a large statement made it 281 to 347 MiB, over seven runs.

What failed: rusqlite panics when SQLite is denied the memory to hand over a cell or an argument, and our own wrapper read such a
cell as empty. A statement now fails after any refusal, whatever SQLite made of it. A refusal also rolls back a read transaction, so
the other subscriptions of that round run again on a new snapshot.

## Stack
SQLite limits an expression to a depth of 1,000 before it inlines subqueries, and not after. A larger stack only moves the
overflow, and turning inlining off would ruin views' plans. But SQLite allocates at the bottom of each splice, so the allocator sees
the depth, and refuses past 1 MiB. Splicing takes 144 bytes a level and generating code 560, so the deepest tree that gets through
needs 4 MiB, and threads have 16. Our first limit of 512 KiB refused a plain sum of 995 terms.

## Descriptors and temporary files
The kernel gives out the lowest free descriptor. Refusing clients any number over a ceiling therefore keeps all higher ones free,
with no tally. Temporary files may take half of what would be free without them: a fixed reserve is too large for a small disk, and
too small for a busy one.

## Saved replies
Forgetting a key early would let a retry run twice, and refusing large replies would break big imports. So the key stays, and only
the reply's results go.

## Result
Three debug-built nodes, each with a budget of 512 MiB, 1,024 descriptors and a disk of 1,000 MiB, ran the benchmark at 100,000
rows and 6,000 row changes a second. One also got all the inputs above at once, over and over. Every check passed, none of 36,316
writes was refused, and that node peaked at 183 MiB (217 in another run). Memory was sampled every 2 ms, and not capped by the kernel.
`MESHROW_BESIDE="100k 6000 30" cargo test -p meshrow --test node -- --ignored beside` repeats it.
