# Checking the promises from outside

## The problem

The simulator runs the node's own code and shares its authors' beliefs. We wanted a second opinion on real processes, from
a checker written against the manual alone. Its checks were committed before the node's code was read; it was read
afterwards to plant bugs, and the later additions below came after that. [The manual](../docs/internals/checker.md) says how to run it.

## Options

These were compared by reasoning, not by measurement.

1. **A general transactional checker over registers or lists.** Meshrow promises no isolation between nodes, so most cycles
   that one finds are allowed, and the conflict rule would go untested.
2. **Compare final contents only.** It is cheap, and blind to promises 3, 4, 5, 10 and 11, which are about moments.
3. **A workload in which one query shows which transactions a node holds.** With stamps from tokens, the manual's replay
   rule then gives every contested row of every read one right value, with no search.

We chose 3. What made it work:

- **A stream ends at its first doubt.** All but its last transaction are then one origin's, so its newest three ids stand
  for the whole set. A count of one stream in each read guards that shortcut.
- **A life, not a node, is the scope of a promise.** It ends only at a fault that the history records or the operator names.
  A node that becomes a new member by itself gets no excuse.
- **Contested keys move on every half second**, so a write in doubt clouds few. A big run skipped 45 of 1.26M comparisons.
  The PostgreSQL wire has no key to retry under, so with its writes that became 364 of 1.40M, and 1 to 2% on five nodes.
- **Every check counts its own cases**, and a run with none fails.

## What it found

No run lost an acknowledged write that the manual protects, or gave a wrong row.

| Finding | Outcome |
|---|---|
| Replacing the members of a five-node fleet one at a time shrank the voters to two, and the 36th replacement stopped decrees for good | Fixed: a retired voter's seat goes to its heir |
| A retired node was `ready` with `stranded: 0` while it held 900 stranded transactions | Fixed: it counts before it answers |
| A connected node whose clock jumped a year stamped a write with it 240 ms later, and every node's stamps stayed a year ahead | Fixed for a connected node. A cut-off one can still do it, and the manual now says what follows |
| With three voters, losing one while another restarts needs `--force`. In a run from four nodes that took 4 of 9 lost members | Open, and in the manual. Some of the refusals said `overloaded` where `no_majority` is right |
| A local write waits while its node applies a peer's large transaction: once for 5.14 s behind 20,000 rows, on 32 cores at a load average near 160 | It failed the 5 s limit of `local`, which we left as it is. A write could wait for two such transactions, and now for [one](write-path.md#what-a-local-write-waits-for) |
| A retired node with 1M stranded row changes took 65 s to return at a load average near 110, and 8 s at one near 40 | Open. The first is past the 30 s of `converges` |

## Results

All on one 32-core machine that other work kept at a load average of 40 to 160 unless a row says otherwise, with data in
memory, so times are upper bounds and a kill is not a power cut.

| Run | Result |
|---|---|
| 50 nodes and 6 joins, 619 s, seed 401460135, at 8466086 | Failed `local` once, as above. The other ten were kept. Identical within 4.4 s at each of 13 pauses |
| The same seed at 13e683c: 50 nodes and 7 joins, 650 s | All kept. 104,609 transactions, 104,950 answers, every kind of fault at least 5 times. Identical within 2.5 s at each of 15 pauses |
| The same seed at 4381f67, run once, with 30% of writes over the PostgreSQL wire: 50 nodes and 8 joins, 617 s, load average 4 to 20 | All kept. 112,913 transactions, 116,365 answers. Identical within 3.4 s at each of 17 pauses. A quiet machine, so it does not clear the slow write above |
| 4 nodes and 2 joins, 163 s, with 3 schema changes a second and PostgreSQL writes, at 72bfa1e | All kept, without `--force` |
| The same seed at ba588bd, the last change to the protocol, at a load average near 12 | All kept. Identical within 1.9 s at each of 16 pauses |
| From 4 and from 9 nodes, about 420 s each, all faults | All kept |
| 4 and 9 nodes, about 450 s each, with 3 schema changes a second | All kept |
| 1M rows deleted, the absent node stopped and retired | Markers went 13 s after the retirement. No row returned |
| Stopped and not retired | Markers stayed for the 30 s watched, and went 13 s after it caught up. No row returned |
| Cut off and updating, not retired | Caught up in 3.7 s. No row returned |
| Cut off, updating and retired | No row returned, even after its 953 stranded writes were replayed |
| 10M keys through 100,000 live rows, at about 6,500 a second, with the first file format | A directory peaked at 169 to 170 MiB in every tenth after the first, with at most 17 MiB in `data.db` |
| The same with the present format, at 25,000 a second | A directory peaked at 353 to 361 MiB in every tenth after the first, with 18 MiB in `data.db` |
| 200 members replaced in a fleet of five | Lists returned to five. Idle frames went from 65 to 77 bytes; another new fleet had 58 |

### Planted bugs

A patch had thirteen, which are now [planted in CI](ci.md#the-checkers-planted-bugs), each run on five real processes. Each was caught by its own check.

| Bug | Violations of its own check | Also caught by |
|---|---|---|
| `saved` | 10 | forward, ordered |
| `strict` | 7 | |
| `strict-one-copy` | 210 | |
| `whole` | 24 | same-winner, stays-deleted |
| `forward` | 1,107 | |
| `ordered` | 95 | same-winner |
| `converges` | 2 | five others, since it also reverses the checker's own query |
| `converges-no-repair` | 1 | saved, strict, one-schema |
| `same-winner` | 323 | converges |
| `stays-deleted` | 11,637 | whole, converges, same-winner |
| `one-schema` | 5,964 | saved, strict, converges |
| `local` | 1 (the median) | |
| `no-stale-answers` | 1 | |

## Where the checker was wrong

- **It hid a planted bug.** A revived row had a NULL cell, the answer did not parse, and the recorder filed it as a broken
  connection. A reply that makes no sense is now a violation.
- **Its first runs retired nobody**, because the request had a parameter that the route refuses.
- **It expected more than the manual gives**: a retirement with one of three voters lost and another restarted. It now uses
  force on exactly that refusal, and in exchange fails any calm fleet that does not prune.
- **It raised false alarms on intact restarts**, by taking the bar from a later node's start, and so asked an answer to hold
  a write made after it. The same histories pass with the bar at the node's own start. An independent review found the fix as
  strict: an old or empty disk's bar is unchanged, and a stale intact restart is still caught, which a test now shows.
- **Its PostgreSQL client first waited 15 s on a killed node**, because it kept the dead connection to read the token from.
  The times in the history gave it away; the verdict did not.
- **It sat on dead sockets after real power cuts**, which close nothing, and so reported live queries as stuck. TCP
  keepalive ends those. A node that is up answers the probes, so a stalled stream is still caught.

## Reaching the rare paths

Snapshots, the merging of two sides, spilled versions and slow writes were rewritten, and a passing run said almost nothing
about them. Its cuts last seconds and its file is small: a three-minute run installed four snapshots, as many as it had new or retired disks.

| Option | Verdict |
|---|---|
| A table of ballast | Its rows would be compared between nodes, and never with a right answer |
| Smaller thresholds under test | That tests another program, and the checker could no longer run the shipped one |
| **Many of the existing large transactions, on both sides of a cut** | Chosen, as `--gap`. Every check already knows them, and they push the contested rows' versions out of memory before the sides meet |

It is off by default, so that an old seed deals the same faults. The nemesis narrows the links and polls each node's status, and
kills a sender or a receiver only once it has seen the transfer. A four-minute run on nine nodes then installs 29 to 44
snapshots, of both kinds, and breaks nine. Slow writes have no counter; sampling the nodes' thread names showed that they do leave the writer.

The clients gained savepoints, `COPY`, DDL and repeated reads over the PostgreSQL wire, `other_region`, and resumed live
queries. Two holes in the checks were closed. A node mends rows that differ from its peers', which would have hidden a fault
of replication, so a mended row now fails the run. And nothing had checked that one node's transactions run in series, which
matters now that slow ones run apart.

No run lost a protected write or gave a wrong row. These failed:

| Finding | Seed | Outcome |
|---|---|---|
| With two schema changes a second, a healed fleet never pruned: every decree voided the reports that a seal needs | 233650885 | A regression from the new rule for seals. Fixed, and the seed passes |
| `COPY` with no column list failed with `42703` when another node renamed a column before the commit | 71037198 | Fixed |
| One query string with a slow `SELECT … FOR UPDATE` in it got `40001` up to 219 times in a row | 538349195 | Fixed. A plain `SELECT` between writes can still do it, and the manual says so |
| A small write waited 5 to 7 s behind its node's and its peers' large ones, at a load average near 70 | 264993109 | Small writes now pass large ones. None was slow in the rerun, but the machine was less busy |
| Eight nodes fetched and merged a snapshot of pages, and only then refused it because its donor had missed a seal | 264993109 | Open. It costs time: they then took changes |

The checker was wrong five times. No limit changed.

- **Its slow statement was a read**, which let others overtake a query string, so the string never reached the slow path and
  `local` summed 200 quick refusals as one wait. It is now a write of no rows.
- **It expected a large transaction's rows to be gone wherever its origin's next was.** A third origin may have deleted them
  first, and that delete may come later. The reader must now also hold those stamped between.
- **`members` compared unlike windows**, and failed at 57 and 77 bytes a frame though the ledger held just five origins.
  Summaries go out four times as often for 10 s after a commit. With both windows past that, it gave 58 and 69. We have not
  traced those 11 bytes. Summaries weigh less in the quieter mix, so a leak must now be larger to show: about 20 origins, by estimate.
- **It took every `23505` for a fault.** At `READ COMMITTED` a peer's row may come between a `DELETE` that found none and the
  `INSERT` after it, as in PostgreSQL. The client now retries in just that case. The history did not hold the `DELETE`'s count, so
  we inferred this from the times of the peers' inserts.
- **It took a read of `data.db` as a sign that a node was serving.** The file has no gate, and a retired node was starting
  again. Only an answer over HTTP or the PostgreSQL wire now counts.

The four variants of `deleted` passed at ee44dab. The retired node that had updated every row was back in 3.5 s.
`churn` passed too, with a directory's peak at 353 to 363 MiB in every tenth after the first.

### Fifty nodes for ten minutes

| Commit | Seed | Load average | Result |
|---|---|---|---|
| 75e2587 | 401460135 | Up to 256, beside the next run on 20 cores | Failed `local` once: a slow block's three runs took 5.002 s |
| 75e2587 | 840845946 | The same | Failed `local` 16 times, at up to 6.8 s. Most were blocks that ran three or four times |
| 75e2587 | 125595159 | 30 to 390, on 14 cores | One false alarm, from the file read above. The corrected check passes the same history |
| 5b1edb4 | 401460135 | 6 to 22, on 20 cores | All kept. Identical within 2.4 s at each of 15 pauses |

The first two kept the other ten promises, and their slowest write on a cut-off node took 2.1 s. So we put them down to a lack of CPU,
and not to waiting on a peer. That is an inference: no change was aimed at them, and the quiet run does not clear them. For the same
reason the small run in `promises.rs` can fail `local` on an overloaded machine. It did once, at a load average near 140, and its history was lost.

### Why `local` failed

We reproduced it with seed 401460135: 12 nodes and the checker on one core at `nice 19`, beside two busy loops at `nice 15`, at 48 writes and 48 reads
a second for 200 s, in a debug build that logged each run of the slow statement. Each column is one run, and the two ran side by side on two cores.

| | Before | Ending doomed statements early |
|---|---|---|
| Plain writes over 5 s | 1, of 6.0 s | 3, of 5.3 to 5.6 s |
| The slowest that ran only once | 4.0 s | 3.2 s |
| Reruns of a quick block, on average; of a slow one | 1.9 to 2.3; 2.8 to 3 | 2.1 to 2.5; 2.6 to 3 |
| Slow statements that a block ran to their end; all time in them | 22; 12.7 s | 2; 4.1 s |

Every write over the limit was a slow block that ran three or four times. None waited for a peer. A block is checked again at its commit, and a
peer's write to a row that it locked or changed fails it. The less CPU it gets, the longer it is open and the surer that is. The client then pays
for three whole tries, each of which may also wait behind another client's slow write, before it falls back to one query string.

We guessed that the slow statement's wasted runs were most of it, and now end such a statement once its transaction cannot commit. That removed two thirds
of the time in them, and **did not make the check pass**: the tries' round trips and waits remain. Its first version looked after 10 ms by the clock. With
50 nodes on two cores every statement took that long, and the median block went from 3.4 to 5.2 s. It now goes by the work that a statement has done.

**The check was wrong, and we replaced it.** A `40001` is an answer, and the right one: a commit must fail if a row that it locked has changed. The
check timed up to four transactions as one wait.

| Option | Verdict |
|---|---|
| Let no peer's write fail a block, and merge it as a slow write over HTTP is | A commit could then change other rows than its client was shown, and `FOR UPDATE` would protect nothing |
| Time each try alone | A node could wait 2 s for a peer, give `40001`, and do so again unseen |
| **Time each try alone, but keep the sum wherever a wait for a peer would show** | Chosen. The sum still counts on a node that is cut off alone, in the medians, for a query string and after the third try. No limit changed |
| Subtract the time for which the machine withheld the CPU | On a starved machine that excuses anything. A finding only reports it |

Three planted waits are caught: 500 ms after every write, 6 s after one in thirty, and 2 s before a `40001`, which the second option lets through.

We starved the same seed harder, with 12 nodes on one core at `nice 19` on a machine at a load average of up to 160. In that history 46 blocks took over 5 s
only by running again, and no longer count. **It still failed 27 times**, since even single reads took 5 s. Five shorter runs at `nice 15` and a load average over 110
failed in the same way. In the two that we traced, most of the slow writes had the slow statement or stood behind one on their node, and their times ran
evenly from 3.5 to 7 s. We first suspected a 5 s timeout, because the first examples were all near 5.15 s. A limit in seconds cannot hold at a hundredth of a
core, so the checker must run at normal priority.

## Tokens, admissions and staleness

The manual came to promise more, and a passing run said nothing of it.

| Promise | How it is now seen |
|---|---|
| A token covers what was found, also by a query or a write that changes nothing | The probe runs inside such a write, so its answer is exactly what the token must cover. For a write of rows, the node's previous answer is a lower bound |
| A strict write has copies of all that | It must all be in the final contents. A cut-off node must not confirm one that found a write made inside the cut |
| A write made after a token never shows first | Every answer is tested for the writes that are new in it |
| DDL and rows are whole; a reply speaks for the agreed schema | Changes insert a row, are repeated under their key, or do nothing |
| No strict write is stranded without force | `--staged retire-holders` |
| A new member holds what a majority of the voters did; so does a node at the moment that `stale_seconds` names | The history has the number of voters and not their names. A transaction counts if too few nodes lacked it to make up a majority |
| `wait` claims no more than is true | The next answer of each member that it did not list must hold the token |

Fourteen planted bugs were each caught by their own check. One took four tries: a token that leaves out what a write of rows found
shows only if a peer gets that write before something that it does not depend on, and our transactions depend on nearly everything. Cuts did not bring that about; loss between
seven regions did, 15 times. A fifteenth, which opened the gate early, was not caught, and we dropped it. We believe that the admission's own dependencies mask it.
The bar for new members does catch release 0.1.0, which answers from a cut-off peer.

The new clients raised one false alarm: `meshrow.after` binds a session's later writes too, and one that we took for plain waited for a stranded write. Such a session is now closed.
An older flaw raised another, at 50 nodes. A node gives an empty member id while it opens its directory, and we took that for a retired node's new membership. So its real
start from a snapshot, 12 s later, counted as ten refusals. An empty id is now no id. In exchange, a retired node's restart is held to the bar of any intact one.

Changes that came with the node's own were reviewed by somebody who wrote none of them:

| Change | Finding |
|---|---|
| `same-winner` bounds what a writer knew by its node's nearby reads | Sound. It leaves a choice in 2 to 15% of rows, the most at 50 nodes, where reads must still agree. An update in doubt no longer widens the bound, since it tells of no delete |
| A node's own insert may give way to an older cell | Too wide: any older cell passed. The cell must now be no older than a delete that the insert may have missed |
| The nemesis ran the `--force` that status suggests after a stall | Removed. It never replaces three disks at once, so the advice would be a fault, and it went unrecorded |
| `deleted` replays stranded writes by force | As strict. It now tries the default first, and checks that force leaves none |
| A grace of 10 s for replaced disks; a stamp is read from a longer token | They excuse nothing |

The nemesis also took `not_found` for a retirement while the member's admission was still under way (seed 680697863). It now retires only members that have served, and believes
`not_found` only from a node that has caught up with the voters. A member that runs again before its retirement is retired by force, which the history records.

### Results on a crowded machine

These ran in a debug build, at a load average of 40 to 230, and at normal priority unless a row says otherwise.

| Commit | Run | Result |
|---|---|---|
| dfe37cc | 9 nodes with both staged histories; 9 nodes with `--gap 40` | All kept |
| dfe37cc | The four variants of `deleted`, 40 `members`, and `churn` of 2M keys, at `nice 15` | Passed. The churn was too short to fill the log, and passed narrowly: 1.19 times |
| dfe37cc | 50 nodes, 623 s, seed 401460135 | Failed `local` 4 times, all sent within 1.6 s. The recorder's own timer and its reads of `data.db` stalled twice for 3 s just then. Seven more blocks passed 5 s only by running again |
| 69459c6 | 16 nodes with both staged histories; 6 nodes with seed 680697863 | All kept |
| 69459c6 | 9 nodes with `--gap 40`, seed 577359313 | Failed `local` 48 times at a sixteenth of the machine's speed, where a large transaction took up to 15 s. To see whether the new broadcast was to blame, we ran that seed on the commits before and after it side by side. Both kept all, on a less crowded machine |
| 96eb9f2 | 50 nodes, 245 s, with both staged histories | Failed `local` once, at 1/32 of the machine's speed. Not traced |
| 96eb9f2 | 12 nodes with `--gap 40`, seed 88569482 | Failed `converges` and `local`, at a thirteenth to a thirtieth. Merges took 25 to 76 s. The two nodes that had served changes to the other side began their own fetches 90 and 133 s after the heal, which we have not explained |
| a5e5b54 | 9 nodes with both staged histories; seed 88569482 again, at a load average near 40 | All kept, and identical within 10.2 s. Nothing was aimed at the failure above, so this does not clear it |
| d85f4a1 | 12 nodes with `--gap 40` and both staged histories, seed 49199673 | **Failed `converges` at 35.2 s, which is open.** The machine gave a half to a fifth of its speed. Eight nodes had installed snapshots 8 s into the pause. Four more began fetches of 1 to 2 s only at 14, 18, 22 and 26 s, and one took none. A likely cause, read and not yet staged: `engine/serve.rs` chooses between the log and a snapshot by bytes alone, as it did at 83c2cea. It lets a serving node replay 16 MiB and a twelfth of the file, however slowly that node applies them. The choice should rest on the time that the replay is taking, without sending a snapshot over a thin link |
| 84830e1 | Seed 401460135 at 50 nodes again, once, on 32 quiet cores (load average 9 to 21) | All kept, over 104,463 writes. The slowest write on a cut-off node took 0.45 s, and the slowest of 14 pauses 2.3 s. So its failure above seems to need a starved machine |
| 83c2cea | 5 nodes with `--staged stale-peer` | Broke `whole`, `ordered`, `same-winner`, `stays-deleted`, `one-schema` and `no-stale-answers`, as its known faults should |

## Stops, mounts, copies and floods

Four more staged histories and the `replay` scenario check what was left to the crates' own tests. A stop that exits with 0, and a disk that is back within the grace, now excuse no lost
write. They are staged and not dealt, so old seeds keep their faults. None found a fault.

The checker was wrong once more. Recording 4 nodes of 12 beside a cut, it called a transaction "held by every majority" because only three *recorded* nodes lacked it. It
had been made inside the cut, and nine nodes lacked it. Voters that are not recorded now count as lacking everything, and the scripts record the voters. `run` records every node, and is unchanged.

| Commit | Run | Result |
|---|---|---|
| Between 6707ccb and 1be6e1e, in release builds at a load average of 40 to 180 | Seeds 404405479 and 346226542 with the new histories, 858880213 with `--gap 40`, 741980770 and 417462204; 7 or 12 nodes | All kept. The four variants of `replay` passed |
| da2d3a1 | Seed 381443329 with the new histories, on 12 cores | All kept |
| da2d3a1 | Seed 49199673 on the other 20 cores, at the same time | Converged within 4.2 s. **Failed `local`** with four writes of up to 5.9 s, sent within 2 s on two nodes. The machine's CPUs waited 2,914 s for their host and ran for 3,291. We did not trace the writes, so a lack of CPU is only the likely cause |

The new histories have not been run against a planted bug. A scripted history shows that `saved` fails on a write lost after a clean stop or a return. `flood` does not confirm that the node slowed its clients.

## After the last fixes

Both runs had 50 nodes for 600 s, in a release build with data in memory.

| Commit | Seed | Load on 32 cores | Result |
|---|---|---|---|
| fcf899d | 146441580 | Up to 170 | **Failed `local`** with four writes of 5.2 to 7.6 s, while the recorder had between 1/20 and 1/38 of its speed. The other ten were kept |
| 50f4c39 | 5198262 | 40 to 80 | All kept |

An independent audit, written by a model, ran with real power cuts on five new seeds at each commit, and found no violation. In one run of each five its self-test missed a planted fault of order, so that run proves nothing about order.

## After previews, passing and merging in step

A model that wrote none of the product read each new mechanism for a weak assumption, and staged that on real processes. Its scripts are not in this repository.

| Find | Shown by | Fixed in |
|---|---|---|
| `array_position` of a boolean gave NULL. `VALUES` with an outer column failed, or swapped values. An `ALTER TABLE` with several changes lost a default or a check | 414 written and 18,000 random statements, beside PostgreSQL 15 | fc085cfe |
| A rolled-back disk never started while a retired member kept writing to it | An old bug's script, fitted to the new rules for pairs | 9fb2d414 |
| A slow block that had to start again lost its reply, and its client got `40003` | The control run of `split-vote`, below | c71b9acb |

These showed no fault: dumps beside writes, `--disk-lost`, abridged summaries with a gap of exactly 65,536, the HTTP shortcut, column changes beside cut-off writers, three slow writes at once, previews beside conflicting edits, large `COPY`, and the directories and backups of all three releases. Of [the suspected faults](bugs/suspected.md), the chain of six hops and the long key showed again. One try each at the one-way link and at a schema change behind a large write showed nothing, and the rest were not staged.

The last runs were of c71b9acb, three at a time on 16 cores, with disks in memory. Other work kept the machine's load between 85 and 530. None was repeated.

| Run | Result |
|---|---|
| 50 nodes for 620 s, seed 504411429 | **Failed `local`** 7 times. The other ten were kept, with 73,408 acknowledged writes |
| The audit with the bad hour's load, 5 nodes, 7 power cuts | Kept. The slowest convergence took 8 s |
| The same while all five were upgraded from f4bda11 | Kept. The slowest took 22 s |
| The audit alone, seed 8401 | **Failed `local`** 6 times. Its self-test missed one of 19 planted faults |
| Seed 8405 | **Failed its check of pruning.** Two disks were wiped while a third node booted, so pruning waited for `--disk-lost`, as the manual and status say |
| Seed 8404 | No violation, but its self-test missed a planted return of a deleted row, so it proves nothing about those |
| Seeds 8402, 8403 | Kept |

**Why `local` fails with 50 nodes.** All seven writes were the workload's own slow ones, and the recorder had between 1/31 and 1/73 of its speed. So were the two that failed on 1d9786ed, at 1/17 and 1/27. On a node with no peers, such a write then took 0.09 s over HTTP, 0.33 s as a query string and 0.53 s in a block, which accounts for the waits. In the audit, the four small writes that we looked at took 5.5 to 8.2 s, and each ended with a slow write of 9 or 10 s on their own node. We infer that they waited for it. Nothing showed a wait for a peer, but only a run on a quiet machine can pass this promise, and that is the next step.

**A planted bug that needed luck.** `half-decides` escaped five seeds on a busy machine, since two clients that choose nodes at random seldom ask both sides of one cut. `--staged split-vote` asks each side in turn, and caught it in four runs of four, in 25 s each. The first try asked only for real changes. Under load the pair refused those as `overloaded` for a minute even with the bug, which we did not trace. So the pair is also asked for a change that does nothing, and that reply is what shows the bug.

**Making the checker keener, and not the bugs louder.** Five planted bugs had been given a sleep or a second edit, six needed ten times the tokens, and all had 25 seeds. Now a cut-off node is asked for schema changes, a stale node's status is read every 20 ms, sessions' tokens have their own turn, and disks that the fleet agrees to retire in `retire-holders` are wiped. The bugs of tokens show best with few writes, since the rows' own dependencies hide them otherwise. These runs were on 32 cores with a load of 40 to 190:

| Bug | Runs that caught it |
|---|---|
| `idle-ddl-asks-nobody`, `retire-the-last-holder` | 8 of 8, 10 of 10 |
| `fresh-while-behind`, `after-binds-no-peer` | 14 of 15 each |
| `token-without-what-was-found`, `token-without-rows` | 6 of 6 each |
| `old-read-token`, `old-boundary-token`, `old-session-token` | 5, 5 and 4 of 5 |
| `rows-after-their-ddl` | 9 of 12. Only seed 1 misses it, in which few schema changes succeed |
| `half-decides`, `acknowledge-early` | 9 of 12 and 9 of 11, but 3 of 5 each when starved. They get 15 seeds, and all others 5 |

## What it does not see

A plain write that waits for the vote on its own node's change of its table, full or failing disks, power loss, `/v1/updates`, and whether a peer had *synced* a strict write when it confirmed. It never destroys a
whole region after an `other_region` write. A stale vote shows only if it forks the schema, and the nemesis does not aim for that.

## Appendix: the rules in detail

The manual gives the ordinary case. These are the exact rules and limits, as of commit 93108e8.

### The clients

Each node gets writers and a reader, on tables named `check_…`. One query shows exactly which transactions the node holds,
so each answer has one right value. Reads go through HTTP, the PostgreSQL wire (plain, by `COPY`, or twice in one
transaction) and `data.db`, and twelve nodes also have a live query, which is broken off and resumed now and then. Two more
clients race to change the schema of the tables in use, over both interfaces. Some of those changes insert a row too, some are
repeated on another node under their key, and some do nothing.

Some reads run inside a write that changes nothing, plain or strict, which shows what its token must cover. Other reads, and 8% of the
writes, are made after the newest token of a write, a query over either interface or a live query's boundary, on any node. Three clients ask `/v1/wait` about such tokens, and about the
last ones of origins that are gone. Each node's `stale_seconds` is recorded three times a second.

Seven writes in ten go through HTTP, and one in doubt is repeated under its `Idempotency-Key`. The rest use the PostgreSQL
wire: `BEGIN … COMMIT` at either level, with savepoints or with `COPY`, one query string, or one prepared statement. About a third of those are in SQLite's dialect. On that wire, `08007` counts as written,
`40003` and a connection that breaks during the commit as unknown, and any other failure as refused. A transaction that gets
`40001` runs again, from the fourth time as one query string. So does one at
`READ COMMITTED` whose insert meets a row that came after its own delete.
One write in fifty is slow enough to leave the node's writer, and three strict writes in ten ask for `other_region`.

| Flag | Default | Meaning |
|---|---|---|
| `--rate`, `--read-rate` | 200, 200 | Transactions and reads a second across the fleet, at most: each client waits for its reply |
| `--strict-share` | 0.1 | The share of transactions that are strict |
| `--more-tokens` | 1 | How many times as often as usual a read or a write is made after a token |
| `--large-rows` | 20,000 | Rows in the occasional large transaction; 0 for none |
| `--schema-rate` | 0.5 | Schema changes a second; 0 for none |
| `--seed` | a new one | Fixes the choices, and not the timing |

### The checks

Each file in `testing/check/src/check/` gives its reasoning. A write whose outcome is unknown may be present or absent.

| Promise | Broken when | Vacuous without |
|---|---|---|
| `saved` | A write is missing though its node kept its disk, got it back within the grace, or had stopped and exited with 0; a retired node does not count it as stranded; a refused write shows; a retry runs again | A restart after a write |
| `strict` | A confirmed write, an earlier one of its origin, or anything that it found is missing, retirements notwithstanding; a node with fewer than two peers in reach confirms, or confirms `other_region` with none in reach | A lost origin |
| `whole` | An answer or a boundary has some of a transaction's rows, or only one of a schema change and its row | Reads during writes |
| `forward` | An answer lacks what the node showed or acknowledged before, or anything that its `after` token covers, or that a `wait` said it held | Reads around a restart |
| `ordered` | An answer has a node's later transaction and not an earlier one, restarts included; or a write without the one that it was made after | Reads on a node that is behind |
| `converges` | Scans differ, or a running node is silent, 30 s after healing; a live query ends with other rows; a node had to mend a row | A pause in writes |
| `same-winner` | A contested row is none that the conflict rule allows, or differs between reads of the same edits; a stamp is below one that its node had seen; a transaction misses an earlier edit on its own node | Concurrent edits |
| `stays-deleted` | An answer has a row and also its delete; a row returns to a live query; a row shows from an insert whose node had missed its delete | Pruning past a delete |
| `one-schema` | Two orders of changes fork; a change does not match its reply; a node cut off alone acknowledges one, or is behind after it, even if it does nothing; a repeat gets another token | A schema change |
| `local` | A running node refuses a read or plain write other than with 429 or, after a fault, for its own undecided migration, or takes 5 s; the median is 100 ms worse when cut off | Requests on a cut-off node |
| `no-stale-answers` | A node's first answer lacks what all of its peers had shown before it started. An intact node is excused after 4 s. A new member's lacks what every majority of the voters had, or comes with no majority in reach. The same holds for the moment that `stale_seconds` names | An old or empty disk |

`local` times each try of a block that got `40001` by itself, since that is an answer. On a node that is cut off alone, where a wait for a
peer would show, and for the medians, it adds the tries up. `local` and `converges` measure time, so a badly overloaded machine can fail them. A finding of `local` says how short of CPU the recorder was meanwhile. A stale vote cannot be seen from outside,
except by the fork that it causes.
