# Independent checks of the write path and the newer features

**In short.** A model that wrote none of the code recorded what clients sent and got back while nodes failed. It also read the code for weak assumptions, and tried features in pairs. No record showed a lost, torn or revived write, with lanes, evaluations and the publisher in use. The records found one wrong answer, and reading and pairs found fourteen more faults, nearly all of them where a linearizable table met an older feature. One late run failed `local` on starved cores, and that is open.

## What was found

| Fault | Found by | State |
|---|---|---|
| [A replaced disk's leases stayed live](bugs/replaced_disk_keeps_its_leases_live.md) | The record | Fixed |
| A follower missed the rows of a transaction that also had DDL. That came with [its patches](followers.md), and was on the main branch for half an hour | A fuzzer of followers | Fixed |
| A read at the level `linearizable` gave old rows on a node that had missed the first such table | Reading | [Fixed](linearizable.md) |
| So did a `SELECT` with `expect_rows` that guarded a plain write, and a PostgreSQL write at that level | Reading | Fixed |
| A token did not cover the plain rows that the leader had read | Reading | Fixed |
| [A table could lose its option, its `UNIQUE` or its keys](bugs/linearizable_table_loses_its_rules.md), in six ways | Pairs, reading | Fixed |
| [`import --replace` overwrote a row that only shared a unique value](bugs/import_replaces_row_with_same_unique_value.md) | Pairs | Fixed |
| [A lock could have two holders](bugs/ctrl_z_gives_a_lock_two_holders.md), in two ways | Reading | Fixed |
| [A cut-off node refused fresh keys after its clock had leapt back](bugs/slow_clock_refuses_fresh_keys.md) | Known | Fixed. A rarer case is open |
| With three voters and one down, a restart of another stops all claims | Pairs | A limit of decrees, now in the manual |
| A template prints a NULL as `None` once a filter has touched it. A follower keeps a table that its upstream has lost | Pairs | Now in the manual |

The checker itself had two faults. It did not record its own changes to the claims' table, so a node that was cut off during such a vote seemed to break `local`. That could have failed CI. And its new allowance for power cuts would have excused a node that kept a write and forgot its key. Both are fixed. [A second pass](release-checks.md) went on from here.

## The promises, and what checks them

"Checker" is [`meshrow-check`](../docs/internals/checker.md), and "recorder" is [the new one](../experiments/recorder/README.md). A probe is a script that stages one case on real nodes.

| Promise | Checked by |
|---|---|
| Saved, whole, forward, ordered, converges, stays deleted, tokens | Both |
| Strict, same winner, one schema, local, no stale answers | The checker |
| One node's transactions are serial, also when clients' threads evaluate them | The recorder, which replays them in plain SQLite and compares every result |
| A key runs once, and a retry learns the outcome, across power cuts | Both |
| Claims are linearizable, keep `UNIQUE`, and show whole with their plain rows | Both |
| A keyed claim can be sent again to any node | Both |
| A claim sees its node's own plain writes | A probe, under cuts, pauses and wrong clocks |
| A lease's rows last while it is renewed, never outlive it, and never return | The recorder |
| No row expires early, each expires in the end, and no sweep beats a renewal | The recorder |
| Followers are whole, ordered and forward, and converge | Both, and a fuzzer with odd keys, DDL, undo and pauses |
| A follower gets no byte of a table that its token may not read | A probe |
| DNS answers, templates, subscriptions and `data.db` show whole transactions | The recorder |
| A node can go back and forth between 0.5.0 and this release, after power cuts too | The recorder |
| An undo restores the exact old values of evaluated writes | A probe |

**No record checked these.**

- The times of leases and expiry: hidden within 10 s, deleted within 1 or 2 s. The machine's load was 50 to 290, on 32 cores.
- That no lease is refused before its TTL. The check exists, and it is only made when a renewal gets 410.
- Refusals. The recorder counts them, and does not judge them. A few reads of `data.db` by `sqlite3` failed, and their errors were not looked into.
- Locks under faults, followers with a delay, and a follower that goes back.
- Claims after force, or with half of the voters retired.
- A disk that loses its own cache. These power cuts drop only what the file system had not written.
- Files larger than memory, or of over some tens of megabytes. Fleets of over ten nodes.
- What the transport does on a full link. The records had only cuts, loss and jitter.

## Every run

The recorder's runs took 30 to 100 s of faults each, on three to six shared cores. "Lowered" marks a development build whose thresholds were lowered, so that every write was evaluated and every batch had lanes.

| Commit | Seed | Setting | Writes; claims | Evaluated; ran again | Result |
|---|---|---|---|---|---|
| a3abdb46 | 1 | Five nodes on three cores, so no lanes | 4,487; 666 | 12; 3 | Held |
| a3abdb46 | 2 | The same | 17,993; 1,750 | 1; 1 | **A wiped node's lease stayed live** |
| a3abdb46 | 3 | The same | 10,349; 2,994 | | **The same.** Also 28 retries got 409 until the end: A |
| a3abdb46 | 4 | The same | 14,735; 2,110 | 11; 1 | Held |
| a3abdb46 | 5 | The same | 18,134; 2,105 | 13; 4 | Held |
| a3abdb46 | 6 | Three nodes, 48 writers | 14,427; 1,268 | 4,695; 2,477 | Held. All 14 ways of spoiling this record were noticed |
| a3abdb46 | 7 | Back and forth with 0.5.0 | 27,090 | 1,071; 399 | Held |
| Before 836fbbe9 | 8 | Lowered | 19,147; 1,271 | 19,265; 1,413 | Held |
| Before 836fbbe9 | 9 | Lowered, with spilling and pruning | 9,266; 1,762 | 9,666; 7,208 | Held |
| Before 836fbbe9 | 10 | The same | 10,606; 2,158 | 11,038; 7,558 | **One check failed: B** |
| Before 4954ee3c | 11 | Three nodes, 48 writers | 12,092; 940 | 211; 101 | Held |
| Before d24ebbf0 | 12 | Power cuts | 14,720; 614 | 444; 150 | Held |
| Before 9f590c88 | 13 | Lowered | 29,761; 1,084 | 29,798; 3,189 | Held |
| Before 9f590c88 | 14 | Lowered, with spilling and pruning | 32,361; 1,164 | 32,382; 29,578 | Held |
| 9f590c88 | 15 | Power cuts and full disks | 13,324; 1,098 | 1,287; 528 | Held |
| 9f590c88 | 16 | Back and forth with 0.5.0 | 23,717 | 1,054; 433 | Held |
| 9f590c88 | 17 | Every write made slow and large | 1,534; 633 | | Held |
| 7afaa427 | 18 | Five nodes, every kind of fault | 20,986; 2,291 | 76; 29 | Held |
| 7afaa427 | 19 | Three nodes, 48 writers | 11,741; 1,539 | 4,842; 2,727 | Held |
| 910f615b | 20 | Four nodes, 32 writers | 4,928; 2,095 | 657; 296 | Held |
| 910f615b | 21 | Lowered, on three cores, so no lanes | 18,634; 1,150 | 18,697; 1,206 | Held |

| Commit | The checker's flags | Result |
|---|---|---|
| a3abdb46 | `--seed 1 --claim-rate 100` | **`local` failed 67 times,** after a clock leapt back |
| a3abdb46 | `--seed 2 --claim-rate 100 --followers 4 --gap 40 --duration 90` | **`local` failed 51 times: C** |
| Before 777194ee | `--seed 1 --claim-rate 100` | Passed. New kinds of fault had changed what the seed does. A clock still leapt back |
| 7afaa427 | `--seed 3 --claim-rate 100 --followers 3 --duration 90` | Passed |
| 7afaa427 | `--seed 2 --claim-rate 100 --followers 4 --gap 40 --duration 90` | **`local` failed twice: D.** The other promises held |

- **A, the recorder.** After a boot, a node refuses an old key until a wiped member is retired, as the manual says. The recorder now retires it.
- **B, the recorder.** It took a node's correct warning that its disk was rolled back for damage.
- **C, the checker's** unrecorded schema change, as above.
- **D, open.** Two plain writes took 6.1 and 6.4 s, where the check allows 5. Nine nodes of a development build shared three cores, at a sixth of the machine's speed. Each write ended just after a large transaction of its own node, which had taken 8 to 12 s. That points to waiting for that transaction, and not for a peer. It was not traced, or run again.

**The scripts of earlier bugs** ran once, on a3abdb46, without the 17 that time the machine. Of 240, 222 passed, none failed, and 18 could not stage their case. Nine of those have not staged since both nodes of a pair vote, and four use undo's old interface. One does not stage on 0.5.0 either. Two need the first release, and two need tools that were not built.

## What held, and wrong guesses

- We expected the evaluations to break, since they are a second way to run SQL. Over 100,000 evaluated writes gave plain SQLite's results. But an ordinary load hardly reaches them: the first five runs evaluated about a dozen writes each. A run must count its paths, or it says nothing of them.
- Values cross to the leader as JSON. Hundreds of odd values came out the same as in a plain table, over both ports.
- The leader replays pending bundles with `UNIQUE` in force. Swaps, shifts and `REPLACE` never made it give up.
- A row that was deleted in one term and inserted in the next survived a merge of snapshots. So did two sides' edits of 300,000 rows, with the merge on several threads.
- 150 small subscriptions on odd keys matched their queries through 281 rounds of writes, failures and DDL, among 274 tables.

The faults lay where older code assumed that the key is the only constraint, that a check is only a check, or that a member is either alive, silent or retired. So the next search should begin with what else those assumptions serve.
