# A scrub took the room that a checkpoint needed

**Found by** `a_transaction_that_would_fill_the_disk_is_refused_or_waits_without_being_fetched_again`, on a starved machine. A script then gave it in 8 runs of 34.

**How it showed.** Just after a large transaction, on a disk that had just the room for it, storage failed and recovered, or the node could not stop cleanly.

**Cause.** The scrub had begun a still, and was slow to learn that it lacked the room. Meanwhile the checkpoint set 64 MB of pages aside for it. That spoiled the still, but its file stayed until the scrub let go.
We first blamed the transaction's staged copy, and then the scrub's own copying. A list of the open files over time ruled those out.

**Fix.** Pages are set aside only if as much room is then left for the journal, and a spoiled still gives its room back at once.

**Test.** `a_still_that_is_slow_to_finish_leaves_the_checkpoint_its_room`.
