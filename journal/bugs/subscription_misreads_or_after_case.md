# A subscription misread an `OR` after a `CASE`

**Found by** an independent attempt to break the fix, run by a model.

**How it showed.** With `HAVING count(*) > 500 AND CASE … END OR app = 7`, the stream lacked a row that the query had. The second
release was right.

**Cause.** Terms that read only grouped columns had just begun to be worked out apart. The search for the words between terms
stopped at the first `CASE`, so all that followed became one term, and the `OR` bound more tightly than the `AND`.

**Fix.** The search passes over each `CASE` to its `END`.

**Test.** `terms_after_a_case_keep_their_precedence` in `crates/live/tests/live/as_written.rs`.
