# Passing inner pages without reading them

**In short.** The writer spent 29% of its time finding each row's page, because the B-tree's inner pages were rarely in the processor's cache. It now keeps a small summary of each inner page, a *signpost*, and searches that instead. A row takes about 7% less time.

## The problem

Finding a row's leaf took 29% of a saturated writer. A table's inner pages hold whole rows, so a tree has four to six levels, and its lowest inner pages are as cold as its leaves.
Each was fetched, checked and searched twice: once to prefetch the next, and once in earnest.

## Options

`drive` applied 80,000 of Larkspan's rows a second to 4M rows. Variants ran side by side on a busy Xeon, and figures are the writer's µs for a row.

| Design | Without | With | |
|---|---|---|---|
| [Keep copies of inner pages](writer.md#a-second-look-the-writer-waits-for-memory) | 9.0, 9.6 | 9.0, 9.1 | Lost earlier. A copy goes cold too |
| A *signpost* for each inner page, with twelve bytes a cell | 8.2 | 8.5 | Making them took 8% of the writer |
| With quicker sort keys, kept when a row in the page is updated, and with lots kept in a plainer coding | 8.3 | 8.2 | Making them still took 7% |
| **Also kept through commits that go past the pager** | 8.6, 8.1 | 8.0, 7.5 | Chosen |

We had taken such commits to be rare. But each restart of the WAL then [padded the file](second-names.md), a few times a second in a burst.

## Why they can be trusted

The guesses that they replace only chose which cell to try first. A signpost decides the way, so a wrong one would put a row in the wrong leaf.
Signposts therefore belong to the pager, through which every change passes. It drops one when its page is written, when a batch in which it was made is rolled back, and when another commit has changed its page.
With each of those three taken out in turn, the store's tests failed.

The differential test found our one bug. A unique index is searched both by all its values and by the unique ones, and a signpost from one kind of search misled the other.
After the fix, 3,600 new seeds of that test and of the test of damaged pages passed.
