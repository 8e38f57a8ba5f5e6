# A new fleet applied a write that an earlier release had discarded

**Found by** an independent test of the operator's tools, run by a model.

`restore --new-fleet` in the node's own directory replayed its log over the backup, the discarded write included. [The account](write_discarded_before_upgrade_returns_after_repair.md) has the cause, the fix and the test.
