# Listeners that stall in different steps fill the heap

**Found by** an independent test, run by a model. 0.4.0 has it too.

**How it shows.** About 100 listeners, each stalled in another step of 0.9 MB, take half of a budget of 256 MiB. Writes of that size are refused.

**Cause.** A subscription limits the steps that it keeps, but a stalled listener holds its step after the subscription has dropped it. Nothing counted those.

**Fix.** Steps of 32 KiB or more share an eighth of the budget for as long as anyone holds them, and the rest go to files. That share is their own, since recent steps are kept for prompt listeners too, and would use up that of replies. For the same reason they move to files only while half of the room for temporary files is free.

**Wrong turn.** At first large work was still refused, because a step's buffer could be twice its length. A long step is now copied once, to its exact size.

**Cost.** That copy, and a file for each long step past the share. Neither was timed.

**Tests.** `listeners_that_stall_in_different_long_steps_leave_room` and `steps_past_their_share_leave_replies_theirs_and_half_of_the_disks_room`.

**Shorter steps are still open.** Thousands of listeners that each stall in another step of just under 32 KiB fill the heap as before. A file for each would use up the room for temporary files. A count for each connection would also refuse prompt listeners that share one step. `known_issue_that_thousands_of_listeners_that_stall_in_different_short_steps_fill_the_heap` shows it.
