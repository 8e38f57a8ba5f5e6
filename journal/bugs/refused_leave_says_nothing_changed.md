# A refused leave said that nothing had changed

**Found by** an independent test of [the fix for leavers' reads](voter_down_after_notice_stops_reads.md), run by a model.

**How it showed.** Another voter died just after the leaver had given up its seat. The reply said "nothing changed", though the seat was gone.

**Cause.** The second call of the voters failed with the first one's words.

**Fix.** Once a voter has resigned, a lack of voters is `unknown_outcome`, as in 0.4.0. Our first try changed only that call, and the test met another refusal. It costs nothing.

**Test.** `a_leaver_goes_on_serving_if_another_voter_fails_before_it_has_lost_its_seat` now checks the reply, and fails without the fix.
