# A JSON default of `'1.5'` was refused

**Found by** an independent test of the fixes to defaults, run by a model.

**How it showed.** `JSONB DEFAULT '1.5'` got `0A000` on the PostgreSQL port, though an insert stores that value as it is.

**Cause.** The [check of defaults](defaults_skip_the_columns_type.md) took every bare fraction for one whose digits would change.

**Fix.** It uses the test that an insert does.

**Test.** `definitions::a_json_default_may_be_a_fraction_that_keeps_its_digits`, in the PostgreSQL suite.
