# Judging a read by its work

## The problem

A query that is known to be quick runs on its connection's thread for up to 1 ms, and otherwise starts again on one of 64 threads for slow queries.
That millisecond was wall time. Beside 80 reports on eight cores, a lookup by key often lost its core, was taken for slow, and then waited up to 5 s for
one of those threads or was refused. Eight such runs sent every query of its text there.

## Options

| Measure | For | Against |
|---|---|---|
| SQLite's steps | Free, and the same on every run | One step can sort, copy a long value or read a cold page |
| The thread's CPU time | One system call for each read | A scan of a cold file uses little CPU, and would hold the thread for as long as 100 disk reads take |
| **CPU time, plus 100 µs for each time that the thread sleeps** | Allows a lookup about ten cold pages, and stops a cold scan | A second system call, which is made only once 1 ms has passed by the clock |

The first two were reasoned about, and not built. Opening a connection no longer counts as the query's work, since slow queries hold all the idle ones just when it matters.

Any measure can misjudge, for instance when an interrupt is charged to the thread. So a query that would have to wait for a thread or a checkpoint first gets
three tries in place. That costs a truly slow query 3 ms, and also lets a quick query through whose text was demoted by other parameters.
At first a demoted query had one try, and the regression test below failed once at a load average over 100. We could not repeat that in 24 runs, so a spoilt try is only the likely cause.

## Result

The case above has no lookup of 2 s and no refusal. The regression test stops and continues a node's process while slow queries hold every thread. The old code refuses a read there with 429.
The cost of the added system call was not measured.
