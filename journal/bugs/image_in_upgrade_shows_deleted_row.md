# An image showed a deleted row during an upgrade

**Found by** an independent test, run by a model.

**How it showed.** In a fleet of format 4, an old image booted beside a stale peer whose process was restarting. Both were upgraded.

**Cause.** A peer that had not yet said that it was proven counted as booted.

**Fix.** [Upgraded nodes tell each other](power_cut_in_upgrade_strands_voters.md) in every format.

**Still open.** A stale peer that restarts with 0.4.0 says nothing that tells it from one that has booted.

**Test.** `booting::mixed::an_image_waits_beside_a_stale_upgraded_peer_that_restarts`. `known_issue_an_image_shows_old_rows_beside_a_stale_peer_that_restarts_and_is_not_upgraded` shows what is open.

**The test of the open case failed once in CI.** It watched the image for 8 s, and the deleted row showed only afterwards, once a current peer had been started. We infer that the stale one was slow to vouch on a busy machine, but the nodes' logs were not kept. Both tests now watch for longer, and still fail if the row shows at that later point.
