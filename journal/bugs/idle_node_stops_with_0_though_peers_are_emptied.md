# An idle node stopped with 0, though its peers had been emptied

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** In an idle fleet of three, two nodes were stopped with 0, emptied and started again. While both were fetching their snapshots from the third, it stopped with 0. It had the only copy of every row.

**Cause.** A stopping node owes nothing that a seal covers, if enough of the members have started. It [forgot the summaries](five_of_nine_wiped_in_turn.md) of members whose directories were gone, but still counted them for the seal.

**Fix.** It remembers at which members' addresses another directory has spoken, until those members speak again. The seal says nothing of them.

**Cost.** If fewer than two other members are left of the seal, and no peer with the data is running, the stop waits for a snapshot to arrive, or exits with 1.

**Limits.** A node knows only of the empty directories that it has heard from since it started, at their members' addresses. One whose storage has failed hears nobody, and goes by the seal.

**Test.** `stops::a_seal_is_no_proof_for_members_that_have_come_back_empty`, in the simulator's suite, fails without the fix.
