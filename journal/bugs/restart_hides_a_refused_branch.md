# An image that had restarted differed from a sound voter for good

**Found by** the simulator, in seed 4094003075, which is beyond the fault model.

**How it showed.** Most voters booted from images, and wrote. After the heal the sound voter refused their runs. One image never gave its run up, so the two served different rows without end. Once restarted, the sound voter never finished catching up.

**Cause.** A node knew that its run might be refused only if a peer held transactions of its member that the run did not follow. This image had fetched those from a later image, and then started again.

**Fix.** A node that is not proven also checks whether any of its earlier runs branches off the one that the peer holds, too early for that peer to take it. The rules for a refused run then apply as they would have before the restart.

**Cost.** The image's writes are stranded, as those of the other images were. They can be replayed.

**Test.** `images_that_restart_with_all_that_they_lost_still_notice_that_their_runs_are_refused` in the simulator's `doubles::branches`.
