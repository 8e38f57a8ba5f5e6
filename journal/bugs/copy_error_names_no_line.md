# `COPY FROM` named no line for a value that was too long

**Found by** an independent test of the clients, run by a model.

**How it showed.** The whole error was "value too long for type character varying(5)".

**Cause.** The line was added only to a constraint's error. This one comes from a function in the `INSERT` that does the work.

**Fix.** Those errors get the line too. They still name no column, which the function does not know.

**Test.** `a_value_that_its_column_does_not_take_is_refused_with_its_line`. It fails without the fix.
