# A `UNION` with an arm in parentheses was refused

**Found by** an independent test of earlier fixes, run by a model. No release has the bug.

**How it showed.** `… IN ((SELECT …) UNION (SELECT …)) FOR UPDATE` and `INSERT … UNION (SELECT …) ON CONFLICT` got `0A000`.

**Cause.** Two new scans of the tokens expected each arm to begin with `SELECT`.

**Fix.** Both now heed the word `UNION`, `INTERSECT` or `EXCEPT` itself. That costs nothing.

**Test.** Two cases of `an_operator_needs_no_space_before_a_sign_or_a_parameter`.
