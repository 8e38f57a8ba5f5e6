# A seal forgot a move while the original was still running

**Found by** an independent test of moves, run by a model.

**How it showed.** A node was cut off and took a write. Its clone booted elsewhere, and passed for a move while another member was down. Once that member was
back, `meshrow wait` said that every node had a write which the original lacked. With `--replaced-grace-seconds`, the original was also retired, and its write stranded.

**Cause.** A seal forgets all moves, on the assumption that none passes until the old member is retired or back. But the original had reported before it was cut off,
and only the absent member had held that seal up. After it, the original looked like any replaced disk.

**Fix.** A move voids all earlier reports, as a retirement does. Keeping the move through the seal would also have worked, but no other state has a move without its admission.

**Test.** `moves::no_seal_on_an_originals_earlier_reports_forgets_that_it_may_be_running`, in the simulator's suite. It fails without the fix. The simulator's own check had
made the same assumption, and now looks past seals.

**A second way.** The simulator's seed 2150020415 had the original report after the move, while no majority could admit it again. A seal then passed on those reports, with the same effect. Now no seal is proposed while a member that has moved is neither retired nor admitted again. `moves::no_seal_passes_on_an_originals_reports_until_it_is_admitted_again`, among the fleet state's tests, fails without that.
