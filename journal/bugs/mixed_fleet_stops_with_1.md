# A fleet that stopped at once in the middle of its upgrade exited with 1

**Found by** reading the code, and then staged on real processes.

**How it showed.** Five nodes of two releases were stopped just after their last writes. In 3 of 8 stops an upgraded node exited with 1.

**Cause.** A node of the release before says once what it holds, and leaves. Each lacked some write that was still on its way, and only a peer that held everything counted as a copy.

**Fix.** Each origin's copies [are counted apart](cut_off_three_stop_with_0.md). About one stop in twelve then gave a 1, and none of 8 did after half a second without writes.

**Limit.** A write that is made just as the older nodes leave reaches too few members, or none of them says that it has. Its holders then exit with 1, since they have no proof.
Nothing can make a released node stay.

**Test.** `stops::peers_that_each_left_with_a_part_are_copies_together`, in the simulator's suite. It fails without the fix.
