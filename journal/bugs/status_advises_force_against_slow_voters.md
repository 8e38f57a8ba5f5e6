# Health advised force against voters that were only slow

**Found by** an independent test, run by a model.

**How it showed.** Three of five voters lay behind a link of 2 s each way. A joiner's health said to retire them by force if they were gone. That passed, and forked the fleet in three runs of five.

**Cause.** Five messages each gave that advice in their own words. None said that a slow member looks like a lost one, or what force can cost. Every ordinary joiner showed one of them while it waited to be admitted.

**Fix.** A joiner no longer names force, nor does the refusal to retire a running member. The others first say to check the network and the load, and end with the risk.

**What remains.** Force still takes the operator's word that the named voters are gone, even while their writes arrive.

**Test.** `two_voters_of_three_wait_after_a_power_cut_and_say_what_lets_them_go_on`.
