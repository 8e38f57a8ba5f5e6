# Competing schema changes got `no_majority` with no fault

**Found by** a model, on real processes.

**How it shows.** Five nodes in five regions each created tables in a loop for 25 s, with `timeout=3`. No node or link failed. Three of the 46 requests got `no_majority` at their timeout,
and the error named running voters as silent. Ten passed, 26 got `overloaded`, and seven got `unknown_outcome`.

**Cause,** from reading the code. A change that loses to another tries again until its time is up, and only the answers to its latest try count. If that try begins less than a round trip
before the timeout, the voters look silent. The right error is `overloaded`.

Slow disks did the same, since a voter answers only once its vote is saved.

**Fix.** A voter is silent only if it seems to be down, or has left a question unanswered for 0.7 s, in whichever try. From format 4 on, one whose answer waits for its disk says so at once.
Counting any recent answer instead would have called a fresh partition `overloaded`, and would not have covered a slow disk.

Five nodes whose syncs took 1 s each sent six changes with `timeout=4`:

| | `no_majority` | `overloaded` |
|---|---|---|
| f4bda11 | 23, of which 19 called all five silent | 7 |
| Fixed | 0 | 30 |

**Tests.** The simulator's `voter_links` catch the planted bugs `slow-disks-are-silent` and `unhurried-voters-are-silent`.
