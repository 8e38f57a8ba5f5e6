# Telling a writer and a proxy where the fleet is

## Problem
With HAProxy fed by subscriptions, rows arrived on time and customers still saw errors. A deploy tool that drained after a plain acknowledgement
failed 320 requests in 15 deploys. A node that was 90 s stale called itself healthy, and a janitor on it deleted 1,000 live rows.

## A token for a read
A read's token must cover absent rows too, so it is the node's whole position, as for a write that changes nothing.

The trap is the moment between SQLite's commit and the ledger's update. A reader can see rows that the committed ledger does not have yet.

| Option | Outcome |
|---|---|
| Read the ledger after the query | Wrong in that moment |
| Wait for a commit in progress to end | Right, but a read would wait for a large commit. Rejected on reasoning |
| Read the log position inside the query's snapshot | One more statement for each read, and a snapshot's install does not move it. Rejected on reasoning |
| **Keep a second ledger that is advanced after the log's sync and before the commit** | Chosen. It may cover a little more than was seen, all of it durable |

The token is printed once for each commit, and only if a query asks. It is 3.6 KB at 900 nodes, so a proxy that makes many reads passes `token=false`.
We kept it on by default, since a default that depended on the fleet's size would work in staging and fail in production.

## Tokens that claimed too much
Reading the code found three ways in which a token passed on a node that lacked its rows. Each now has a test.

| Case | Options | Chosen |
|---|---|---|
| The ledger forgets an origin after 16,384 later ones, and took all of its stamps for held. On real processes, 16,500 migrations with rows made `after=` and `wait` pass a lost write | Remember every origin, which grows without end. Remember only those that lost a write, which nobody knows: the loss is on a disk that is gone | Refuse the token, with its own error. Tokens that old are rare, and a client can go on without one |
| A session read rows, its node was replaced, and its token then came from the new ledger | Join the old position with the new, which gives a token that can never pass. End every session at a replacement | Count the times that the ledger lost something. A reader notes the count before it reads, and gets no token if it has moved |
| After force across a live partition, both sides seal and change their schemas under the same numbers | Carry the latest decree's digest, which a node remembers for only 256 decrees | Carry a short digest of the latest forced decree. It costs one bit in a fleet that was never forced |

The first of those runs also made a token of 198 KB, and the PostgreSQL port then reported an error after each commit, since a parameter status may have 30,000 bytes.

## `wait`
Asking every node from one would be 900 copies of the token over the wide links. So one member of each region gathers its neighbours' answers.
They answer when they hold the token, so there is no polling and no second round trip. A gatherer that is frozen costs one retry of 400 ms, through another.

At first the asker sent the token straight to the gatherers, and a simulation without dialling gave 8 to 16 ms over the round trip. That was a wrong guess:
a node that seldom waits has no link to them. In the traffic simulator, which dials, 40 nodes had a p99 of 897 ms over the round trip.

| Way to the gatherers | Outcome |
|---|---|
| Straight there | Two more round trips each way for a node's first wait |
| Every node keeps a link to every region | Rejected on reasoning. It costs while nobody waits |
| Through the voters, whose links to each region are always open | Rejected on reasoning. The detour is as long as the way to the nearest voter |
| **Through the second plane's exit and entries** | Chosen: 5.4 ms in the same run. It adds two hops inside regions, and leaves the first plane alone |

These are simulated, with 900 nodes for 5 s (`meshrow-traffic run --seconds 5 --waits N`). Each wait has the long token of an update, and its time counts from when the write was due.

| Waits a second | Over the round trip: p50, p99, p99.9 | Writes' excess: p50, p99, p99.9 | Bytes for a row, median node | Busiest sender, Mbit/s |
|---|---|---|---|---|
| 0 | | 5.1, 8.2, 9.6 | 56 | 34 |
| 4 | 6.9, 9.1, 9.1 | 5.1, 8.2, 9.6 | 58 | 34 |
| 100 | 7.0, 11.2, 162 | 5.1, 8.4, 10.3 | 101 | 36 |
| 4, with 1% loss | 78, 569, 569 | 5.1, 11.0, 14.4 | 58 | 33 |

A wait takes 1,815 messages and 2.4 MB in the whole fleet, nearly all of it the token on its way to each member.
On 30 real processes, 100 waits a second took 4.5 ms over the round trip at p50, and 7.9, 9.3 and 8.4 at p99. The writes' p99 excess was 7.7, 7.6 and 7.6, against 7.3, 7.8 and 7.5 without them.

These features arrived among changes to the broadcast and the writer, so no earlier commit differs in them alone. We compared one commit with itself, with them compiled out:
39.0, 43.6 and 41.9 µs for a row change with them, and 40.3, 46.1 and 41.6 without. The runs differ by more than the features do.

A wait once counted only the members that the asker knew. An asker that was behind could then say "all" while a newcomer answered without the write.
Answers now carry the latest admission that their senders knew, and the wait does not end before the asker has it.

## `stale_seconds`
| Option | Outcome |
|---|---|
| Every node asks every voter each second | Computed: each voter sends 19 Mbit/s at 900 nodes |
| Ages carried in the summaries that neighbours swap | Computed: about ten hops of 0.7 s, so a healthy node would hover near a limit of 5 s, and an idle fleet far above it |
| **One node of each region asks the voters, and the others ask it** | Chosen. A voter answers 60 questions a second, and a node receives one position a second, about half a byte for each row |

A question carries the time at which it was sent, so no clocks are compared. A node whose group leaves it over 2.5 s stale asks the voters itself.
The simulator checks every claim against what the voters held, and every wait against the tables of the members that it counted.

Our first check of `wait` raised three alarms in 150 seeds. Each was a replaced member that still ran, cut off. It is no longer a member, so `wait` does not
count it, and its `stale_seconds` is what shows its proxy that it is out.

**A machine that stood still.** The monotonic clock stops in a suspend, and every clock of a virtual machine stops while its hypervisor freezes it.

| Option | Outcome |
|---|---|
| `CLOCK_BOOTTIME` | Counts a suspend, but not a freeze |
| The wall clock alone | A clock that is set back would understate |
| Peers' clocks in the questions that they send | A delayed question looks like a freeze, so one member's partition would make a voter stale |
| **The monotonic clock, plus forward leaps of the wall clock, plus leaps of a peer's monotonic clock between two answers** | Chosen. A round trip bounds each reading on both sides, so delay raises no false alarm |

The same comparison shows when the peer stood still, and its own figure is then not believed.

**Force.** The forced side has a majority of its own voters, and so looked fresh beside the true majority. Making both sides stale once they meet does nothing
during the partition, and would let one forced node make 899 stale. Instead the forced side stays stale until each former voter has answered it with the same decrees
or been retired. A report would not do as that answer, since it does not depend on the decree that it names.

## The members table
A real table would be copied by snapshots, compared by `verify` and written once a second. A virtual table needs none of those exceptions. The price is
that programs which read `data.db` do not see it.

Polling it on 24 real nodes showed a cut-off node calling all 23 peers dead for 2 s, and again for 1 s after the heal: peers fail after 2.5 s, and the node knew that it was stale
only after 5. A proxy there would have dropped every route. A lower limit of staleness would flap on a healthy node. So a silent member is dead only once the node has been fresh
at a later moment, and not within 3 s of a cut. A killed member now shows as dead after about 1 s, where it was 0.3.

## The example
100 deploys through three HAProxy instances, beside the workload at 6,000 rows a second, with a proxy's node killed and a schema change among them,
failed none of 14,157 requests. With the deploy tool draining after its strict acknowledgement, the farthest proxy failed 304 of 2,263.

The first example raised a counter in the site's row. A deploy through a stale node then reused a number, the proxies' old answers passed for new ones, and the tool drained
too early. So did a site that was deleted and made again. Tokens do not help a feeder that changes nodes, since a dead node's token may cover writes that only it holds.
Each deploy now adds a row, and the greatest wins on every node.

## The figures in full

[`experiments/positions`](../experiments/positions/README.md) has the commands. For subscriptions, three nodes with 4M rows take 6,000 row changes a second and a bulk edit of 5,000 routes.
One node has 1,000 subscriptions by key and seven over whole tables. A probe writes on another node 50 times a second for 20 s.

| Delay at p99 | One run on 32 quiet cores | Three runs on a busy machine |
|---|---|---|
| By key | 2.4 | 7.7 to 10 |
| Join, view or `UNION ALL` | 2.6 to 2.8 | 5.4 to 7.4 |
| Totals; a whole table; anti-join | 6.5; 10; 12 | 11 to 15; 14 to 15; 22 to 32 |
| A join that reads the edited column | 106 | 12 to 30 |

That node used 173 to 211 MiB and 1.7 to 2.2 cores, where one without subscriptions used 0.7. A large subscription took 2 to 16 s to begin, one at a time.

Waits ran three times on 30 processes in 10 regions, on 32 quiet cores. The table has the medians. At 900 simulated nodes a wait takes 1,815 messages and 2.4 MB in the whole
fleet, and 100 a second raise the writes' p99 excess from 8.2 to 8.4.

| | Excess, p50; p99 | CPU for a row change, µs |
|---|---|---|
| With read tokens, `stale_seconds` and the members table compiled out | 3.8; 7.6 | 41.6 |
| As shipped | 3.9; 7.5 | 41.9 |
| With 100 waits a second, and their writes | 4.0; 7.6 | 52.4 |

## What to try next
- Under loss nearly every wait meets one of TCP's retransmissions. The question and its answers could take two planes, in datagrams.
- A gatherer could leave out the entries that its members confirmed for an earlier wait. That would remove most of the bytes at high rates.

## Known weak assumptions
- A frozen machine whose clocks all stopped understates its staleness until a peer answers. If it wakes cut off, nothing can tell it.
- An operator who retires every former voter across a live partition has two fleets, each fresh by its own voters.
- A link from an entry back to an exit is open only while writes use it, so the first wait in an idle fleet may still dial.
