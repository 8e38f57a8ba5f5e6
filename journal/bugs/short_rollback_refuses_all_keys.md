# A short rollback made a node refuse all new keys

**Found by** an independent test, run by a model.

**How it showed.** While a member was absent, a node restarted, and the fleet used over a million keys. A later rollback of under a minute made the node give 409 for new keys.

**Cause.** The loss was dated from the end of the member's oldest open run. The absent member kept that run open.

**Fix.** An earlier run counts only if the snapshot may hold more of its writes. A run that the disk does not know counts from its start.

**Test.** `a_rollback_loses_no_keys_from_before_the_images_latest_run_unless_on_a_branch`.
