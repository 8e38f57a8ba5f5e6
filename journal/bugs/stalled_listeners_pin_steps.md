# Listeners that stall in different steps fill the heap

**Found by** an independent test, run by a model. 0.4.0 has it too.

**How it shows.** About 100 listeners, each stalled in another step of 0.9 MB, take half of a budget of 256 MiB. Writes of that size are refused.

**Cause,** by reading. Shared steps do not count against the share for unread replies.

**This is open.** No fix has been tried, and no test of the project shows it yet.
