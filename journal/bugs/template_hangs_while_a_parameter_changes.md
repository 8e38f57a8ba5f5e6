# A template hung while a parameter kept changing

**Found by** an independent test, run by a model, on real processes.

**How it showed.** It wrote nothing and said nothing.

**Cause.** It learns one query's parameter at one moment, and gets all results at a later one. That loop had no bound.

**Fix.** After 16 such rounds and 3 s it fails, and advises a subquery. Results from two moments would have broken the promise of one.

**Test.** `commands::renderings::a_parameter_that_never_stands_still_is_an_error`.
