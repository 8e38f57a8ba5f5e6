# With `data.db` missing at an upgrade, a discarded write spread

**Found by** an independent test of the operator's tools, run by a model.

The first start replayed the whole log, and every node got a write that had been discarded under an earlier release. [The account](write_discarded_before_upgrade_returns_after_repair.md) has the cause, the fix and the test.
