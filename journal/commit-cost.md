# What a commit and a node's own row cost

**In short.** A node spent 65 µs of CPU on each row that its clients wrote, and the target is 25. We suspected each commit's bookkeeping, but profiles showed no single cause. Several small changes gave little, except on the PostgreSQL port. The best lead was to commit less often, which [the next entry](own-writes.md) follows.

## The problem

A node's own row took 65 µs of CPU at 20,000 rows a second, and the target is 25. A peer's took 52 to 57 in calm, against 35. We suspected the bookkeeping of each commit:
five copies of the fleet state, its tail and the mark.

## Where the time goes

Profiles of whole nodes, on a busy Xeon. Only the shares mean anything.

| | Writer | Client threads | Engine | Checkpoints and the rest |
|---|---|---|---|---|
| An origin, at 20,000 rows a second | 47% | 35% | 11% | 7% |
| A peer in calm, in memory | 53% | | 35% | 12% |

**The suspects were nearly innocent in a small fleet.** On that peer's writer the tail took 2.7%, the mark 1.3%, and no copy of the fleet state showed: a copy is changed in place, one entry for each transaction.
A calm commit makes seven system calls on the writer, and the engine about three for each packet. We found none to spare.

| The floor | |
|---|---|
| A sync of the log | About 100 µs of CPU and three sleeps on ext4 with no journal. `O_DIRECT`, `O_DSYNC` or both changed neither: 93 to 106 µs, taking turns in one process |
| A peer's row in calm | 475 commits for 6,000 rows are 8 µs a row in syncs alone. The row itself takes 11 to 13 flat out, and the engine's wake-ups 12 or more. So 35 µs leaves nothing for cold caches, and needs a longer tick |
| An own row | It takes 30 to 35 µs flat out and 57 to 65 at 20,000 a second. So half of it is commits and wake-ups, and even the other half misses the target |
| One client against PostgreSQL | Both wait for one sync. In memory PostgreSQL answered in 46 µs and the third release in 122, with two more threads to wake |
| Sixteen clients | Two groups take turns at the sync, in both systems. Twice PostgreSQL's rate needs each write answered as quickly as a lone one, and so several syncs at once |

## Changes

No change could be timed by itself, since the host took up to three quarters of our CPU. These are shares of a profile, before and after.

| Change | By itself |
|---|---|
| [Statements by key](by-key.md#more-forms) call PostgreSQL's functions | Probably most of the gain on the PostgreSQL port, below |
| Rows are read into an arena, and recorded from borrowed values into reused effects | Recording fell from 10% of the writer to 7%. An own row cost 2.2 times a peer's on the writer, and had cost 2.5 |
| A read by key remembers its way down the tree for the write | The second search fell from 5.2% of the writer to 2.6% |
| JSON values are borrowed, and UTF-8 is checked once | Parsing fell from 20% of the client threads to 16% |
| Transactions take [the shortcut](quick-reads.md) past hyper | With the last, the client threads fell from 1.7 times a peer's writer to 1.2 |
| Small commits share an entry of the tail | One page fewer of about six in a one-row commit. Not timed |

Three runs each, in turns, on a quiet 32-core EPYC: c88c60dd against the same with these changes and the first of those for [quick reads](quick-reads.md). Four nodes hold 1M rows, and one takes all the writes.

| | Before | After | Target |
|---|---|---|---|
| CPU for a row at 20,000 a second, on two cores, µs | 67.8, 64.5, 62.9 | 56.9, 64.5, 61.6 | 25 |
| Thousands of rows a second, of 130 offered, on four cores | 52, 45, 60 | 66, 69, 57 | 100 |
| CPU for a row then, µs | 40.3, 46.9, 35.3 | 32.3, 29.9, 34.8 | |
| CPU for a row of `--shape 4177`, which we had not seen, µs | 126, 127, 128 | 116, 110, 121 | |
| One-row writes against PostgreSQL's: 1 client | 0.64, 0.50, 0.50 | 0.62, 0.63, 0.70 | 1 |
| 16 clients | 0.52, 0.50, 0.56 | 0.90, 0.89, 0.90 | 2 |
| 128 clients | 0.33, 0.35, 0.35 | 0.74, 0.81, 1.02 | 2 |

The host held back the last run after the changes, and PostgreSQL with it. In thousands a second, 128 clients went from 22, 22 and 23 to 45, 53 and 39.
**The first two rows overlap, and every target is missed.** Our run for a peer's row in calm failed to start, so that has no new figure.

**One-row writes through SQL seem to have become slower since the third release.** It made 49,000 a second with 128 clients on another day, and the code before these changes 22,000.
Side by side on the busy machine, the writer took 19 and 28 µs for each, though only the older build had link-time optimisation. The profile is flat, and we have not found the cause.
The benchmark's statement now avoids that path, and others do not.

## Costs that grew with the fleet

These were found by reading. `drive --members N` was written to time them, and has not been run.

| Was | Is |
|---|---|
| Each commit went through all origins twice for the mark, and wrote 18 bytes for each | It writes a recent part of at most 128 origins, 1 MiB into the file. The whole is written when that is full, and at a decree or a vote. Before format 4 it always is, since an earlier release would read a mark that is too low |
| Each write copied its position on the writer, and printed it | The writes of a batch share one, until a peer's transaction comes between them |
| While a seal was ahead of the reports, the writer looked at every member after each batch | It rests 50 µs for each origin between looks |

A clone on the same machine writes to the same mark, after which the original's recent part would count for nothing. So each commit first reads the file's first bytes. A shared map would need no
system call, but a clone's write or a cut could then tear a mark or end the process.

A token is still made once for each commit that has a client, and the fleet state is saved every two seconds. Both take time in proportion to the fleet.

## Not built, or not kept

| Option | Why not |
|---|---|
| **Gather a quick stream of writes into a commit every 2 ms** (`experiments/client-writes/gather.patch`) | Promising, and unproven. In the only quiet minute, in memory, an own row took 36 and 43 µs with it and 50 without. The writer woke 600 to 700 times a second and not 2,100. The median acknowledgement rose from 0.5 ms to 1.6 and 1.9, and the median excess was 3.1 and 3.8 against 3.3. In ten other pairs the machine or its disk was so slow that batches were long anyway, and nothing differed. Unlike [the waiting batch](origin.md#gathering-writers-and-the-cache), it leaves alone clients that wait for each reply, but only a model has shown that, and the tests of whole nodes have not all run on it |
| Run statements on other cores, and validate them at the commit | It adds CPU, which is what a node of two cores lacks in a burst |
| Fetch the pages of queued transactions ahead | By the profile it could hide a tenth of the writer, and working keys out twice would cost over half of that |
| A second, quicker parser of JSON that gives up on objects | About 2% of a row, and slower for those who send objects |
| The writer spins after a reply | It gave [a tenth](origin.md#gathering-writers-and-the-cache), which reaches no target |

## What to do first

1. Time the gathering patch on a quiet disk, also with 2 to 16 clients that wait for replies. It is the only lead that is worth a fifth of an own row.
2. Profile a one-row write through SQL on a quiet machine, beside the third release.
3. Run `drive --members` with 0, 900 and 3,000.
4. A write with an idempotency key takes the writer about twice as long as one without. Its reply is looked up and saved through SQL, which also drops SQLite's cache each time. The page editor could do both.
5. Calm excess at p99 was not looked at.
