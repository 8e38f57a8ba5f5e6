# What keeps a thin link full

**In short.** [The first design for bad links](full-links.md) shed spare copies, but a link with room for 1.3 copies still stayed full for seconds, or for good. A count of every frame at the link showed that the load was our own reaction to it. Fleets of up to 240 nodes now recover, and a link that flaps twice a second is no worse than a dead one. **900 nodes still miss the target.**

## Method

The traffic simulator logged each frame that was offered to one region's link, with its kind, its sender and its fate. We summed those by the quarter second, both as they passed and by when they were first sent. The second view found the most, since repeats hide who sent too much. Each figure is one run, unless it lists several.

## What filled the link

In a fleet of 60 regions the link carries 3.9 Mbit/s, and one copy of the writes takes 2.8.

| Traffic | How much | Why | Now |
|---|---|---|---|
| Hedges | 5.5 Mbit/s in, as the link narrows | Every sender's answer is overdue at once, so each sends its last 0.4 s again through a helper. The transport then repeats those too | A helper sends them as spare copies until its own way has proved clear. A region whose own link is thin hedges nothing |
| Spare copies | Up to 1 Mbit/s, for seconds | The transport drops them at a queue, and with them the asks that would have shown that queue. The silence then passed for an outage | Asks never take the spare lane |
| Voters' positions | A voter sends 0.5 Mbit/s at 300 nodes, and 1.2 at 900 | Each region asks every voter each second. Once a region is 2.5 s stale, each of its nodes does | A voter on a thin link is asked only if no majority does without it. A thin region asks as one node |
| Summaries | 0.2 Mbit/s each way at 300 nodes | Every other region's fetcher asked the thin one, and half of each node's neighbours are abroad | They share one node's rate |
| Pings and relayed probes | Up to 6 Mbit/s at 900 nodes | One lost run of pings starts a rumour, and every node checks it each 0.4 s | A peer behind a full link is left to its own region for 10 s |
| Writes sent to a second entry | 3.4 Mbit/s at 900 nodes | Lost answers made the first entry seem dead | It is not doubted while its link is known to overflow. That is known too late at 900 nodes |

**The missing writes** of the first design's run at 900 nodes were not lost. The last two rows kept the link full until the writes ended, and pulls were still bringing them when the run did.

A region learns that the thin link is its own when a third of the others call it full. It tells its neighbours and those who ask for its position, in a last field of those frames, which 0.5.0 ignores.

## What each step gave

| 240 nodes in 60 regions, with a bulk edit as the link narrows | Prompt again after |
|---|---|
| Fewer positions and summaries, and asks apart from spare copies | Over 7 s |
| No doubt of an entry that overflows | About 6 s |
| Detours as spare copies | About 4.5 s |

| Nine nodes: p99 in ms over the first 6 s after it narrows, by seed | 1 | 2 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|
| Before | 611 | 386 | 669 | 1,943 | 298 | 243 |
| After | 248 | 309 | 266 | 379 | 261 | 178 |

At 900 nodes, the p99 from 5 or 6 s after the narrowing went only from 4.2 s to 3.2.

**On real processes** the transport had a fault that its model lacks. In two runs of five, repeats kept the link dropping over a quarter for a second. A sender then cut its rate below its own writes, and the region was 3 to 5 s behind, against 0.5 to 0.7 s in the other three. Repeats alone can explain a loss of up to half, so the first cut now waits twice as long unless more is lost. Three runs since were at most 0.7, 0.8 and 2.0 s late, and under 130 ms from the fourth second on. With the narrowing in a span of 10 s, their p99 was 439, 547 and 1,192 ms, so **the target is missed where the link narrows suddenly.** The machine was busy in all of these.

## A link that flaps twice a second

Late answers made such a link pass for a full one, which stopped the detours.

| Change | p99 on real processes, where a dead link has 198 ms |
|---|---|
| An answer that was overtaken shows no queue, since a queue keeps the order. Two lost asks and then a prompt answer are an outage | 296 |
| After three outages, detours go on whatever the link seems to be | 198 |

The simulator had broken a connection at every cut, however short. A cut of under a second now only delays what the transport would repeat. There, outages of 250 to 500 ms give a p99 of 191 to 248 ms, on three seeds each. Outages of 100 or 150 ms give 192 to 877.

## What failed

- **Holding back pulls for 1.1 s,** while the transport is still repeating. Most pulls over a full link are duplicates. But at 240 nodes this ended the jam a second sooner and raised its p99 from 1.1 to 1.6 s, and with nine it changed nothing.
- **Asking a full link less often,** to save the answers' 4% of it. No seed of six changed by more than 10 ms.
- **A helper that refuses detours into a link that it sees overflow.** It sees that a round trip after the burst.
- **Waiting 3 s before the transport's first cut.** A path that has both a queue and loss of its own then took too long to be recognised.

## Keeping a silent entry

We had blamed the batches that go again to a second entry. So [a patch](../experiments/broadcast/understudy.patch) keeps a silent entry for 3 s, unless the next one answers promptly. With `X=27` it also holds back pulls, and sends no spare copy to an entry whose answer is overdue. These are single runs at 1.3 copies.

| p99 in ms over the thin links, from 5 s after they narrow | Without | With |
|---|---|---|
| 300 nodes in 20 regions | 133 | 131 |
| 900 in 60: 16 s without, and 10 s with | 4,788 | 4,208 |

**It lost.** The first plane's batches no longer went by TCP, but the link stayed full, and the first two seconds' writes were 6 s late and not 2 to 3. The spare room is 0.9 Mbit/s. While the link is troubled, answers, probes, summaries, positions and pulls take 1 to 2 of it, and no one kind has most. After 3 s of that, origins are left to pulls, which need ten more seconds.

So trimming one kind of message will not do. Each of 59 regions has its own dealings with the thin one, and their sum is the load. Only serving it from one neighbour would remove that.

The model also repeats a lost datagram each round trip for a second, where the real transport repeats no more than have arrived. It so offered the link over ten times its rate, and may make this case look worse than it is.

## What is left

- **900 nodes.** As the link narrows, nearly every answer out of the region is lost, so all senders turn to a second entry and send their last batches again, by TCP. That is about 2 s of the whole link, and its spare room needs far longer. [A patch](../experiments/broadcast/said-full.patch) excuses a region that has called its own way full, and holds back pulls. It took the p99 from 3.2 s to 2.3, and lag was falling as the run ended. But that word is mostly lost with the answers. [Keeping the first entry](#keeping-a-silent-entry) failed too.
- **A real death behind a thin link** still has every node probe it. Liveness would have to be judged once for each region.
- **Beside another node's load of 10 MB,** other origins' p99 on real processes was 125 to 225 ms in four runs before this work, and 135 to 249 in five after it. It was a little worse in each of three pairs. But in one run after it, on starved cores, some were 35 s late. [Later work](false-jams.md#beside-a-load-on-a-thin-link) took that up.
- **Status does not always name a link that is far too thin.** [A test](../experiments/broadcast/named-link.patch) offers a link of 0.2 Mbit/s up to five times that. In three runs of ten, side by side on a busy machine, the warning did not come within 30 s. Perhaps too few answers cross for the exit to lower its limit, or the starved test wrote too little.
- **A fleet of 100 origins or more asks for fewer positions over a thin link,** so a node there that is behind may overstate its staleness by some seconds. Smaller fleets gain nothing by that, and ask as usual.
- **3,000 nodes have not been run.** Four simulated seconds did not end in 150 s on eight cores, and an earlier try held 17 GB. There a position would have about 10 kB, and a thin region's few questions alone would take a sixth of its link.
- **The first second or two after a sudden narrowing** is mostly 0.3 to 0.8 s late. A sender needs a round trip to notice, and over half of what it sends meanwhile is lost. Only more spare room would shorten that: compressing batches on a thin link is the next thing to try.
- A better design for all of these may be to serve a thin region from one neighbour's entry, which has every write in one batch already. The link would then have one sender and few headers.
