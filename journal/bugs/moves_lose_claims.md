# Two moves beside one lost voter lost claims

**Found by** an independent test of 0.6.0, run by a model.

**How it showed.** Of five voters, the leader was lost and two others came back at new addresses with their disks. The last acknowledged claims were dropped, though all four remaining disks had saved them.

**Cause.** A member that had moved counted as gone. Three of five broke the term, and a broken term dropped every bundle that was saved and not applied.

**Fix.** A move hands the acceptor's place to the disk's new id, which is then asked for its bundles. A broken term keeps saved bundles too, unless force has broken it. [The journal](../terms-and-decrees.md) has the choices.

**Tests.** In the simulator: `disks_that_have_moved_are_asked_for_their_bundles`, `a_term_that_has_lost_most_acceptors_keeps_the_others_bundles` and `no_claim_is_lost_while_every_disk_survives`.
