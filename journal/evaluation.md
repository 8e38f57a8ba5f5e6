# Clients' threads evaluate statements for a busy writer

**In short.** A node's own rows now reach about 90,000 a second on four cores, where 0.5.0 reached 75,000. The targets of 140,000 and 250,000 are missed by far, and eight cores do no better than four. Over a third of the transactions must run again on the writer, and those take most of its time. The node spends 40% more CPU on a row while this is on.

## The problem

A node's own row cost its writer 12 to 15 µs, against 5 to 6 for a peer's. About half of that finds rows by key and evaluates the statement, which only reads. The rest was merged one transaction at a time, so neither sorting nor lanes could help it.

## The design

1. A client's thread runs its [statements by key](by-key.md) on the pages of the last commit that shows. It notes a hash of each key that it looked for, and which cells it read.
2. The writer keeps a table of 2 MB that says when each cell last changed, and when rows came or went. It takes the *evaluation* if nothing that was read has changed. The table can refuse in vain, and never the reverse. It is filled only while evaluations come.
3. The transaction is logged at once. Its rows wait in the open batch, and are merged with others through the door that peers' rows take. Any other work on the tables merges them first.
4. One that does not hold runs again on the writer, at the latest in the next batch. So a hot counter cannot starve.

| Question | Options | Choice |
|---|---|---|
| How to validate | Read the rows again; compare the cells' versions; keep a table of recent changes | The table. Reading again is the cost that we wanted to move. Versions do not tell, since a peer's old stamp can arrive late |
| The history's old values | Count them as read; bring them up to date | Bring them up to date, from the waiting rows or else the pages. Counting them would validate nearly whole rows, which a probe found to fail three to fifteen times as often |
| The clock | Accept any time; check its order; stay on the writer | Stay. A stamp such as `updated_at` must not go backwards, and one run on the writer would outdate every time that waits. A PostgreSQL statement's time is fixed beforehand, so it may be evaluated |
| Leases | | Stay on the writer, where the lease must still be held |
| When to run a failed one | At once; after the waiting rows | After them. At once would merge the waiting rows every few transactions |
| When to evaluate at all | Always; under strain | On three cores or more, once the writer is half busy with batches of 250 rows or more |

## The result

The programs took turns three times on a 32-core EPYC, built without LTO. Two nodes had 4M rows in memory, and the edge host's workload was offered faster than they could take it, with 512 requests in flight. These are thousands of rows a second that the first node applied over 4 s. So they are **ceilings: p99 lag was 1 to 10 s**, where the targets ask for 250 ms on a disk. Every run's copies matched. The host held back much CPU in the third run of this code.

| | Cores | 0.5.0 | This code, evaluation off | With it | Target |
|---|---|---|---|---|---|
| Own rows | 2 | 77, 82, 68 | 67, 66, 65 | Never on | 75 |
| | 4 | 81, 75, 67 | 72, 76, 69 | 83, 95, 90 | 140 |
| | 8 | | 70, 84, 61 | 93, 90, 84 | 250 |
| Half of each | 2 | | 102, 105, 82 | Never on | 110 |
| | 4 | 111, 107, 101 | | 124, 133, 127 | 200 |
| | 8 | | | 124, 136, 140 | 330 |

| µs for an own row, on four cores | Off | On |
|---|---|---|
| Writer | 13.1 to 14.4 | 10.4 to 11.5 |
| Clients' threads | 8.1 to 9.0 | 18.5 to 19.1 |
| Lanes | | 1.2 to 1.4 |
| The whole node | 25 to 27 | 34 to 37 |
| Transactions that ran again | | 36 to 38% |

So evaluation by itself gains about a quarter. We did not time the waiting rows apart from it, nor three smaller changes: a cache that keeps inner pages apart from leaves, a lock that each write no longer takes, and a quicker scan for numbered parameters.

**Two cores are about 15% slower than in 0.5.0,** with no evaluation there. The writer takes 13.5 to 15 µs a row against 11.8 to 14.4. The same build had the [publisher](publisher.md) and the new judge, and we did not find which costs that. Unkeyed writes were already [dearer than 0.5.0's](key-memory.md) before either, which is still unexplained.

| One-row writes against PostgreSQL's, on a disk, for 2 s | 0.5.0 | This code | Target |
|---|---|---|---|
| 1 client | 0.81, 0.76, 0.69 | 0.59, 0.68, 0.52 | 1 |
| 16 clients | 0.93, 0.98, 0.96 | 0.77, 0.77, 1.18 | 2 |
| 128 clients | 0.91, 0.74, 0.92 | 0.71, 0.69, 1.12 | |

That is a step back. That build judged strain by the writer's CPU time alone, which a writer that stays awake for a lone client exceeds too. So these writes were probably evaluated, and only waited longer for it. The rule now also asks for large batches. **We have not timed it since,** so the publisher may be the cause as well.

## Wrong guesses

- **We expected about a sixth of the rows to run again,** from a replay of the workload's keys. That replay spread the services over 900 nodes. With two, each transaction may be likelier to name a hot one, but we did not check that. A false refusal is not ruled out either: the counters do not give reasons.
- **We expected a client's thread to spend the 7 µs that the writer saves.** It spends 10. It has no signposts, copies and checks each page, and cannot overlap its waits for memory, since one lookup gives the next its key.
- The first version took every commit that was no batch for a change of all pages. Checkpoints make empty ones. Mending that did not lower the share that runs again.

## What is left

By these figures, a transaction that holds costs the writer roughly 6 µs a row and one that fails 15. The serial part alone would allow 290,000 rows a second or more.

1. Count why evaluations fail, and replay the keys of a fleet of two.
2. Let a second run read through the waiting rows, so that its own can wait too and reach the lanes. Today each merges alone. That needs `knew` for a row that came or went among them.
3. Run again only the statements that failed.
4. Read the rows' versions in the lanes. The writer now reads them once for the log, and the merge reads them again.
5. Time one-row writes again, and bisect the two-core figure.

## Tests

`evaluations_give_what_plain_sqlite_does_in_the_order_in_which_they_are_taken` takes evaluations in a random order, beside peers' writes, batches that do not show yet, rollbacks, a full disk, new files and column changes. It compares results, effects, dependencies and old values with a twin that uses only SQL, and results and rows with plain SQLite. It catches nine of the twelve races in [`evaluations.toml`](../testing/mutants/bugs/evaluations.toml). It missed a fork's pages and a key's other spelling, which now have a test of their own, as the clock does.

The checker of promises passed 146 s of faults with evaluation forced on. But only some hundreds of its 16,000 writes were evaluated, so that says little.
