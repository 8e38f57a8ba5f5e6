# Catching up by snapshot

## The problem

Three hours away are 65M row changes, and copies must match 30 s after healing. A node applies tens of thousands of changes a
second, so replay takes over ten minutes. Something has to move state and not history.

## Pages or rows

`experiments/row-transfer` brings a stale file up to a donor's both ways, over a paced link inside one process, and checks that the
results are equal. *Pages* copies and compresses the whole file, and copies it over the live one. *Rows* sends the cells and markers that the
stale node lacks, and applies them in one transaction, since no reader may see half of one. The files had 4M rows and the gaps were really written.
One run each, in memory, on a machine with a load of 70 to 110.

| Gap | Way | Sent, MB | At 800 Mbit/s | At 100 Mbit/s | The node's writers wait |
|---|---|---|---|---|---|
| 1 min (368,000 changes) | Pages | 415 | 9.5 s | 38 s | 2.6 to 2.7 s |
| | Rows | 4.8 | 2.8 s | 3.8 s | 1.9 to 2.8 s |
| 10 min (3.6M) | Pages | 422 | 10.6 s | 39 s | 2.9 to 3.1 s |
| | Rows | 31 | 19 s | 23 s | 14 to 18 s |
| 3 h (65M) | Pages | 588 | 14 s | 57 s | 4.8 to 5.8 s |
| | Rows | | Stopped after 100 s | Stopped after 60 s | Most of that |

Pages cost the same whatever the gap, and one image serves every asker, empty ones too. Rows win at a minute, but a minute is 17 MB of log, which is pulled
with no wait at all. They also win at ten minutes on a slow link, at the price of a stall five times as long. So rows never go straight into the live file.

Pages do nothing for the merge. When two halves have each made 32M changes, each must still apply millions of its own rows and markers to
the image, and that was 60 of the 92 s that such a reunion took. We had guessed 15 s for it, from 2M rows, and had not counted the 2.7M markers. So a running node with
much of its own now takes [changes](merging.md), which go into a view of its file and not into the live one.

## Who sends to whom

One donor cannot feed fifty nodes: an image of 4M rows is 400 MB, which is 4 s of its link for each, or 13 s across regions. So a receiver keeps
the compressed chunks and passes them on as they come, and a source feeds one node in each region and sends the others there. A
chain, unlike a tree, gives each link a single copy, and its depth costs a millisecond a hop. On a virtual network, 50 nodes in
four regions took one image from one donor, one WAN copy for each region, and under 18 s for the transfer (simulated, with 306 MB images).

The asker does the coordinating for its region, because different askers choose different donors, and no donor sees them all. It
asks its neighbours what they have, and waits behind one that is already fetching or has a lower address. The simulator found that two
askers could still wait for each other through redirections, so a node that has waited 2 s refuses to relay for a lower address.

With 50 empty nodes and six donors on one 32-core machine (1M rows), the byte budget made the last node 0.6 to 2.8 s later. Reads on the
healthy nodes had a p99 of 9 ms with it and 62 ms without, against 1.1 ms usually. Lag p99 was 254 and 1,293 ms with it and 262 ms without, against 144 to 183 ms. That is two runs
with and one without, and all 56 nodes shared the cores, so it mostly shows how fast the receivers took the CPU. It says little about links, and we did not find the cause of the 1,293 ms.
Three more runs were void: the benchmark compared digests of all tables while the promise checker still wrote to its own.

## What we got wrong

- **A snapshot could never be fresh enough.** The engine asked for one whenever a peer's prune point had passed what the node had
  heard. A fleet seals every few seconds and does not wait for a node that is not yet a member, so any image that took over about 10 s was
  out of date on arrival, and so was the next. Now a node that holds anything pulls first, and takes another snapshot only if 3 s bring it no nearer.
- **Low priority starved the donor.** At nice 10, an image that takes 2 s took 30 s on a machine with a load of 260. It is now made at nice 3.
- **The merge began too late.** It read the node's own changes only once the image was whole, on the thread that applied them. Reading now
  overlaps the transfer, on a thread of its own.
- **Memory added up across threads.** A merge has the live file, a read of it and the staged file open, each with up to 48 MiB of recent
  versions, and glibc keeps what each thread frees. It reached 341 MB. Versions that are read from a file now stay in a mapped spool, and
  the allocator is trimmed between the steps.
- **Pulls went ahead of live changes.** The writer's queue took 4 MiB of pulled transactions, about 85,000 rows, and live ones waited behind
  them. Long pulls now get 96 KiB of it. That does not free the live stream altogether. A live update waits for the insert of its row, so once one healthy
  node updates a row from the returning region's backlog, its later writes wait on each peer until that peer has come as far.
- **The line between pulling and a snapshot was too far out.** At 16 MiB plus a fourteenth of the file, a returning node pulled 1.9M changes, which took 36 s.
  It is now a twentieth, which still lets healthy nodes pull three hours of one region (1.1M changes, 28 s).
- **One transaction that could not be applied stopped them all.** The writer skipped it, and the engine waited for it to commit, until its 4 MiB
  allowance was full. The writer now says so, and the engine starts again from what is committed.

## A donor that writes nothing

On 57 machines, 50 joiners took the healthy nodes' p99 lag from 160 ms to 6.4 s, and acknowledgements waited as long. A donor copied its file and
then compressed the copy: 1.5 GB of writes to the disk that its log syncs on.

We tried to reproduce that on one machine, with each node on one core and a real disk, and could not: p99 stayed at 300 ms or so, as it was before
the join. That machine has 125 GB of memory and never writes a scratch file back. So the cause is still an inference. The writes went, several other things
changed with them, and on one-core machines four joiners then left the p99 at its usual 154 ms.

| Way to hold one moment | Writes | Verdict |
|---|---|---|
| Copy the file under an open read | The file, and its chunks | Lost; kept in `experiments/snapshots` |
| Compress from an open read | The WAL, for the whole transfer | Not built. The WAL grows by some 25 MB a second, and each page lookup searches all of it |
| Copy with no read, then send what changed | None | Not built. The ledger would be known only at the end, and a merge begins from it |
| **Set a page aside before a checkpoint overwrites it** | 36 to 104 MB for 800 | The page journal already reads each page's old version at that point |

Since any chunk can be packed at any time, the donor keeps only its last 96, and packs again for a receiver that is further behind. The first
chunk leaves after 0.03 to 0.2 s, where it took 2. Free pages go as zeros.

**Idle time.** A nice thread keeps the core for a whole slice, and one of the idle class starves on a busy machine and may not raise its priority
again. So there are two threads, and the ordinary one does the work whenever the idle one falls under an eighth of a core. With a donor on one real core, reads' p99 did not move (3.1 ms before and during).

We guessed that idle time is free. On one-core virtual machines the donors' reads went from 3 ms to between 8 and 35. Machines that never idled showed 27% steal,
and those that idled 40% showed under 3%, so we take it that the host's quota stopped them. A job that had to share the only core is now followed by a rest of 1.5 times what it lost, down to a
pace of 20 s for 4M rows. On one real core, which has no quota, this buys nothing, and a join takes 13 to 18 s where it took 9. No pair of runs on virtual machines has shown
what it buys there. We also guessed that a donor with cores to spare would never rest. But the kernel wakes other threads on a core that runs only
idle work, and a node 65M changes behind took 15 to 17 s. With rests only on machines of one core it takes 12 to 14.

**Which donor.** On one-core machines, in regions of three, 50 joiners took 31 s at the median and 86 s at worst: the two nodes left were both relays, with no
idle time. An empty node now asks its neighbours how busy they are. In the next run, with larger regions too, it was 15 s and 33 s. A receiver does not leave a slow donor.

**With the limits off.** 50 joiners and six healthy nodes of two cores each, on one 32-core machine with 4M rows in memory, three runs each way:

| | Last joiner, s | Healthy lag p99, ms: usual → during | Healthy reads p99, ms (usually 1) |
|---|---|---|---|
| Default budgets | 21.1, 16.7, 18.4 | 168 → 203, 239 → 749, 142 → 240 | 6.4, 21, 3.6 |
| No budgets | 14.6, 16.1, 15.9 | 143 → 261, 142 → 218, 142 → 196 | 7.7, 47, 8.2 |

The byte budgets make no difference that these runs can show, since the stand-in's links already put live changes first. Lag stayed near 150 ms for the first nine seconds, and rose
only as the joiners went live. We did not find why, nor why reads were slower. The joiners filled their 18 cores, and the machine's processors waited for its host's.

**The window** was 600 ms of data, whatever the round trip. On a link slower than the byte budget, live changes would queue behind that. It is now three round trips' worth.

## Installing

Other programs hold `data.db` open, so it cannot be renamed away. Renaming only when none does was rejected: one that has opened the file and not yet read it
holds no lock, and would pair the old file with the new WAL.

| Way | Times that a page is written | Writes wait |
|---|---|---|
| SQLite's backup call | 4: staged, WAL, page journal, file | 2.2 s for 0.8 GB; 10.8 s for 1.8 GB |
| **Our own commit of the pages that differ** | 4, or 1 for an equal or free page | 2.4 s for 1.8 GB |
| **For an empty node: past the file's end, then one small commit** | 1 | 0.03 to 0.2 s |

Those are single runs on a busy machine. The backup call searches the WAL for each page that it writes, so its time grows with the square of the size. We
write the frames and SQLite's index of them ourselves; both formats are documented. Spoiling the index, so that SQLite builds it again, was simpler and worked, but
readers get `SQLITE_BUSY` meanwhile.

An empty node's install also ended a second cost. Replaying the transfer's 10 s of changes took 4 to 6 s beside a checkpoint of the whole file, and takes 0.4 to 0.7 s without.
A node that is merely behind still pays that checkpoint, on its own thread. At first the writer took it over as soon as the WAL was long, and stalled for 0.8 s.

The first version of the empty node's path passed every test and never ran: it asked for a log of length zero, and an empty log has a header. Only the
phase times in the log showed it. A test now looks at the size of the WAL.

## Hundreds at once

With 894 empty nodes in 60 regions and six donors, the last had its image after 44 s (simulated, 306 MB). A source took four insistent askers from abroad, who shared its
budget and set the pace for everyone behind them. With two it is 26 s. With three donors and starts spread over 20 s it is 46 s either way.

Nodes that start together did not know of each other when they chose a source, since a seed introduced only peers that had answered its own ping. In 4 of 12 runs on a busy machine, a
region fetched two copies. Our first fix was for another race, a real one, and did not help. After the second, 0 of 18 runs did.

## Pulls over far and very thin links
Each pull began with fixed limits on silence, so a link slower than those made every pull time out and be repeated. The limits now carry over
from the pull before. These are single runs of three real processes on a busy machine, with the bytes that the node received.

| The node had missed | Fixed limits | Carried over |
|---|---|---|
| 6 MB, with eight times the usual delays between continents | 17.6 MB in 57 s | 6.3 MB in 25 s |
| 0.5 MB, at 150 kbit/s | 1.5 MB, unfinished after 75 s | 1.3 MB in 72 s |

A burst of transactions of several megabytes that outruns the link is partly received twice, since pulls fetch what is still queued to be pushed.
We saw 1.4 and 2.3 times the bytes. Pulling nothing beyond a transaction whose pieces are being pushed gave 1.6 and 1.3, so we left it out.

## Finding silent divergence

Two busy nodes never hold the same transactions, so their hashes differ all the time. Comparing only at a common prune point stops
working when an absent member holds pruning back. Instead, a row counts as diverged only when both nodes remember the same stamps for it above
the same prune point, and still differ. That needs no quiet moment and no exchange of ledgers. A node mends only itself.

At first two agreeing peers were enough. But a snapshot copies its donor's faults, and both witnesses came from the node's own region,
which is where such copies are. Counting a donor and its copies as one vote does not work: every node descends from the founder, and
once versions are pruned nobody knows whether a row is older than a copy. So the panel is now wider and spread over regions, and since
no vote can tell two copies of a fault from the truth in a fleet of three, the overwritten row is synced to `mended.sql` first.

## Appendix: the rules in detail

The manual gives the ordinary case. These are the exact rules and limits, as of commit 93108e8.

### Pulls

A pull asks one peer for every range of versions that the node lacks, and the peer answers in its log's order, in parts of 64 KiB.
Each pull is sized to take about 2 s at the rate of the one before it, from 128 KiB to 4 MiB. A slow answer is never given up. A
silent one is, after 0.8 s if nothing has come, and after 3 to 12 s once it has begun. A peer or a link that proved slower in one
pull is given more time in the next, up to 4 s to begin and 12 s to go on. After two silences in a row, a pull asks for only 16 KiB.

A node feeds two peers at a time with more than 256 KiB. It turns others away, and they pull from whoever is ahead of them, so a backlog
spreads through a tree. While others are asking, a peer that is
far slower than the other loses its place after 2 s, and otherwise the slower one does after 8 s.

Transactions that cannot be applied yet wait in memory. Once 12 MiB of pushed ones are waiting the node drops further pushes, and pulls them
later. An origin that is nearly up to date keeps 64 KiB of room all the same. The node keeps what it has pulled, up to 32 MiB in all, and past that it drops the newest. One transaction is always applied as it is, however long that takes.

### A snapshot

A snapshot is one of two kinds of *image* of a peer, its *donor*.

| Image | Holds | Goes to |
|---|---|---|
| Changes | The cells, versions and tombstones that the node lacks, once for each row however often it changed, and any schema changes that it missed | A member, as a rule |
| Pages | The donor's whole SQLite file | An empty, copied or expelled node, or one that lacks what the donor has pruned or over 256 schema changes. Also a member that has little of its own, if so many rows differ that pages would be quicker on its links |

1. **Image.** It shows the donor at one moment, and has its last 4 MiB of log. The donor reads and compresses it in chunks of 256 KiB, and sets aside only
   the pages that change meanwhile. One image serves all who ask within a minute.
2. **Transfer.** The receiver checks each chunk, gets a bad or lost one again, and passes the chunks on to other nodes
   as they come.
3. **Merge.** The receiver merges changes while they arrive, in key order, into a private copy of its file. Into an image of pages it merges
   what only it holds. Then it adds the transactions that it has taken meanwhile.
4. **Install.** It writes the pages that differ from those of `data.db` as one synced commit. Readers, other programs included, see
   the old state or the new. Writes wait during this step only.

An empty node has nothing to merge. It writes the pages straight into `data.db`, past the end that SQLite knows of, and its
install takes no longer for more data.

After a partition of many sides, a node takes one image straight after another, each from the peer that has the most to give. Sixty sides need about ten rounds.

| If this dies | Then |
|---|---|
| A connection | The transfer resumes at the next chunk. |
| A neighbour on a detour | After about a second its chunks go by the other paths. |
| A node that was passing chunks on | After 3 s the receiver resumes from the node before it. |
| The donor | After 3 s the receiver starts again from another. |
| The receiver | It restarts with its old state, or the new if the install had committed. Back within about 45 s, it fetches only the chunks of pages that it lacks. |

Those 3 s grow by an eighth of the time that the transfer has taken, up to a minute, so that a short outage does not waste a long transfer.
A slow link only makes a transfer slow, as long as it carries the donor's fleet state in two minutes and a chunk in ten. That takes 30 kbit/s at most.
A donor that packs at under a quarter of the usual speed, and has over 10 s to go, says so after 1.5 s. Its receiver then starts again from another
that is as near, but only once.

A receiver needs free disk of 2.5 times the donor's file, plus its own file's growth and any pages that its own writes change in an image of pages. An empty one needs 1.5 times in all, and a
donor a quarter of its file, or half for changes. A node without it declines, and says so under `warnings` in `status`.

### Sparing healthy nodes

A source feeds one node in each region and sends later askers to that node, so a region's nodes form a chain and finish
together. Nodes ask their own region first, and an empty one takes the least busy of the neighbours that it knows. If all there need an image, one of them fetches it from outside. A source
feeds four nodes at most, two of them in other regions.

| Setting | Default | Limits |
|---|---|---|
| `--snapshot-mbit` | 800 | All that a node sends of snapshots |
| `--snapshot-wan-mbit` | 240 | The part that goes to other regions |

Set these to about four fifths of your links. Chunks travel on a connection of their own, behind live changes, and only a few
round trips' worth are on their way. A donor compresses on two threads, in time that no other thread wants. If that leaves it under half a
core, it goes on at slightly lower priority than the node's other work. A machine of one core gives only an eighth, and also leaves some time idle.

A running node gives live changes a turn after every 96 KiB of a long pull. While other nodes write, all replay what a returning region wrote in
stamp order and at one pace, for the same reason as they show a merge together. The pace begins at 50,000 row changes a second, and then follows what nine nodes in ten can take, between 15,000
and 100,000. A slower node sees such writes late, and holds up nobody. When writes pause, each node goes as fast as it can.
