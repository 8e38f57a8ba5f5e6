# An old disk never started while a retired member kept writing to it

**Found by** an independent check on real processes, run by a model. The third release has it too.

**How it showed.** A member retired another, and was then rolled back to before that. The retired member came back, and the two met first. The old disk then said "catching up" for good, and the retired member, which knew no other peer, went on serving old rows.

**Cause.** An old disk takes its own lost writes only once its peers hold all that it does. The retirement was among those writes, and the peers refuse the retired member's new run. The way out is to join anew after 8 s in which the peers take nothing. But that time began again whenever the count of what they lack changed, and each write of the retired member made it grow.

**Fix.** Growth no longer counts as progress while the node is also behind a peer that lacks something. We did not ignore all growth: a peer that is merely far behind also lacks more and more, and must not cost the node its place.

**Test.** `an_image_starts_although_a_retired_member_that_only_it_knows_keeps_writing`, in the simulator. The planted bug `growth-passes-for-progress` shows that it fails without the fix.
