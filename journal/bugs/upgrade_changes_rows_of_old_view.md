# The switch to format 5 changed the rows of an old view

**Found by** an independent test, run by a model.

**How it showed.** On 0.2.0, a view with `at > '2020-01-02'` included that day's midnight, and it did so up to 0.4.0. After the switch to format 5 it did not. Boolean, UUID and date constants changed too. No release had this bug.

**Cause.** [The fix for old views](old_views_mislead_readers_of_the_file.md) gave them all of a new view's conversions.

**Fix.** The renewal converts only a view's clocks, and adds its guards. The node already reads those clocks exactly.

**Test.** `guards::a_renewal_keeps_the_rows_of_a_view_whose_constants_were_never_converted`, in the schema suite.
