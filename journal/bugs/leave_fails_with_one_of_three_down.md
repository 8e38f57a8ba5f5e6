# A leave that could not pass stopped writes for 20 s

**Found by** an independent test, run by a model.

**How it showed.** With one of three members down, `member leave` refused its node's writes for 20 s, and then blamed other decrees.

**Cause.** The node gave notice once most of the present voters had answered. But it must first lose its seat, and no decree seats voters of which half are down.

**Fix.** It works out the voters that would remain, and gives notice only while most of those are running. Otherwise it refuses after 3 s, and says why. If a voter's death is noticed only after the notice, that is called off 3 s later.

**Cost.** None.

**Test.** `a_voter_whose_leaving_would_end_the_majority_is_refused_and_goes_on_writing` in `testing/sim/tests/sim/churn.rs`.
