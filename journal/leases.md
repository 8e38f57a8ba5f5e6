# Leases and expiry

## The problem

A trial of 0.5.0 as a service catalogue needed a hand-made heartbeat and sweeper, and both destroyed data. A ban that was renewed just before its deadline was swept in 10 of 10 races. Live agents' rows were deleted at a heal. The cause is the merge rule: a delete beats a concurrent write.

## The design

**The fleet deletes by itself only keys that nobody will need again.** Such a delete is safe however late it arrives, so it is an ordinary transaction, and the merge rule, snapshots and followers need no change. [The manual](../docs/using/leases.md) has the behaviour, and [`core/src/lease`](../crates/core/src/lease/mod.rs) the rules.

These lost on paper, or in a model of 3,000 random histories. None was built.

| Option | Why not |
|---|---|
| Replicated heartbeats | 100,000 leases make 30,000 writes a second |
| Deleting a silent machine's rows | It may only be cut off |
| Leases by consensus, as in etcd | A minority cannot register, and each renewal crosses the world |
| Each node's own verdicts inside `data.db` | A new way to change the file, which snapshots and followers must each handle |
| An `alive` cell for each member | A stale janitor or a wrong clock could win it |
| A deadline outside the key | The sweep beats the renewal |
| Deleting only behind the prune point | One absent member stalls it |
| Hiding expired rows by the clock | Live queries run again every second, and copies differ |

## Decided while building

- **An option is stored as a named `CHECK` that always holds,** such as `CONSTRAINT meshrow_expires CHECK (e = e)`. The catalog and decrees keep their formats. Renames, dumps, imports and schema files needed almost nothing, and `DROP CONSTRAINT` ends the option. A real `REFERENCES` would act in any program that loads a dump with foreign keys on.
- **Only a member with leases writes a presence row.** Otherwise each cut would make 900 nodes write.
- **Janitors use the verdicts behind `meshrow_members.alive`,** and send no probes of their own. A verdict counts against a row only if its inquiry began after the janitor had that row. Otherwise the member is asked again.
- **All voters hide a dead member at once.** Turns would save six tiny transactions, and cost up to 3 s.
- **Sweeps do take turns,** half a second apart, and a later janitor steps in only while the oldest row stays the same. With turns by time alone, all seven would delete the same million rows.
- **A clock is taken at the least that it can be:** its reading, as if the answer took no time. The midpoint, which corrects a node's time, could be early by half a round trip.
- **A renewal in the first 2 s after a pause proves nothing.** It may have waited in the socket since before its agent died. The model had no sockets, and so missed this.
- **A clone's timers stand still,** or it would end its original's leases. The model had no clones.
- **A node that is short of memory or connections still answers renewals,** since its timers run.
- **Each of the node's own transactions is tied to one version of the schema.** A table's name may have passed to one whose rows do not end.
- **Janitors poll, five times a second,** with one seek for each table. Waking on commits would save about that.
- **On a linearizable table, a janitor's delete goes to the leader like any write.** So the leader needs no sweeper of its own.

## What failed

- **The first sweep was quadratic.** SQLite scans the whole table for `(a, b) IN (SELECT … LIMIT 1000)`, and seeks only if that query is wrapped in another. A million rows went at 2,400 a second on one node. The wrapper alone made that 28,000 to 42,000 on three. A test now reads the plan of each statement.
- **Undo went round the rule that only the holder inserts,** since it brings effects and not statements. Replays do too. Each has its own check now.
- **The simulator's heal also started every stopped host,** so none stayed down through a new cut. Two planted bugs that went uncaught showed it. All 15 are now caught.
- **The first benchmark let its own leases end,** because it renewed none until all were granted.

## Measurements

`cargo bench --bench leases -- renewals`, `expiry` or `faults SEED SECONDS` repeats them. These ran as a release build without LTO. All nodes and the driver shared two cores of a machine with a load of over 100, so rates are far below what the design allows.

| What | Target | Result |
|---|---|---|
| 100,000 leases on five nodes, 10,000 renewals a second for 40 s | No write | No row was written. A renewal took 4 ms, and 40 at p99 |
| A paused node's 20,000 leases are hidden | 10 s | 6.6 s |
| The other 80,000 end, after their TTL | 1 s | 0.5 s |
| A million rows expire in three regions: p99 until the next region shows a small write | 250 ms | 166 ms on a disk, against 151 before. In memory, with a simpler driver, 155 against 124 |
| They are gone, and the deletes that this took | | 35 s and 24 s. Exactly 1,000,000 |

`faults` runs 72 agents, bans and small writes on nine nodes, with one clock up to two hours wrong. It checks what every node showed ten times a second. Seeds 1 and 2 had 19 faults and 684 agents, and broke no promise. Neither drew a long two-way cut, and both ran before the wait after a pause rose from 0.5 to 2 s.

| Longest time until | Target | Result |
|---|---|---|
| A killed or stopped machine is hidden | 10 s | 3.8 s |
| A paused one, or one that hears and is not heard | 10 s | 7.0 s |
| A dead agent's row is gone everywhere, after its TTL | 1 s | 0.64 s |
| An expired row is gone, on nodes that are well | 2 s | 1.0 s |

A second set of runs, of the release's code, had four cores for each fleet and two for one. The machine's load was about 100. Seeds 7301 and 7302 of `faults` ran for 110 s, with 12 faults and 511 agents, and broke no promise. A first try at 7301 was ended by our limit of 150 s, before it had checked anything.

| What | Target | Result |
|---|---|---|
| A dead agent's row is gone, after its TTL | 1 s | 0.64 s at most |
| A killed or stopped machine is hidden | 10 s | 3.7 s at most |
| One that is paused or cut off | 10 s | 7.1 s at most |
| An expired row is gone, also with a member down | 2 s | 1.0 s at most |
| 100,000 leases, with 400,000 renewals in 40 s | No write | No row was written. A renewal took 3 ms at p99 |
| A million rows expire, on a shared disk: small writes' p99 | 250 ms | 220 ms, against 265 just before. They were gone in 23 s |

In the simulator, a silent machine among 3 to 36 was hidden after 3.5 to 7.2 s.

## The round trips in `meshrow_members`

In a large fleet a node pings only a few peers, and pinging all 900 would open 900 links. So `rtt_ms` is a region's, from three pings to one member, since the first waits for the link. Network coordinates, as in Consul, would need a new message, and give only estimates.

## What is left

- **Run `faults` on more seeds, and the simulator on thousands.** Seeds 1,000 to 1,599 pass, with 19,000 leases and 3,200 faults. Each takes about 3 s.
- **Large fleets are not measured.** When half of 900 members are cut off, rumours name them one ring neighbour at a time, so hiding all will take over 10 s.
- **`rtt_ms` cannot be used in a view,** and so not in `dns_records`, because `meshrow_members` is not in the file.
- **A leader's transaction cannot insert leased rows,** unless the leader is their holder.
- **A machine that reboots stays hidden until its old leases end,** even for new agents. A presence row for each run would avoid that.
- **A member that moves to a new address loses its leases,** since it gets a new id.
- **The simulator models the tables as sets,** so the SQL is tested only on real processes. It has no clones or one-way links.
