# An undo did not report an update that went with its row

**Found by** a review of what the manual called limits, by a model.

**How it showed.** A node updated a row just after its last answer to the undo of that row's insert. The update was confirmed and lost, and the reply did not say so.

**Cause.** [The loss cannot be avoided](../limits-of-the-design.md#an-update-that-misses-an-undo), and the silence was taken for part of it.

**Fix.** After an undo that deletes rows, its node asks every member again. It lists such rows, says how to restore them, and names members that do not answer.

**A lost reply.** At first only the first reply had that list. A repeat meets every member anyway, and reads all the writes to the rows. So it now lists each missing row that was updated after the undo, and names the members that it could not ask. Nothing is stored for that.

**Test.** `an_update_beside_the_undo_of_an_insert_is_kept_or_listed_at_whichever_moment_it_is_made` in `crates/history/tests/undo/staged.rs`.
