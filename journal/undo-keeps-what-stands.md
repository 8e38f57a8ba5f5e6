# An undo keeps what stands

**In short.** An exact undo could delete a row with another client's confirmed edit, and [its specification](undo.md#the-specification) said that it should. There is now one rule above that specification: an undo keeps every value that a standing transaction wrote. Separate code checks it on each plan, and the undo is refused where it would not hold.

## The problem

An independent test, run by a model, inserted a row, updated it, and undid the insert. The row stayed for the update. A client edited it, and the undo of the update then deleted it.

The random test had passed 140,000 histories, because it compared the planner with a specification that had the same fault. "As if it had never run" is the wrong aim for a row that clients could edit only because it had run.

## Options

| Which edits keep the row of an undone insert | Outcome |
|---|---|
| Those before that insert's undo | The bug |
| Those before the latest undo of any transaction that wrote the row | Not built. An update that raced the row's delete would revive it at any later undo, so a plan would need history from any distance |
| Any, if the row is there now | Not built. The result would depend on what forced undos had written, so repeats could not mend them |
| **Those before its undo, or before the undo of another transaction that wrote the row in that time** | It needs only what the planner already fetches, and no order matters |

## The check

The wider exception is not enough, so [`kept.rs`](../crates/history/src/undo/kept.rs) compares each row before and after with the standing writes. It knows nothing of the conflict rule. The random test has a third version of the rule, which goes by the node's own record of whose value each cell has.

In 4,000 histories without force, the check refused 27 undos and let 8,477 commit. The refusals that we read were of a kind that nobody had reported: the undo of a `REPLACE` that had beaten a concurrent delete. That delete then takes effect, and removes the row with its later edits. Two more kinds have staged tests:

- A delete is to count again, and the restored row has been edited.
- A forced undo is run again, and an absent member had deleted a row that has been edited since.

Force leaves such rows as they are and lists them, since one row must not block the undo of a million. Such an undo does not count as exact, so it can be run again.

The check also refuses where the edit was made on an old copy of the row, and would have lost to the delete anyway. History records only the least that a transaction saw, so it cannot prove that. We tried to tell by stamps, and found a history with an earlier forced undo in which that loses an edit.

No history was wrong in 46,000 seeds without force, or in 36,000 with it.

## What it costs

- An undo that deletes rows asks every member once more, and waits until they have applied it.
- An undo waits up to 30 s for members' slow transactions that began before it.
- A row that an absent member deleted stays, once it has been edited, until an operator deletes it.

## A wrong guess

The model's own check first used the fleet's latest undos, and failed a forced undo that could not have known of one. It now goes by what the undoing node holds.
