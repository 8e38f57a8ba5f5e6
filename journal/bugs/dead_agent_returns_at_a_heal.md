# A dead agent came back at a heal

**Found by** an independent test, run by a model.

**How it showed.** An agent died while its machine was cut off and hidden. At the heal every node showed it again, for the rest of its TTL.

**Cause.** A holder replaced its presence row as soon as it noticed a cut, so that the far side's delete would not hide it from its own side. The new row showed all of its leases.

**Fix.** A holder that is alone replaces the row only once it is back and has heard each agent. Its own readers may miss its rows until then. One that has peers on its side first heard each agent during the cut, until that [hid live services](region_loses_its_own_services_at_a_heal.md). That second rule alone was not enough, since an agent can renew during the cut and then die. With both, the first case still failed. A holder had been replacing its first row at once, for no reason, and the cut held the second back until the heal.

**A hole in that fix.** The test failed on two new seeds of ten. A holder decides whether it is alone 2 s after it notices a cut, but a peer that it seldom pings seems to serve for 4 s. Now it is also alone if no frame has come for 2 s.

**What remains.** An agent that dies while its region is cut off still shows at the heal until its TTL. So does one whose holder wrote a row just as a cut began. At that moment the holder cannot tell it from a live one, and both sides come to the same rows. So either it shows on both, or the region's own readers lose every service of the region until each has renewed. That outage at each heal would be worse than a row that lasts for its TTL, as it would without a cut. [No rule avoids both](../limits-of-the-design.md#an-agent-that-dies-behind-a-cut).

**Test.** In the simulator, `leases::an_agent_that_dies_while_its_machine_is_cut_off_does_not_come_back_at_the_heal`, and `known_issue_an_agent_that_dies_late_in_a_cut_of_its_region_shows_at_the_heal_until_its_ttl` for the rest.
