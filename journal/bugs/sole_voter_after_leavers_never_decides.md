# The one voter that was left after a leave never decided

**Found by** reading.

**How it showed.** In the simulator, seven voters of nine members left. Of the other two, one had rebooted and one was down. No decree passed again, so the leavers could neither go nor stay.

**Cause.** One decree gave all seats to a member that had not recovered its votes. A sole voter that has booted recovers them only from every member.

**Fix.** That member is first seated beside the leavers, and recovers from them. Only it proposes to unseat them, once it has.

**Cost.** One more decree in that case.

**Test.** `a_rebooted_member_that_is_left_as_the_only_voter_decides_though_another_is_down` in `testing/sim/tests/sim/churn.rs`.
