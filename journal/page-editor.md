# Editing SQLite's B-trees without SQLite

**In short.** Every node applies every row change, and doing that through SQL was the fleet's limit. We wrote a library that edits SQLite's B-tree pages itself, and declines any case that it is unsure of. It is two to five times as quick. Random tests against SQLite and a fuzzer found no fault in it.

## The problem

A probe had applied Larkspan's rows in 1.1 to 2.5 µs each, where SQL took 5 to 6. That is the roofline. But it knew
only short text keys, trusted every page, and was tied to the live WAL. `crates/pages` must take any schema, over
the live file, a fork or a new file. A bug in it would write wrong pages with valid checksums on every node.
[applier.md](applier.md) says how it joins the writer.

## Choices

| Question | Chosen | Lost, and not built |
|---|---|---|
| How are pages reached? | A trait that lends one page at a time, so any cache will do | The probe's lasting pointers, which only a map can give |
| What is kept between rows? | A guess of the cell at each level. Each search still starts at the root, and checks it | The last leaf. It saves about two comparisons a level, but one missed notice of a rollback or of SQL would edit a freed page |
| Who converts values? | SQLite. The editor declines, before it touches a page | Our own affinity rules, which would have to print reals as each SQLite does |
| Who computes expressions? | `CHECK`s on an empty table, which hand over the values and refuse the row | A `SELECT`, which lacks the columns' affinities and collations, and lets `date('now')` pass. A real insert into a copy, which costs as much as SQL |

## Figures

`cargo run --release -p meshrow-pages --example rates -- SHAPE` gives both sides the same sorted changes in turn, in memory,
with no log or checksums. The machine was very busy, so trust only ratios. None of this was repeated on a quiet one.
Cells are µs a row, one figure for each of the seeds 11, 12 and 13. A time limit cut off some third runs.

| Narrow rows, 1M, one index | Editor | Without `warm` | SQL |
|---|---|---|---|
| 12 changes at a time | 4.8/4.5/3.9 | 5.3/6.1/6.3 | 23.5/21.7/17.4 |
| 300 | 3.6/3.7/3.4 | 4.3/5.4/5.2 | 11.0/11.6/11.3 |
| 20,000 | 2.7/2.6/2.4 | 2.4/3.1/2.9 | 5.0/5.0/4.6 |
| Seeking keys in order | 0.12/0.14/0.13 | | 0.9/1.1/0.9 |
| Building the index | 0.8/0.9/0.7 | | 1.3/1.3/1.2 |

So it takes 2.4 to 4.8 µs, and misses the probe's figures. Its ratio to SQL is as good as the probe's in small batches, and 1.9
against 4.6 in the largest. The mixes differ: three changes in ten touch an index here, and under two in the probe. We have not
measured how much of the gap that explains. In a profile, searching pages comes first.

### Expressions

The first version computed all of a table's expressions, for the old row and the new, whenever any of their inputs changed. In the
benchmark's wide shape, a new `state` thus parsed a kilobyte of JSON twice. Now expressions with the same inputs form a group, and
only the groups that a change needs are run. Indexes read stored columns as they are, and short inputs are remembered with their
results. We did not time those three apart, nor on the wide shape itself.

| The `computed` shape, whose expressions are cheap | All at once | By groups | SQL |
|---|---|---|---|
| 12 changes at a time | 6.0/5.9/6.2 | 5.1/5.2 | 19.7/21.6 |
| 20,000 | 3.7/3.8/3.6 | 3.7/3.1 | 5.8/5.1 |
| Building an expression index | 2.2/2.3/1.8 | 2.0/1.7 | **1.1/1.1** |

That gain is within the noise. SQLite still builds an expression index faster, since we ran a statement for each row. So it now builds those, and partial ones.

### Rows of 0.5 to 1 KB

We expected larger pages to make these quicker. They only make the file smaller.

| 300,000 rows, four indexes | Pages of 2 KB | Of 4 KB |
|---|---|---|
| 300 changes at a time; through SQL | 8.9/8.7; 31/33 | 9.5/9.7; 24/25 |
| The file; through SQL | 739 MB; 743 | 352 MB; 306 |

The size stays at 2 KB for now. A node also hashes, copies and compares each changed page, most of them indexes' pages, and a snapshot
needs equal sizes on both nodes. Why our file is 15% larger than SQLite's at 4 KB is not known. With narrow rows it is 3% smaller.

## Why we trust it

| Check | Amount | Found in the editor |
|---|---|---|
| [Against SQLite](../docs/internals/testing.md#searching-further) | 2,000 new seeds and 2.9M changes, half of them before the groups. It declined 6% of the valid changes, whose values are hostile | Nothing |
| The fuzz target `pages`, with assertions and no sanitizer | 124 minutes of CPU in 8 processes, over 29 by the clock: 86,000 runs, of which 16,000 loaded the corpus. Before the groups, 31 minutes and 25,000 runs | Nothing |
| Planted bugs | 19, all caught | |

Two planted bugs first went uncaught. One changed no behaviour. The other left a stale link in an overflow page, since random
values never grew by whole pages of equal bytes. A scripted case now does that.

**SQLite 3.40 faults some files that 3.55 wrote by itself.** In 4 of the first 159 seeds, its `integrity_check` found an index wrong in the file
that only SQL had touched. Three of those indexes compare columns of different affinities. So the test asks
that both files be faulted alike. On a real node, an index on `a IN (b, c)` with a text column and two numeric ones shows it. The reply to that DDL names the version that readers need, and a query by 3.40 got the node's rows.
