# Templates and DNS

**The problem.** A model that tried Meshrow in place of Consul had to write a renderer and a DNS server by hand. We wanted 50,000 answers a second on one core, and a commit shown within 5 ms by DNS and 20 ms by a template. [The figures](figures-of-0.6.0.md#dns-and-templates) meet those, but for a template of 5,000 rows, which takes 16 ms at the median and 24 at p99.

## Templates

| Option | Outcome |
|---|---|
| Keep each result, and apply a subscription's changes | Changes do not say where a row belongs, so `ORDER BY` would be lost |
| Run each query when any changes | Separate queries do not see one moment |
| **Begin a new subscription to all the queries for each rendering** | Chosen. Its first step has every result, in order and from one moment. It costs about 2.5 µs a row, and rendering must visit each row anyway |

With 5,000 rows, the command took 64% of the CPU and the node 36%, and no function over 5%. Four small changes together took the median from 22.1 to 23.3 ms down to 20.0 to 22.0, and p99 from 25 to 37 down to 22 to 28. That is three alternating runs of builds without LTO, which are slower than the figures above, and we did not time each alone. The node finds a row's id by the first bits of its hash, and skips a last pass over the rows. The command prints without copying, and frees the rows after it has written the files. To do much better, a subscription would have to say where a changed row belongs.

A query's parameters may come from another's rows, so the set of queries is known only by rendering. A rendering stops at the first query whose result it lacks, and starts again with that one added. Going on with an empty result would take fewer rounds, but could reach a query in a branch that real rows never take. The price is the stream's limit of 64 queries.

A row with a line break could add a directive to a configuration, and a NULL would print as a word. Both are errors by default. So one bad row holds all the files back until it is mended, which we prefer to a wrong file.

The command runs at every start, since the last run may have ended between a file and its command.

## DNS

| Option | Outcome |
|---|---|
| Run a query for each question | A view that computes its names has no index on them, so each question would scan it |
| **Keep the records in memory, from a live query** | Chosen. It takes under 200 bytes a record, which the node's memory budget does not count |

Records are sorted by their labels from the root down. So one search tells a missing name from one that only has names below it, which resolvers that ask label by label rely on.

We began with `hickory-proto`, whose reader of zone files decodes `\DDD` wrongly, and turned to `domain`. Its reader of zone files then panicked in our test of odd values, and took an address of three bytes. So we use its names, escapes and messages, and split the four kinds of value ourselves.

## What is left

- Only their author's tests and the example of service discovery have tried them. Those tests were not seen to fail with a fault planted.
- A large step is applied under a lock, and questions wait meanwhile. We have not timed that.
- There is no metric of questions, and a view cannot read `rtt_ms`, so answers cannot prefer near instances.
