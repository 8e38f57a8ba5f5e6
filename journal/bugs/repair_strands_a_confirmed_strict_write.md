# A repair stranded a confirmed strict write

**Found by** an independent test of the operator's tools, run by a model.

Two of its three holders were retired without force. The third came back with a damaged `data.db` and a whole log, and did not apply it. [The account](write_discarded_before_upgrade_returns_after_repair.md) has the cause, the fix and the test.
