# An undo that has seen every older write

**In short.** Undo had 30 bugs, and its latest fix brought three more. All came from one cause: it was stamped later than what it had read. It now reserves its stamp, fetches every older write, and computes each row once. It is exact or refused.

## The problem

An undo was an ordinary transaction, stamped at its commit. So it beat writes that were in flight, or on a member that was cut off. [Follow-ups](history.md#edits-made-while-it-runs) then wrote those again. But a follow-up is a write too, which the next undo had to tell from an edit, and it needed history that might be gone.

Five accounts were still open when an independent test, run by a model, showed four more. Two undos beside an absent member lost a row, or revived one. A repeat restored an earlier life of a row. And after setting a cell to 0, 1 and 2, undoing the older write and then the newer left 1.

Nothing said what several undos should give, so each fix was judged by its own case.

## The specification

The rows are what the conflict rule gives as if the undone transactions had never run. Undoing an undo lets its target stand again. What an undo wrote never counts. There is one exception: an undone insert of a new row stays if a standing update of that key is stamped before the undo. Otherwise that edit would be lost. That exception was too narrow: see [An undo keeps what stands](undo-keeps-what-stands.md).

## Options

These ran in a model in Python, with four nodes, two rows, partitions, pruning and lost history.

| Design | Wrong histories |
|---|---|
| Need every member, but stamp at the commit | 51 of 3,000. It loses edits in flight |
| Ask nobody, and rank just above what it reverts | 239 of 3,000, and 3 diverged. It revives a row that a cut-off member deleted just before the mistake |
| The same, but never below its node's last report | 239 of 3,000 |
| **Reserve the stamp, and then fetch all that is older** | **0 of 60,000** |
| That, forced past absent members | 40 of 3,000 |
| That, forced and then run again | 0 of 3,000 |

No immediate answer can be exact beside an absent member. One that has deleted the row looks just like one that has done nothing.

## From the model to the node

The steps are in [`steps.rs`](../crates/history/src/undo/steps.rs), and the reservation in [`reservation.rs`](../crates/core/src/reservation.rs).

**The planning comes first.** The model planned under its reservation, which would stop a node's writes for as long as a large undo runs. The node plans every row beforehand, and merges a large plan on a fork, as for [any large write](large-work.md). It follows the log, and plans again the rows that are written meanwhile. So the undo brings ready effects, and no longer SQL: guarded statements would decide each row a second time.

**Safety does not rest on the reservation being kept.** The schedule holds writes back for at most 0.8 s, or 10 s more once only local work is left. The commit checks that the marker is still the node's last transaction, and that it holds just the writes that were planned on. So a timeout, a crash or a snapshot costs one attempt, and nothing has to be repaired.

**The marker moves the clock by one more.** Otherwise a member with a slow clock could stamp in the reserved microsecond, after its answer.

The model left out these:

| Case | What the node does |
|---|---|
| A migration's rows are stamped before its vote | A member does not answer while its fence is up |
| A schema change | It plans again |
| A member starts, joins or leaves | It plans again. Each answer also names what the member holds of ended origins |
| A retirement that no seal has followed | It refuses, since a copy of that disk could still bring writes |
| A transaction from before format 6 | Only history says what was an undo then, so it asks the members and not the log. Such an undo in its rows is a refusal |

**The window is narrower.** The model reads everything since the target's prune point, so a day without pruning would refuse every undo. The node reads what the target did not see, and all that is later than the earliest such write to its rows. It goes back further only for a winning insert that may have missed a delete, and only if that would change the row.

**A replaced row is not spared.** In the model, any undone transaction that ends by inserting stays for a later update. A mistaken `REPLACE` of rows that get heartbeats could then never be undone, though 0.5.0 did that. The edit is not lost without the exception, since the old row comes back with it.

**Nor is an insert that beat a concurrent one.** The model spared it too, and two tests of 0.5.0 were eased to match. But the other row comes back with the edit, so sparing only kept the mistake's other columns. The specification now leaves this case out, and those tests are as they were. With that change, 24,000 seeds pass with force and without. The counts below are from before it.

## What was checked

`crates/history/tests/undo` is the model's generator and specification, around the real steps, planner, schedule, author and fleet state. It adds crashes, retirements, schema changes, stale samples of what a node held, and undos that hang with their stamp reserved. It has no joins, snapshots or forks of the file.

No history was wrong in 100,000 seeds without force, or in 40,000 with it. [Planted bugs](../testing/mutants/bugs/undo.toml) remove 18 rules, one at a time. Random histories catch 13, and staged ones the other five. One more rule is not shown to be needed here: planning again for an undo that arrives during the first step. The model needed it in one history of about 20,000, so it stays.

## What it costs

`measure_waits_beside_an_undo` ran three times, in the development profile. Three nodes in three regions had 500,000 rows, and shared four cores of a busy machine. A client on each kept replacing rows of that table, and no edit was lost.

| Undo of a delete of | It took | Its node's longest write |
|---|---|---|
| 10 rows | 0.50, 0.48, 0.48 s | 235, 233, 232 ms |
| 500,000 rows | 5.4, 4.4, 5.2 s | 315, 278, 283 ms |

A small undo now costs its node's writes a round trip, which it did not before. For the large one, [the first design](history.md#the-incident-again) made them wait 7 to 8 s, on another machine and under another load.

## Wrong guesses

- We first had the undo's rows checked against the table's constraints, as its SQL had been. No test could make that fail: a constraint is of one column, and cannot be added later.
- The model runs every undo again after forced ones. In our sweep, running only the forced ones again is enough, in any order. So repeating an exact undo writes nothing.

## What is left

- Any other undo that commits meanwhile makes it plan again, even one of other rows. After ten attempts it is refused, as in `known_issue_that_an_undo_is_refused_while_undos_of_another_row_keep_committing`.
- A member that needs over 0.8 s to get a marker and answer can only be forced past, as in `known_issue_that_an_undo_is_refused_if_a_member_never_answers_within_a_reservation`.
- A write of 0.5.0 is refused if an undo by 0.5.0 has its rows, which `writes_of_the_previous_release_are_undone_at_the_new_format_unless_its_undo_has_their_rows` asserts.
- An update that is stamped after the undo goes with a row that the undo deletes, as it does after any delete. [That is proved to be a limit](limits-of-the-design.md#an-update-that-misses-an-undo). The follow-ups used to bring that row back, which broke the promise that it stays deleted.
