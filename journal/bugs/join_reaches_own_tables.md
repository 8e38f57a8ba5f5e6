# A reader could test guesses against the node's own tables

**Found by** an independent stress test, run by a model.

**How it showed.** After the parameter `$a(')`, a join with `USING` reached `_meshrow_replies`.

**Cause.** SQLite reads Tcl's parameter names. The lexer did not, and took the rest of the statement for a string, so no check of the text saw the table.

**Fix.** Parameters that start with `#`, or go on with `(` or `::`, are refused. The lexer also serves PostgreSQL's `$1::int`, so it could not simply learn them.

**Tests.** `sandbox::no_parameter_hides_the_rest_of_a_statement`, in the store suite.
