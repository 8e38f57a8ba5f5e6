# A catalog query of 60,000 nested `ANY` could not be cancelled

**Found by** an independent test of the PostgreSQL port, run by a model.

**How it showed.** The statement kept a thread busy, whatever its timeout or a cancel request said.

**Cause.** Preparing it searched for the end of each parenthesis from its start, which takes time with the square of the depth. Nothing can stop a
statement that is being prepared. Nested calls of `date` did the same outside the catalog.

**Fix.** One pass first refuses a depth of over 2,500, and in a catalog query a depth of over 100 or more than 250,000 words and signs.

**Test.** `exact::a_statement_that_would_take_long_to_prepare_is_refused`, in the PostgreSQL suite.
