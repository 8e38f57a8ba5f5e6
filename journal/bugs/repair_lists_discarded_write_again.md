# A repair listed a write that an earlier release had discarded

**Found by** an independent test of the operator's tools, run by a model.

Long after the upgrade `data.db` was lost. The write was stranded again, and a plain replay applied it. [The account](write_discarded_before_upgrade_returns_after_repair.md) has the cause, the fix and the test.
