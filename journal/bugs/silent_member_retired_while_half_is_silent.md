# A silent member was retired while half of the fleet was silent

**Found by** an independent test, run by a model.

**How it showed.** One of nine was suspended, and then four more were cut off. The other four retired the first, and stranded its write.

**Cause.** The check counted only suspended members as silent, and nobody is suspended while half is silent.

**Fix.** While half is silent or suspended, a voter times nobody's silence. It counts again when the roll call ends, since members may have fallen silent during that.

**Cost.** After such a spell, a dead member is retired a whole limit later.

**Test.** `a_suspended_member_is_not_retired_once_half_of_the_fleet_has_fallen_silent` in `testing/sim/tests/sim/churn.rs`.
