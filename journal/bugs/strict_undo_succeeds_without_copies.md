# A repeated strict undo succeeded without copies

**Found by** an independent test of 0.4.0, run by a model.

**How it showed.** On a node with `--strict` that was cut off, an undo rightly got `unconfirmed`. Asked again, it got 200, though no peer had it. The node was then lost, and the undo with it.

**Cause.** Each route made its own acknowledgement, and only transactions and schema changes waited for copies. An undo waited only inside the write that it made, so every path without a write skipped the wait. These had the same fault:

- An undo that found nothing left to change.
- An undo whose follow-up write was unconfirmed, which became a note on a success.
- An undo that was asked of a strict node, and carried out by an origin that is not strict.
- `stranded replay`, which never waited, and erased its list.

**Fix.** `Pending::acknowledge` in `crates/node/src/node/acknowledge.rs` is the only function that makes a token or waits for copies. An undo calls it once, at its end, for all that the node holds. A replay calls it before it erases each group of entries, so an unconfirmed one stays listed, and asking again waits again.

**Considered.** Adding the wait to the branch for a repeat. That would have left the other four. Keeping the wait inside each of an undo's writes also kept an unconfirmed undo from putting back the edits that it had overwritten.

**Cost.** A strict undo or replay waits for copies of every row change that its node has applied, as a strict `UPDATE` does. A strict node in a fleet of under three refuses a replay, as it does any other write.

**Tests.** `a_strict_undo_has_its_copies_however_often_it_is_asked_for`, `a_strict_node_waits_for_copies_of_an_undo_that_another_node_makes` and `a_strict_replay_keeps_its_list_until_the_writes_have_their_copies`, in `crates/meshrow/tests/node/acknowledgements.rs`. Each fails on 0.4.0.
