# An image showed a deleted row during an upgrade

**Found by** an independent test, run by a model.

**How it showed.** In a fleet of format 4, an old image booted beside a stale peer whose process was restarting. Both were upgraded.

**Cause.** A peer that had not yet said that it was proven counted as booted.

**Fix.** [Upgraded nodes tell each other](power_cut_in_upgrade_strands_voters.md) in every format.

**A second fix.** The guess still stood for peers of 0.4.0. Such a peer now counts only if it [proves a power cut](power_cut_in_upgrade_strands_voters.md).

**Tests.** `an_image_waits_beside_a_stale_upgraded_peer_that_restarts` and `an_image_waits_beside_a_stale_peer_that_restarts_and_is_not_upgraded`, in `booting::mixed`.

**Why the row once showed only after a current peer had returned.** That was in CI, before the second fix, and the logs were not kept. By reading, it needs no second bug. The image writes its start on the stale peer's word, and serves once any peer vouches for that start. The start ends the lost run, so the image does not wait for that run's delete, even if its voucher has it. It now writes no start before it has heard the current peer.
