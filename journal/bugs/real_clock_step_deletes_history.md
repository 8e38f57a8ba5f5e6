# A step of the machine's clock deleted history

**Found by** an independent test of [another fix](one_wrong_clock_wipes_all_history.md), run by a model.

**How it showed.** A node's clock was 30 hours ahead for 6 s. Its `history/` was emptied, so a delete of 20 s ago could never be undone.

**Cause.** Files were aged by the machine's clock. Our tests skew a node's clock above that layer.

**Fix.** A file must also be old by the steady clock. A machine that was suspended therefore keeps its files longer.

**Still open.** A start has only the machine's clock to go by, so a step while the node is down still deletes the files. Waiting for the peers' time should mend that, and we have not tried it.

**Tests.** `a_leap_of_the_clock_removes_no_file`, and `known_issue_that_a_leap_of_the_clock_across_a_restart_removes_files`.
