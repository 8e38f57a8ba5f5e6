# An undo did not report an update that went with its row

**Found by** a review of what the manual called limits, by a model.

**How it showed.** A node updated a row just after its last answer to the undo of that row's insert. The update was confirmed and lost, and the reply did not say so.

**Cause.** [The loss cannot be avoided](../limits-of-the-design.md#an-update-that-misses-an-undo), and the silence was taken for part of it.

**Fix.** After an undo that deletes rows, its node asks every member again. It lists such rows, says how to restore them, and names members that do not answer.

**What remains.** Only the first reply has that list. A client that lost it and asks again gets none, since `look_back` runs only after a commit that deletes rows. No test shows that.

**Test.** `an_update_beside_the_undo_of_an_insert_is_kept_or_listed_at_whichever_moment_it_is_made` in `crates/history/tests/undo/staged.rs`.
