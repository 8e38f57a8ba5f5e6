# Two tests of the upgrade from 0.1.0 failed now and then

**Found by** an independent attempt to break another fix, run by a model, once these tests were part of CI.

**`schema_changes_retirements_and_wipes…`** failed in 2 of about 20 runs. The test retires one node of 0.1.0 and then wipes another. In the
run that was caught, the retirement had left six voters, and the wipe came before the seventh was seated. With two more already upgraded,
the old side had three of six. The test now waits for the seventh seat, as it does before and after that step. No code of today's version
takes part in that step.

**`a_halted_fleet_goes_on…`** failed once, waiting for a warning about an index. Its logs were not kept, and 42 more runs, 30 of them on
starved cores, did not repeat it. The cause is therefore not known. The test had assumed two things about 0.1.0 without looking: that its
voters were seated, and that it had not refused the index outright. It now waits for both, and asserts all that it did.
