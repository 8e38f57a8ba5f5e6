# A power cut took the keys that a new member had inherited

**Found by** an independent test, run by a model.

**How it showed.** A node came back from a backup, and refused a keyed retry. After a power cut it ran that retry.

**Cause.** A first start takes over what the file's list has under its name. But keys reach that list only at a batch's end, and recovery replayed the writes and the start in one batch.

**Fix.** Every way of applying such a start first saves the batch's keys. A draft of the file gets the latest keys only at its end, so one that meets such a start is given up.

**Cost.** A snapshot that is being merged just as its node first starts must be fetched again. No test stages that.

**Test.** `a_replayed_first_start_inherits_a_key_that_is_replayed_with_it`.
