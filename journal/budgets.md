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

## Appendix: the rules in detail

The manual gives the ordinary case. These are the exact rules and limits, as of commit 93108e8.

### Limits

| | Limit | Error code |
|---|---|---|
| A statement's text | 8 MiB | `too_large` |
| Parameters of a statement | 32,766 | `bad_sql`, `bad_request` |
| Depth of an expression | 1,000 | `bad_sql` |
| The same, once views and subqueries are inlined | About 1,800 | `too_large` |
| Memory to compile a statement | 32 MiB, and 128 bytes for each byte of its text | `too_large` |
| A value, or a row as it is written | 64 MiB | `too_large` |
| A value in a table of 14 or more columns. A stored generated one counts once for each value that it joins | 900 MB divided by the columns | `too_large` |
| Row changes in a transaction (a changed key counts twice) | 2,000,000 | `too_large` |
| A transaction's row changes, encoded | 256 MiB | `too_large` |
| Rows that a transaction returns | 64 MiB in memory | `too_large` |
| A transaction's run time | 30 s | `timeout` |

An integer or numeric column refuses -2^63 given as text, and in a table with generated columns it refuses that value in any
form, because SQLite does not convert it consistently.

A node holds several copies of the largest row while it handles it, up to six on the origin. Changing any column rewrites
the whole row, so keep large blobs in a table apart from columns that change often. Rows of 0.5 to 1 KB fit pages worst: each
takes a little over 2 KB.

Text that is not valid UTF-8 is stored and replicated byte for byte. Results show U+FFFD for the bad bytes,
and `CAST(… AS BLOB)` shows them as they are.

### Slow and large transactions

A slow write runs on a private view of the database, while other writes pass it.

Other nodes apply a transaction of 512 KiB or more to a private copy while small writes go on, and show it in one short step.
From 4 MiB on they wait up to 3 s to show it together. Only writes that follow or depend on it wait for it. A node pauses for all of it if its disk has less than
about four times the size of `data.db` free, or if it has under 2 MiB and nobody else has just written.

SQLite cannot stop a function call. So one that searches a long value for another gets `timeout` at once, if the product of their lengths
in bytes is over the limit below. Several such calls in a query or a write share the limit.

| Function | Limit | For example |
|---|---|---|
| `instr`, `replace`, only if many places in the first value begin as the second does | 2³⁷ | 16 MiB and 8 KiB |
| `json_patch`, by the target's length and the number of the patch's members. Each member also adds to the target of the next in its object | 2³⁵ | 16 MiB and 2,000 members, or 70,000 short members in one object |
| `LIKE` and `GLOB`, by the statement's longest value. A pattern of 512 bytes is always allowed | 2³³ | 8 MiB and 1 KiB |
| The `trim` functions and `unhex` | 2³³ | 8 MiB and 1 KiB |
| PostgreSQL's `@>`, by the comparisons that it is on course to make. Up to 2²⁶ are always allowed | 2²⁹ | Two arrays of 20,000 values in opposite orders |

If other calls outlast the time limit, the client gets its `timeout` on time and nothing is written, but they keep a core and a snapshot
until they return. While four such writes are running, further slow ones get `overloaded`.

### Memory

The budget is `--memory-mb`, and at least 256 MiB. By default it is the memory of the machine or of the node's control group, up
to 4 GiB. It covers all but the kernel's cache of the node's files.

| Once the node has allocated | It refuses |
|---|---|
| 40% of the budget | Work that needs over 4 MiB: a large body, statement, row or result |
| 50% | Work that needs over 64 KiB, and what would stay: PostgreSQL sessions, prepared statements, savepoints past the sixteenth, subscriptions and their growth |
| 65% | Every request but `/v1/health`. A PostgreSQL session that sends a statement is ended, which frees what it held |

From 25%, the node closes its idle connections to `data.db`. Once the process holds half of the budget, or large requests keep 15% in use, freed memory goes back to the system
at once. An HTTP/2 connection that leaves over 32 refusals or health replies untaken is closed when those crowd the budget.

A running statement always gets 1 MiB. As a guide, a transaction's body or a value that is read may be a sixteenth of the budget.
Peers' transactions are never refused, and one takes a few times its largest row, so give every node the same budget.

| With a budget of | 512 MiB | 2 GiB or more |
|---|---|---|
| Queries of over 1 ms of CPU, or about ten reads from the disk, running at once. Others wait up to 5 s | 16 | 64 |
| Heavy subscriptions, counting each table with updates; and at most one for every 32 files that the process may open | 64 | 256 |

### Descriptors

A node raises its limit on open files to the hard limit. Connections from clients may fill half of that, and one for each 256 KiB
of the memory budget. Files opened for clients may fill it to three quarters.

Past that, a new connection gets its refusal and is closed, and so is every connection that has shown no token within 750 ms of its
first byte, or has sent none. On a node without tokens, a login or a request's whole head is enough. `/v1/health` is still answered.

## Unread replies

Replies of 32 KiB or more that clients have yet to read, and the data of unfinished `COPY FROM`, may together hold a sixteenth of the budget. Subscriptions' steps of that size may hold an eighth. The rest wait in temporary files.

Unread replies of 1 to 32 KiB over HTTP/2 may hold an eighth too, and each connection two thirds of what the others leave. Past that, a connection that has 32 KiB of them is refused more of them, and transactions.

## A body that could never fit was told to retry

A test sent 30 MB of empty statements to a node with a budget of 512 MiB, and once got `overloaded` in place of `too_large`. We suspected memory left over from the request before. But an idle node gave that answer every time from 31.5 MB on, and 0.5.0 did from 33. The verdict weighed only the parsed statements, and not the body, which had taken the rest of the room. Now it counts both.
