# Linearizable tables

[The manual](../docs/using/linearizable.md) says what they do. This records why they are built so, and [what remains](#what-remains).

## The problem

Two clients on two nodes both got one hostname in 90 of 90 races. Both of two compare-and-sets won, and locks gave out one fencing number twice. The merge rule can never reject a peer's write, so no schema could prevent that.

The aim is `CREATE TABLE … WITH (consistency = 'linearizable')`, with real `UNIQUE`, from any node. It should reach 10,000 independent claims a second and 1,000 on one row, and a leader's crash should pause claims for under 3 s.

## The design

A decree names a leader, which runs the SQL on a private copy. Once most voters have saved its effects, they spread as ordinary transactions. [`core/src/term`](../crates/core/src/term/mod.rs) describes terms, bundles and slots. The decree names *runs*, so a restarted voter has no votes to recover, and a rolled-back disk is only a crash.

These lost on paper.

| Option | Why not |
|---|---|
| Run the SQL on the client's node, and certify what it read | A hot row gets one winner each round trip. Ranges and `UNIQUE` need predicate tracking |
| Batch claims in decrees | Only one is open at a time, and claims would flood the digests |
| A Raft library | It trusts disks. We would add rules for rollbacks, beside a second membership, snapshot and force |
| Acceptors answer the client's node directly | It saves about 45 ms, by calculation, but is a second way to commit. [It was built later](#what-made-claims-quicker), for clients of voters |

These were decided while building it:

- **A term is named by its origin alone.** Force can reuse a decree's number, and nothing needs terms in order.
- **An answer to `Stop` needs no nonce.** A named run that has stopped stays stopped. Answers expire after 2 s all the same, since their node may have lost the bundles that they promise.
- **Syncs and SQL take time.** The acceptor answers only after its host has synced. The host may run only the first requests of a batch, which is how it will keep the limits on time and size.
- **A bundle is offered once, and again to an acceptor that is stuck for 200 ms.** An acceptor keeps offers that come early.
- **A stopped acceptor declines,** and the leader then closes its own term. Otherwise a close that was given up would leave the term short of acceptors for good.
- **A closer stops itself last,** so one voter that is cut off does not end a sound term. Two that lag together still can.
- **A run's first plain write follows the last bundle on its disk.** So nothing need record which claims an earlier run acknowledged.

These came with the real fleet state and store:

- **Terms are the runs of one more member,** which has no node. So bundles are spread, fetched, sealed and closed by the code that was there. An origin without a member would have touched every user of `origins()`.
- **Each bundle carries the prune point of the copy that it ran on.** That replaces a report from the term, and holds back pruning just as far as needed.
- **`Forward` is batched, and may be repeated.** The leader remembers attempts. Sending once by TCP made one lost connection an unknown outcome for all that were on it.
- **The leader's copy is a workspace, renewed every 100 ms,** on which it makes the effects of pending bundles again. A fork of the whole database would have to follow the log. Running claims on the writer and rolling them back would make plain writes wait.
- **It asks the writer what a mixed write knew of deletes.** Opening the row versions for itself reads up to 48 MB.
- **`data.db` keeps each `UNIQUE` as a plain index with a marker,** since a merge passes through duplicates. The leader and rehearsals switch it on in their private pages.
- **Outcomes of keyed writes are rows of a visible table.** Snapshots, backups and audits then need nothing new.
- **`meshrow lock` without `--wait` watches the holder until it renews.** Giving up at once would leave a dead holder's lock taken for good, if all its users run from cron. A shell that heads the command's process group kills that group when its pipe closes. A parent-death signal would reach only the first process.

### Force

Force once kept all that the survivors had accepted of a term. If a lost decree had already dropped that tail, force revived it, and so reversed answers such as `no_majority`. Seed 10855 showed this, and the check was widened to pass it. That was wrong, and the check is strict again.

A term is now *broken* by a forced decree, or when half of its acceptors are gone. A broken term ends at the highest slot that any member has *applied*, and every member must be asked. A node answers no client from a term that it knows to be broken. A forced attempt also ignores an end of a term that only survivors have accepted. So force can lose claims, and cannot reverse an answer.

## What a claim costs

We had guessed 28,000 rows a second from the capture's usual rate, and feared that a keyed claim's three rows would miss the aim.

[`claims`](../crates/store/examples/claims.rs) runs each claim as its own transaction in SQLite, with the capture and a real `UNIQUE` index, and commits every 50. A peer with a plain index applies the effects. It times 100,000 claims after 100,000 others. A keyed claim also saves its outcome, and drops the oldest.

| For each | Leader, µs | Leader's rate a second | Peer, µs | Bytes |
|---|---|---|---|---|
| Compare-and-set of one row | 5.6–6.4 | 156,000–179,000 | 1.5 | 9 |
| Claim | 21–29 | 34,000–49,000 | 15–24 | 64 |
| Claim with a rising key, like a UUIDv7 | 30–41 | 24,000–33,000 | 21–30 | 117 |
| Claim with a random key | 38–55 | 18,000–26,000 | 27–30 | 133 |

These are the ranges of three runs, in the thread's time on a core. They come from the dev profile, with debug assertions, on a Xeon whose 32 cores had a load of over 50. They leave out the log, syncs, the network, HTTP and other threads. So they bound one thread's rate, and say nothing of a fleet's.

So one thread has room for both aims, even with keys. But 10,000 keyed claims a second would take 21 to 30% of **every** node's writer, and 1.2 to 1.3 MB/s of effects to each. At 1,000 a second that is 2 to 3%. Most of it is the claim's two scattered inserts, and not its key, so a cheaper store for keys would gain about a third. A million saved keys will cost more than these 100,000.

## Beside etcd

[`benches/claims`](../crates/meshrow/benches/claims/main.rs) gives both the same clients, over HTTP/2 and gRPC, without idempotency keys. [Figures of 0.6.0](figures-of-0.6.0.md#linearizable-tables) has the latest figures.

### What made claims quicker

Each figure is from one run of a release build without LTO, on eight cores of a machine with a load of 100 to 190. The files were in memory, since others' syncs swamped the disk.

| Change | Three nodes, with no delay | Seven regions |
|---|---|---|
| With the leader [placed](#where-the-leader-is) | A lone claim took 2.0 ms, and etcd's 0.85 | 198 ms |
| An acceptor counts the answers for its own clients | 1.5 ms, and etcd's 0.8 | 151 ms |
| Repeats go only to a peer that is stuck | | 4,000 clients got 10,000 claims and 21,000 compare-and-sets a second. Before, a seventh to a quarter of them timed out |

**Counting the answers.** A committed bundle came back by the broadcast, whose entry gathers for at least 2 ms. The leader now names the acceptors whose clients wait, and the others answer those too. Doing so for other members would need the leader to send them every earlier bundle as well, which 900 senders would make too dear.

**Repeats.** TCP starts a long link at 14 KB in a round trip. A burst of requests queued there for over 600 ms, so all were sent again, and every pending bundle was offered again each 200 ms. The repeats seem to have kept the queue from draining: the nodes' threads were idle, and committed bundles still spread in 0.1 s. Now nothing is repeated while replies keep coming in order. Offers and requests changed together, so we do not know what each gained.

**The floor on one machine is two syncs, and etcd's is one.** A node syncs the bundle as an acceptor, and then its log before it shows the rows. etcd does not sync that an entry is committed. We could skip that too, but then a node could forget after a power cut a claim that it had shown, until some term ends. That breaks the promise that reads never go backwards, so the second sync stays.

**A leader's crash** among seven regions took 4.3 to 4.5 s in three of six real runs. We blamed two closers that outbid each other, since a close takes four round trips and voters are only 0.3 s apart. So a voter that has obeyed a closer now gives way to it, which was in the last three of those runs. But the simulator then showed another cause, which is fixed: a run's first claim waited for the dead leader to confirm its start, and then as long again. A third was a distant closer that led for a moment, and then handed over. [That is fixed too](#a-leaders-crash).

### A leader's crash

We had timed one claim from one client. The simulator's test now kills the leader of seven regions three times, 5 s after the last has returned. In half of the seeds, claims are under way as it dies. All six other nodes then get a claim every 0.2 s, and the pause lasts until the last is decided. That showed five causes.

| Cause | Fix |
|---|---|
| Voters closed in the order of their ids. A distant one took 1.2 s for it, and the lead then moved again | The leader's pings name its *heirs*, best placed first. Each voter's own ranking could differ, and two would close at once |
| Bundles that only some acceptors had counted came to the rest by repair, a second late. Those took the term for alive, and refused to stop | An acceptor also needs word from the leader itself |
| The closed term's last bundles come just before its decree, so nodes sent their waiting requests to the dead leader | A term counts as silent for 0.4 s more |
| A request to the dead leader waited out its 2 s, though the next term had begun | If the term has no bundle beyond what its node had at the sending, it cannot have run, and is sent again. Otherwise it is in doubt at once |
| A run's first claim asked the acceptors about its start again in the new term | It asks during the silence, and keeps the answers |

These are for 120 crashes, from seeds 0 to 39 of `a_leaders_crash_among_seven_regions_seldom_pauses_claims_for_three_seconds`:

| Build | Median | Over 3 s | Longest |
|---|---|---|---|
| The last three fixes | 3.7 s | 67 | 5.5 s |
| Those and heirs | 3.7 s | 61 | 5.4 s |
| Those and word from the leader | 2.6 s | 27 | 4.5 s |
| All five | 2.5 s | 3 | 3.4 s |

With one claim from each node and an idle term, the old code had 34 over 3 s and up to 5.9 s. Heirs alone made that 5, and 4.9 s. [An earlier patch](../experiments/claims/central-at-once.patch) had the closer name the best voter without its answer, which left 4 of 40 over 3 s.

The floor is the 1.5 s of silence, and then five round trips: one to stop, two for the decree, and two for the claim. A shorter silence would end sound terms on busy machines.

On real processes, `cargo bench --bench claims -- --far --skip lag,rates` ran four times with each build, side by side. Twelve crashes paused its client for 1.8 to 2.9 s. With the old code it was 2.2 to 4.3 s, and over 3 s five times. Those were release builds without LTO, with their files in memory.

### When every disk is slow

A model's recorded check found that seven voters whose syncs took a second passed almost no decree: a migration got no answer in 60 s, and took 20 s without a linearizable table. A bundle then takes longer than the silence that closes a term. So one term after another was closed, by several voters at once, and they outbid everything else.

A back-off after failed proposals would still close each new term. So an acceptor times its own syncs, and stretches its wait by three times their excess over 0.1 s. Its turn, and its patience with another closer, grow too. A voter whose disk alone is slow only leaves the closing to others. The price is a slower failover for up to 20 s after such a sync.

In the simulator, with syncs of up to 2 s, 8 seeds had 32 migrations. 17 terms were closed, 19 migrations timed out and 7 passed. Now it is none, 4 and 13. `voters_whose_disks_are_all_slow_seldom_close_their_term` keeps that.

On seven real processes it only moves the limit. These are single runs, with every sync delayed by half to one and a half times the given time:

| Delay | A migration, before | Now |
|---|---|---|
| 0.4 s | 11.5 s, and a term was closed | 11.9 s |
| 0.6 s | No answer in 60 s | 18.6 s |
| 1 s | No answer in 60 s | The same. Without a linearizable table it took 24 s |

That last case had [another cause](bugs/slow_disks_pass_no_decree.md).

## The simulation

[`testing/sim/src/terms`](../testing/sim/src/terms/mod.rs) drives the real state machine, on two to seven voters and two other members. It began as a port of a model in Python, and adds slow syncs, large bundles, leaps of the steady clock and retirements.

```sh
TEST_SEEDS=1000..21000 cargo nextest run -p meshrow-sim --test sim terms::every
```

Seeds 0 to 39,999 pass, in about 10 ms each. They gave 3.4 million answers, nearly half of them found by key after an unknown outcome. They had 345,000 terms, 375,000 rollbacks and wipes, 87,000 power cuts, 33,000 clones, 15,000 retirements and 6,100 uses of force.

Each of [26 planted bugs](../testing/mutants/bugs/terms.toml) fails within the first 250 seeds, and two more fail scripted tests. Three of those are in the stand-in for SQL, and so show only that the checks notice. The model had three more rules, which need the real store or fleet state: replicas do not enforce `UNIQUE`, and the two on seals below.

After a leader's crash, claims paused for 2.05 s at the median and 2.7 s at most, in 5,000 runs. That assumes round trips of 10 to 150 ms, and 100 to 600 ms for a decree.

What went wrong:

- **A gap in an acceptor's file stopped the term for good.** The closer waited for every slot up to the highest. The simulated disk had synced out of order by mistake, but damage could do the same. The tail now ends at the first gap, which that seed passed before the disk was mended.
- **Two planted bugs were not caught, and were none.** Half of an even number of acceptors meets every majority, so half could close a term. And a reply's term always equals its request's, so the forwarder's second look at it matters only once the term's end is forgotten. A scripted test covers that case, and another the gap.

## The whole system under faults

[The fault simulator](../testing/sim/src/world/claims.rs) runs claims on real engines, beside all its other faults and checks. Each claim takes a number from one counter, and changes a plain row. Its first run failed 96 of 100 seeds on pruning. The model host looked for tombstones only after decrees and reports, and a bundle can now free them too. The real writer looks after every batch.

The first 1,400 seeds, from five of its ranges, kept claims linearizable. Two failed `NoStaleAnswers` on plain writes. One was [a real bug](bugs/image_overlooks_a_voter_that_has_just_started.md), and the other is [listed](bugs/suspected.md).

A further 2,600 seeds, over four commits and the first six ranges, broke no promise inside the fault model. Two failed beyond it, both at the commit that let acceptors count the answers:

| Seed | What happened |
|---|---|
| 2700300064 | In a fleet of two, an old clone took the place of a leader that was cut off. The term was broken and ended at slot 34, so the original, which had slot 35, was expelled. That is the design |
| 4700300000 | Two of three voters booted from images that lacked a seal. That is a [known limit](../docs/known-issues.md#data-can-be-old-or-lost), and claims play no part |

Before the release, 2,000 more ran from all eleven ranges: 1,050 at 0b295b3d, 700 with the core of 264f75b1, and 250 at 355ade08. None broke a promise inside the fault model. Seed 2741002829 failed beyond it at all three, as 2700300064 had: an old clone of one of two voters took the place of the leader, which was cut off with two slots that nobody else had. The quicker simulation passed seeds 500,000 to 519,999 at 355ade08.

`meshrow-check run --claim-rate 100` records claims, counters, transfers and locks on real processes, over HTTP and PostgreSQL. The checker was `todc-utils`, and [is now `porcupine-rs`](independent-checks.md). The default storm leaves no majority for most of its length, so add `--faults 2` to see more changes of leader. Three runs of 100 to 160 s kept the promise, with 2,300 writes and 147 in doubt. With its reads made local, the checker failed a run of 69 writes.

With `--volumes` it cuts the power too. A run of 159 s on up to nine nodes had 12 power cuts, three of them of the whole fleet, with wipes, copies, a rollback, retirements, joins and schema changes. It kept every promise, with 1,216 linearizable writes and 55 in doubt. The first such run failed the check of keys, which did not know that a node may refuse an older key after a boot.

## `expect_rows`

The count is checked against the statements as the client gave them, so conversions cannot drop it. There are three places: after each statement in SQLite, after a run by key, and after a slow write has redone rows for those that passed it. Checking once at the end was simpler, but a later statement's constraint error would then hide the miss.

The Rust client took any conflict for a refusal of its new key, and sent the write again without one. It now does so only if the error names no statement.

## Wrong answers beside plain tables

The protocol held. All these were at its edges. Each has a test on real processes, which fails without its fix.

| Fault | Fix |
|---|---|
| An undo asked every member for its older writes, but a pending bundle is no member's. In two regions it lost 6 to 8 acknowledged edits in each of three runs | The leader counts as one more member. The undo waits for a bundle beyond its reserved stamp, and first has the leader renew its copy |
| A node that had missed the first linearizable table answered at that level from a plain table of the same name | With no such table, it first catches up with the voters' decrees |
| `SELECT … FROM claims` with `expect_rows` guarded a plain write by the node's own copy, even on a node that was cut off | It goes to the leader. Only a name in a table's place counts, or a column of that name would make plain writes wait |
| At the level `linearizable`, `INSERT INTO plain SELECT … FROM claims` read old rows | It waits as a read does |
| A mixed transaction's token left out the plain rows that it had read on the leader | The reply carries the copy's position. As a dependency of the bundle, that would stall all claims behind any large write |

The last four were found by a second model, which had written none of this code.

The undo's first test passed without the fix. Its 16 clients had fallen into step, and shared one bundle in each round trip.

**History** now has a leader's bundles, among its own writes. Keeping them on every voter would survive the leader's loss, but at 1,000 claims a second it would cut seven nodes' history to about three hours. A bundle's stamp can be older than an entry before it, so each records by how much.

## Claims behind a large write

A bundle depends on its senders' earlier writes, and all later bundles on it. So one node's large write and claim stopped all claims, and then ended the term.

[The sender now waits](../crates/core/src/term/spread.rs) until the acceptors have that write. Asking them before every claim would add a round trip, so it asks only about writes of over 512 KiB, and about its own start. Waiting for every member would let one thin link hold the claim. So it waits for a majority with the leader, and then as long again for the other acceptors.

In the simulator, 8 MB cross links of 1 MB/s while other claims take under 0.5 s.

## Where the leader is

The first leader was whichever voter got the first claim. [Voters now time each other](../crates/core/src/term/placement.rs) once a second. A voter's cost is its round trip to a majority, plus its mean round trip to all. A leader hands over if that saves 20 ms and a tenth, and a voter that closes a dead leader's term names the best at once.

A former leader is not chosen for five minutes. Otherwise a central voter with a stalled disk would get the lead back after each failover. Weighing by where the clients really are would be better for one busy region, but each voter would have to time up to 900 members.

A new term's first offer often overtook its decree, and was dropped until the repeat, 200 ms later. A forwarded request lost 600 ms that way. Both are now kept.

## What remains

- **A mixed transaction that updates a row of a large insert** still makes its bundle depend on that insert. The leader learns so only after running it, and would have to run the bundle again without it. `known_issue_a_claim_that_updates_a_row_of_a_large_write_stalls_its_term` shows it.
- **A node that lacks a large write** cannot apply the claim that follows it, nor any later one. Its own claims fail meanwhile, as in `known_issue_a_node_that_lacks_a_large_write_gets_no_claim_once_another_has_followed_that`.
- **Only clients of voters** are spared the way back through the broadcast.
- **About one crash in forty pauses the farthest client for over 3 s,** by up to 0.4 s in the simulator.
- **Measure on a quiet machine,** three times, with keys, and with etcd's rates among regions.
- **Sweep the remaining seeds** of 20,000 with claims on whole engines. 4,900 have run, and the rest take about seven hours of one core.
