# A follower that was short of disk refused reads

**Found by** an independent test, run by a model.

**How it showed.** While a new index did not fit, some reads were refused and live queries ended, as if the follower had gone back.

**Cause.** Tokens move on before a draft is shown. When that failed, setting the old outline again counted as a setback.

**Fix.** A copy that has reached its mark has all that was shown, so opening it counts none.

**Test.** `a_schema_change_that_does_not_fit_ends_no_live_query`.
