# Pruning stalls while the silences of members overlap

**Found by** [reading](../churn.md#silence).

**How it showed.** In the simulator, one member died every 45 s, with a limit of 60 s. Each was retired in turn, and nothing was pruned until the deaths ended.

**Cause.** A retirement voids all reports, and a seal needs new ones from every member. The next silent member gives none.

**Not fixed.** Its earlier reports cannot count. It may have taken late writes from the retired member since, and a seal that left those out would cast it out, with its own writes stranded. A fix must freeze a member's origin at its suspension, and thaw it on its return. That has not been tried. No data is lost meanwhile.

**Test.** `known_issue_pruning_stalls_while_the_silences_of_members_overlap` in `testing/sim/tests/sim/churn.rs` is expected to fail.
