# One wrong clock ended every node's history

**Found by** an independent test, run by a model.

**How it showed.** A node with `trust_disk` booted cut off, with a clock 30 days ahead. After the heal, a node with a right clock could neither list nor undo its delete of 30 s ago. Version 0.4.0 does the same with a clock that is one to two days ahead.

**Cause.** History counted an entry's age up to the time for a new stamp, and one stamp from the future moves that time on every node. [An attempted fix](idle_fleet_stamps_too_early.md) had widened the possible leap from 48 hours to 360 days.

**Fix.** That attempt is undone. Ages are counted up to the time of day, both for expiry and for an age in `since`.

**Cost.** An entry that is stamped while stamps lead looks younger than it is. So it stays until its file is removed for its age, and [`since` listed too much](since_lists_everything_while_stamps_lead.md). Listed times are still those of the stamps.

**Test.** `clocks::history_outlasts_a_cut_off_node_that_boots_days_ahead`.
