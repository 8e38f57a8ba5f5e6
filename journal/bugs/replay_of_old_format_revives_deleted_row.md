# A replay revived a row that was inserted in the first format

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** A node of 0.1.0 inserted a key that the fleet had deleted without its knowing. After the upgrade, a replay without force
brought the row back.

**Cause.** In format 1 every insert says that it follows a delete of its own transaction. The judge read that as having known of all earlier
deletes.

**Fix.** It believes that only if the transaction does delete the key first. Any other such insert counts as having known of no delete, so
it needs force once the node has forgotten part of history.

**Test.** `stranded::an_insert_of_the_first_format_is_not_taken_to_have_known_of_deletes`. It fails on the release before.
