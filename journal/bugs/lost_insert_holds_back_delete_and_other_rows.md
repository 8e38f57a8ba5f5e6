# An insert that had lost held back other writes in a replay

**Found by** an independent test, run by a model. No release has it.

**How it showed.** A plain replay wrote a row that both authors had seen deleted, and left out one that both had. It listed the transactions that it skipped.

**Cause.** An insert that had not seen a replayed delete was refused with its whole transaction, and so were later ones on those rows. A merge leaves out only the insert, and not even that if it followed another delete of the same row.

**Fix.** The replay merges the listed transactions under their first stamps, and leaves out just the inserts that lose there. If an earlier run has replayed a change of the row, that merge is incomplete, and the transaction is still skipped. So is a later one that updates a row which is not there.

**Test.** `a_plain_replay_leaves_out_only_the_inserts_that_lost`.
