# A leaver took one peer's copy for its leaving

**Found by** reading.

**How it showed.** In the simulator, a node gave notice and was cut off with one voter. It was retired by force, and that voter was lost. The node then said that it had left, though no remaining member had its notice.

**Cause.** After an eviction, peers talk to no retired member, so a leaver may never see its decree. It took their refusal for success if any one peer held a version after the one at which it had asked for its notice. That version could even be a write that came before the notice.

**Fix.** Most voters must have shown that they hold the notice itself. Each sends its summary when it gets a notice or a seat. Otherwise the outcome is reported as undecided.

**Cost.** One summary from each voter to each leaver, and one more for each change of voters.

**Test.** `a_leaver_that_is_forced_out_does_not_take_one_peers_copy_for_its_leaving` in `testing/sim/tests/sim/churn.rs`. The next test guards the other side.
