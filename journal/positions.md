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

## `wait`
Asking every node from one would be 900 copies of the token over the wide links. The asker sends it to one member of each region, which asks its neighbours.
They answer when they hold it, so there is no polling and no second round trip. A gatherer that is frozen costs one retry of 400 ms, through another.

With 900 simulated nodes in 60 regions, six waits took 256 to 290 ms from the commit, each 8 to 16 ms over the round trip to its farthest region. Each
took 1,798 messages, two for each other member, and about 2.2 MB in the whole fleet, with the token of a fleet in which every node had just written.
The simulator's nodes take no time. A hundred waits a second beside the benchmark have not been measured.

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

## The members table
A real table would be copied by snapshots, compared by `verify` and written once a second. A virtual table needs none of those exceptions. The price is
that programs which read `data.db` do not see it.

## The example
100 deploys through three HAProxy instances, beside the workload at 6,000 rows a second, with a proxy's node killed and a schema change among them,
failed none of 14,157 requests. With the deploy tool draining after its strict acknowledgement, the farthest proxy failed 304 of 2,263.

## Known weak assumptions
- A machine whose monotonic clock stops, as in a suspend, understates its staleness until its next answer.
- After `--force` across a live partition, each side has a majority of its own voters, and calls itself fresh.
- An origin that ended over 16,384 restarts ago is forgotten, and its tokens then pass everywhere, also for a write that was lost.
