# A list of distinct floats had two zeros

**Found by** an independent test of [an earlier fix](listed_sql_is_refused.md), run by a model. No release has the bug.

**How it showed.** `array_agg(DISTINCT x)` listed both 0 and -0, where PostgreSQL lists one.

**Cause.** Such a list compares each value's text.

**Fix.** It is refused for floats, as 0.4.0 did, and as it is for other types whose equal values have several spellings.

**Test.** `a_distinct_list_of_floats_is_refused_since_zero_has_two_spellings`.
