# Linearizable tables

**This is unfinished.** `expect_rows` works, and the protocol exists and is simulated by itself. No node runs it, and no interface offers such a table. [What remains](#what-remains) lists the steps.

## The problem

Two clients on two nodes both got one hostname in 90 of 90 races. Both of two compare-and-sets won, and locks gave out one fencing number twice. The merge rule can never reject a peer's write, so no schema could prevent that.

The aim is `CREATE TABLE … WITH (consistency = 'linearizable')`, with real `UNIQUE`, from any node. It should reach 10,000 independent claims a second and 1,000 on one row, and a leader's crash should pause claims for under 3 s.

## The design

A decree names a leader, which runs the SQL on a private copy. Once most voters have saved its effects, they spread as ordinary transactions. [`core/src/term`](../crates/core/src/term/mod.rs) describes terms, bundles and slots. The decree names *runs*, so a restarted voter has no votes to recover, and a rolled-back disk is only a crash.

These lost on paper. None was built.

| Option | Why not |
|---|---|
| Run the SQL on the client's node, and certify what it read | A hot row gets one winner each round trip. Ranges and `UNIQUE` need predicate tracking |
| Batch claims in decrees | Only one is open at a time, and claims would flood the digests |
| A Raft library | It trusts disks. We would add rules for rollbacks, beside a second membership, snapshot and force |
| Acceptors answer the client's node directly | It saves about 45 ms, by calculation, but is a second way to commit |

These were decided while building it:

- **A term is named by its origin alone.** Force can reuse a decree's number, and nothing needs terms in order.
- **An answer to `Stop` needs no nonce.** A named run that has stopped stays stopped. Answers expire after 2 s all the same, since their node may have lost the bundles that they promise.
- **Syncs and SQL take time.** The acceptor answers only after its host has synced. The host may run only the first requests of a batch, which is how it will keep the limits on time and size.
- **A bundle is offered once, and again after 200 ms.** An acceptor keeps offers that come early.
- **A stopped acceptor declines,** and the leader then closes its own term. Otherwise a close that was given up would leave the term short of acceptors for good.
- **A closer stops itself last,** so one voter that is cut off does not end a sound term. Two that lag together still can.
- **A run's first plain write follows the last bundle on its disk.** So nothing need record which claims an earlier run acknowledged.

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
- **Force can revive a tail that a lost decree had dropped.** If no survivor knows of the next term, the forced decree keeps all that they hold of the old one. So what a lost node said in that next term is void, even `no_majority`. The check took that for two winners, and now counts such answers as lost with their node. That is an [open fault](#an-open-fault-in-force).
- **Two planted bugs were not caught, and were none.** Half of an even number of acceptors meets every majority, so half could close a term. And a reply's term always equals its request's, so the forwarder's second look at it matters only once the term's end is forgotten. A scripted test covers that case, and another the gap.

### An open fault in force

Seed 10855 failed, and `is_void` in the simulation's check was then widened. A second reader found that the check had been right, and that the new one is less strict.

The design lets force *lose* an answer, if its node's disk is lost too. It does not let force *reverse* one, and `no_majority` promises that the write never takes effect. The check now passes both of these, if the answer came from a term that no survivor knows:

- A write that got `no_majority` takes effect. This exemption does not even ask whether its node was lost.
- A write takes effect with another result than its client was given. So a client that was told it had lost a claim can hold it.

No user can meet this, since no node runs the protocol yet. Before one does, force must stop reviving such a tail, or the design must promise less. Then the check should excuse only answers that are absent from the final order.

## `expect_rows`

The count is checked against the statements as the client gave them, so conversions cannot drop it. There are three places: after each statement in SQLite, after a run by key, and after a slow write has redone rows for those that passed it. Checking once at the end was simpler, but a later statement's constraint error would then hide the miss.

The Rust client took any conflict for a refusal of its new key, and sent the write again without one. It now does so only if the error names no statement.

## What remains

Nothing may reach an interface before step 6.

1. **The fleet state.** Add `Decree::Term`, from `Handover`, and keep the term and its end in `DecreedSince6`. Take the term's id from the decree's digest.
   - Every open origin today has a member and begins with a start. `check`, `is_ended`, `has_ended_origins`, `seal_at`, `exceeds` and `is_left_out_by` rely on that, as do many users of `origins()`. Give the term's origin no member, so that retiring the leader cannot close it.
   - The decree closes the old term's origin at `end`. A node that holds more is closed out. `merged` must handle a side that lacks the decree.
   - `has_causes_of` must wait for `end` and the tail's dependencies. The publisher applies the tail first. A tail can be nearly 3 MiB, which is more than `MAX_MIGRATION_ROWS_BYTES`, so shrink the window or split the vote.
   - An unforced decree must not retire half of the acceptors.
2. **Seals.** The term counts as one more member in `heard`, `settled_by_all` and `prunable`. So the leader's beat must carry a report of its private copy, and the first term must move `epoch`. Each rule alone, when taken out of the model, let a write arrive after its tombstone had gone.
3. **The engine.** Implement `Ground` on the durable fleet state, encode `Message`, and turn a bundle into a `Txn`. `Forward` must go by TCP, and never be sent again. Pass `Participant::follows` to the `Author`.
   - A dependency may be a late write of an ended run, which peers freeze until a running origin depends on it. A bundle that is only offered must thaw it, or the term stalls.
   - The leader now runs a request once it holds the request's `after`. It should wait until most voters do, or one large write stalls all bundles.
   - The leader's queue is bounded only by time. Refuse requests beyond some size.
   - Force calls `Participant::stop` on every survivor, and then `Handover::keeping`.
   - Move this simulation's checks into the fault simulator.
4. **The disk.** Add the acceptor's file, and the leader's copy, which follows the log. Reopening the copy must replay pending bundles before it enforces `UNIQUE`. `data.db` keeps each `UNIQUE` as a plain index, since a merge passes through duplicates. The path by key checks no `UNIQUE`, so the leader must not take it on such a table.
5. **Tables.** `consistency` and `UNIQUE` can be declared only with the table. The capture refuses local writes to it, which also guards undo, replay and migrations.
6. **Clients.** Forward with the caller's grants, and add `level=linearizable`, keys that work on any node, and `meshrow lock`. Then record histories on real processes for a linearizability checker, and measure beside etcd.
