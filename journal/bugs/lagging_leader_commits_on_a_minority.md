# A lagging leader committed claims on two of seven voters

**Found by** an independent test of 0.6.0, run by a model.

**How it showed.** The leader of three sat behind a thin link, and could apply no decree until a large write had arrived. Four more voters were seated. It and one other acceptor were then cut off, and went on acknowledging claims. Those were gone once the two were retired.

**Cause.** Only the leader ended a term whose acceptors were no longer the voters, and it went by the decrees that it had applied.

**Fix.** An acceptor takes no more bundles once it has accepted or applied a decree that seats other voters. The term falls silent, and another voter closes it. [The journal](../terms-and-decrees.md) has the choices.

**Tests.** In the simulator: `a_leader_that_lags_behind_a_change_of_voters_commits_nothing`, `voters_that_have_accepted_other_voters_take_no_bundle` and `claims_are_ordered_with_the_decrees_around_them`.
