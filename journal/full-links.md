# Broadcast over thin, flapping and half-cut links

**In short.** Three copies of every write made a thin link collapse. Exits now time each region's answers, and give way in steps: spare copies first, then heavy origins, then all pushes. A link that has failed is distrusted, and a node that is cut off at home sends its writes round. Good links keep three copies, since nothing cheaper kept today's lag.

## The problem

An independent stress test, run by a model, sent real TCP and UDP through queues. A link that could carry one copy 2.7 times over left its region 26 s behind. One node's load of 10 MB made other origins 16 to 28 s late there. A link that was down for 2 s in every 4 was ten times worse than a dead one, and a node that reached one far peer made healthy nodes four times later.

Our simulators showed none of this, since each node had a link of its own, with a queue that never ended. The traffic simulator now has a region's shared link with a bounded queue, and the old code fails there in the same ways. The transport's part is a model: repeats, copies, and bulk that yields at a queue of 20 ms.

## The limits

Larkspan's writes are 2.7 Mbit/s for one copy, with headers. At 1.3 times that, 0.8 Mbit/s is left for all else. A bulk edit of 200 kB then needs 2 s, so its origin's later writes cannot make 250 ms, whatever the protocol. No sender learns of a narrowing in under a round trip. Meanwhile 57% of the packets are lost, and making up for each lost 100 ms takes 190.

A cut cannot be noticed in under a round trip either. Between Ashburn and Frankfurt that is 100 ms, and the detour by Singapore takes 190, so the first writes need about 300.

## The design

| Part | Where | Rule |
|---|---|---|
| Room | `overlay/push/room.rs` | Answers that are 30 ms late for 35 ms show a queue. Spare copies pause for 2, 8, 32 or 64 s, and return over twice that |
| Weights | `weights.rs` | An origin that has sent 192 KiB in the last second, in batches too long for datagrams, crosses once in the bulk lane. On a thin link, so does any transaction over 16 KiB |
| Hand-over | `uplink.rs` | An exit whose ways are mostly full, and a quarter of them dropping, sends one copy to the nearest willing region. That lasts 60 s, doubling up to 16 minutes |
| Overload | `room.rs` | After 3 s of loss with a queue, origins over a falling weight are not pushed. The limit rises again once the entry says that it has caught up |
| Fetchers | `full_links.rs`, `engine/sync/fetchers.rs` | Only the entry pulls over a full link, and it passes on what it gets. Nobody pulls what is still arriving in order |
| Hedges | `links.rs` | What an overdue answer leaves unconfirmed takes a detour at once |
| Trust | `trust.rs` | After a failure, writes take the detour too for 4 s, doubling up to 256 |
| Cut off at home | `duties.rs` | A node that doubts its whole region asks a far helper for a detour back into it |

No new message was needed. The three new fields end their frames, where 0.5.0 ignores them.

## What it gains

Simulated, at 6,000 rows a second, one run of 30 to 40 s each. Times are the p99 in ms of the writes that cross a bad link. "Before" ran on a first version of the link's model, in which a thin link was 7% thinner and streams never backed off.

| Nine nodes in three regions | Before | After | The part that does it |
|---|---|---|---|
| Room for 2.7 copies | Over 40,000 | 100 | Room |
| For 1.3, from 10 s after it narrows, six seeds | Over 40,000 | 103 to 124 in four; 755; 5,243 | Room, and fetchers for the first losses |
| For 0.8 | Over 40,000 | 18,000, with no snapshot | Overload and fetchers |
| For 3.5, beside another origin's 10 MB | Over 40,000 | 103 | Weights |
| Down for 2 s in every 4 | 1,128 | 192 | Trust |
| The longest lag as a cut begins | 1,936 | 349 | Hedges |
| Healthy nodes beside a half-cut one, against 116 in calm | 438 | 116, after the first 3 s | Cut off at home |
| 20% loss; 30% | | 166; 228 | The transport |

By itself, the first version of Room left the link of 1.3 copies 20 s behind: every node pulled what had been lost. With fetchers and quicker news of a queue it recovered, to between 160 and 320 ms. Sparing it backpressure's questions gave 117 to 160.

The hand-over took 60 nodes in 60 regions from 429 to 141 ms. Weights also help good links: a load of 10 MB reached ten regions in 4.0 s with 1.1 copies, where it took 4.8 s and 2.0.

With 60 regions, six of them on bad links, lag counts from 5 or 6 s after the fault. These are single runs, and those of 900 nodes count only 2 s of writes. **3,000 nodes have not been run.**

| Nodes | The six links | p99 over them | Of the whole fleet |
|---|---|---|---|
| 180 | Room for 1.3 copies | 137 | 138 |
| 900 | Room for 2 | 169 | 145 |
| 900 | **Room for 1.3** | **4,245** | **Some writes had not arrived 6 s after the last** |
| 900 | Room for 3.5, beside another origin's 4 MB | **274** | 191 |
| 900 | 20% loss | 137 | 139 |
| 900 | Each flaps towards one other region | 119 | 139 |

So 900 nodes miss the target at 1.3. We have not traced that. The likely cause is the messages that are not writes: the mean region receives about 1 Mbit/s more at 900 nodes than at 180, which is all the spare room. Summaries and voters' positions grow with the fleet, and nothing spares a thin link of them. Start there:

```sh
cargo run --release -p meshrow-traffic -- run --scenario thin --settle 5 --seconds 9 --rows 400000
```

## Fewer copies on good links

The target was 1.7 copies at today's lag, with a relay's death and 1% loss. We built parity, with the library `reed-solomon-erasure`: each plane carries one of three shards, and the first two entries each join any two. These are simulated, with 120 nodes in 20 regions, one run of 10 s each. [The patch](../experiments/broadcast/parity.patch) has them all.

| Between regions | Copies of the rows | Mbit/s into a region | Packets' CPU for a row, µs | Excess p50 | p99 / p99.9 at 1% loss | With 5% frozen too | The longest lag with 5% frozen |
|---|---|---|---|---|---|---|---|
| Before this work | 3.0 | 7.9 | 6.2 | 3.7 | 9 / 13 | 10 / 13 | 141 |
| **Three copies** | 3.0 | 8.0 | 6.2 | 3.7 | 9 / 13 | 10 / 14 | 147 |
| Two | 2.0 | 5.5 | 6.0 | 3.7 | 9 / 18 | 10 / 62 | 268 |
| Parity | 1.66 | 5.3 | 11.5 | 4.1 | 6 / 91 | 8 / 159 | 663 |
| Spare copies of short writes only | 1.79 | 5.2 | 6.1 | 3.7 | 11 / 172 | 55 / 403 | 1,264 |
| One | 1.0 | 2.8 | 5.6 | 3.7 | 166 / 242 | 324 / 1,012 | 1,766 |

Parity meets the count and the p99. But a write is 230 bytes and a packet's wrapping 60, so on the wire it saves no more than two plain copies do. It also nearly doubles the CPU for packets, since shards must meet inside the region, and that leaves out the coding. No design under two copies can hide two faults at once, which is what a dead relay and a lost packet are.

So good links keep three copies, and **the target is missed**. The bytes matter where a link is short of them, and there the count now falls to one by itself. Two copies are the next best, if bytes between regions come to cost money.

We first took `reed-solomon-simd`. With it the simulation had not ended after several times as long, probably since each repair of even two shards runs a transform of 65,536 points.

## What failed, and wrong guesses

- **Judging each link by itself.** A full link loses asks, so its entry is doubted, and the next entry's link begins with no history and all spare copies. Room is now kept for each region and plane.
- **We looked only at what enters a region.** With 3 or 20 regions that seemed enough. With 60, one write of 3 kB leaves as 59 copies, which is 0.4 s of a thin link. The answers that came in were late behind those, so senders elsewhere gave up too, and 300 nodes stayed 2 to 3 s behind. Hence the hand-over.
- **Our own repairs made the jam.** As a link narrowed, hedges and resent batches tripled the load, and kept it overflowing for so long that pushes were stopped. Both now wait while an answer is late, and a fleet of over eight regions hedges 80 ms later.
- **A link's return looked like a queue,** since what had been held up came late. That switched off the detour just before the next failure. Answers now count for nothing in the first second.
- **Backpressure's questions took a quarter of a thin link,** and asked more often the later it was. A member behind one is now asked twice a second.
- **Guessing from an idle link that the region has caught up.** Pulls that only keep up leave a link busy too, so pushes never came back. The entry now says so.
- **Spare copies came back and took all of bulk's room,** since bulk keeps a shorter queue than the one that stops them. While they are returning, 15 ms for 0.4 s stops them too.
- **Letting a slow first entry stop the other planes** was rejected on paper. That is just when they are needed.
- **Pushing on whatever was pulled from its author** was the first idea for a half-cut node. After a partition, or behind a thin link, many nodes would do that at once. The cut-off node knows better, and needs only an existing message.
- **A seal hid behind a load.** A voter left seals to others only behind transactions of over 64 KiB, so 200 of 50 kB did not count. The traffic simulator never prunes, and could not show that.

## What is left

[Later work](thin-links-in-large-fleets.md) took up the first two of these, and the run at 900 nodes.

- **A link that narrows suddenly** to 1.3 copies is 0.3 to 3 s late for up to 8 s, while the first losses are made up.
- **A link that flaps twice a second** has a p99 of 650 ms. In the model each cut breaks its connections, and the answers that wait for new ones probably pass for a queue.
- **A bulk edit holds up its origin's later writes** for as long as the spare room needs. That is probably why two seeds of six had a spell of 1.5 and 6 s on the link of 1.3 copies.
- **The hand-over ends to see whether it is still needed,** which makes that region's writes late for a second or two, every 16 minutes at best.
- **A starved machine looked like a queue,** and still does [where the transport cannot vouch for the path](false-jams.md). Spare copies to it then stop. An entry's death in such a region then costs a detour or a second, and not a few milliseconds.
- **A backlog** still reaches many regions through [a tree of pulls](bugs/heavy_data_reaches_many_regions_late.md). Its author could push it instead, handing each batch to another region to copy, as it does with live loads. That uses every uplink in two hops. It needs a window of about 8 MiB, so that inboxes keep what comes out of order, and pulls must stand aside meanwhile.
- **Decrees** still [lie in their publisher's order](bugs/schema_change_behind_large_write_delays_others.md). A way of their own would not be enough for a schema change, which promise 5 puts after its node's earlier writes. There, a write must depend only on changes to its own tables. Seals and other decrees could go in a second origin of each voter, but reports, seals and the end of a run all assume one origin for each run. Neither is built.
