# A node that is behind must always gain

## Problem
Two staged runs on real processes showed nodes that were healthy and hardly moved.

- **A burst of mixed sizes.** One node committed 1,200 transactions of 70 KB beside 1,200 small ones, on links of 100 Mbit/s. Its peers took three
  a second. Transactions over 64 KiB came in pieces and bypassed the inbox's limit, so they filled it. It then dropped every small one but
  the next, and a pull asked only for an origin's first gap, after a grace of 100 ms.
- **A thin link.** A node missed 3 MB and returned at 2 Mbit/s. After 45 s it had 162 of 300 rows, and had received 11.1 MB. A pull's answer was
  one frame with a deadline that assumed 8 Mbit/s. So each pull expired on its way, and was sent again.

A third was known from a run of 806 nodes: the inbox looked at every queue after each commit, which is 66 µs with 900 origins waiting.

## What we changed
| Change | Removes |
|---|---|
| A pull asks for every missing range, and for the missing pieces of a partly staged transaction | One round trip and one grace for each gap |
| Pushes of any size are refused once 12 MiB wait. Pulled transactions are always kept, and past 32 MiB the newest are dropped | The jam itself. Dependencies are older than what needs them, so the oldest can always go on |
| An answer comes in parts of 64 KiB, and a pull is given up only when it falls silent | Fetching twice |
| A pull's size follows the rate of the one before it | Holding an origin on a slow peer for long |
| Each queue's head is filed under what it waits for | The scan. With 900 origins in a chain of dependencies, a transaction costs under five looks, as with nine |

We did not measure these one by one. Each was needed by one of the staged runs.

| Real processes, one run each, on a busy machine | Before | After | The link's limit |
|---|---|---|---|
| The burst reaches both peers | 60 s or more | 14.6 s | 13.4 s, if the origin sends both copies |
| 3 MB at 2 Mbit/s, after a restart | | 3.6 MB received at most, by the test | 3 MB |

In the simulator, four mixes of sizes on links from 0.5 to 100 Mbit/s catch up within a tenth of the link's limit plus 3 s, and pull under 5% extra.

## What failed
- **One patience for all pulls, learnt from the slowest answer.** A single frame that the simulator delayed by 10 s raised it to 30 s. The next pull went
  to a dead peer, and its origin stood still for that long: 2 of 1,500 seeds failed to converge. A slow link and a dead peer must be told apart by
  evidence and not by time. So a long answer now begins with an empty part on the live lane, and only an answer that has begun earns a long wait.
- **We blamed pulls for traffic that was the audit's.** After the rewrite, a running node on the thin link still received 8.4 MB. The trace showed
  7 s of silence in the middle of a pull. The audit had taken the missing rows for a difference, and fetched them on the same lane.
- **Links with a long round trip** still timed out before the first part, and took 17.6 MB for 6 MB. A later review found that, and it is 6.3 MB now.

## Left
A burst of transactions of several megabytes is received 1.4 to 2.3 times, once by push and once by pull, because a slow push looks like a lost one.
