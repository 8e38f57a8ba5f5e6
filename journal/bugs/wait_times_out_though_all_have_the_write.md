# wait timed out though every member had the write

**Found by** an independent test of subscriptions and their clients, run by a model.

**How it showed.** While two regions could reach each other only through a third, `wait` always timed out on some nodes.

**Cause.** Every third round asks through a member that has answered, which was chosen by the round's number. Of three such
members it was always the same, and might be behind the same cut. The other rounds skipped every third choice in the same way.

**Fix.** Each of the two ways counts its own turns, and detours go through the regions in turn.

**Test.** `a_wait_reaches_a_region_that_only_a_third_can_reach` in `testing/sim/tests/sim/spread.rs`.
