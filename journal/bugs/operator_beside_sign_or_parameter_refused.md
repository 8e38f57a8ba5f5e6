# An operator was refused if no space followed it

**Found by** an independent test, run by a model.

**How it showed.** The PostgreSQL port refused `n>-1`, `j->>-1`, `a<@$1` and `INSERT … SELECT 1, 0 ON CONFLICT …`.

**Cause.** The parser took `>-` for one operator, and `ON` for an alias. Our lexer took `@$1` for one of SQLite's parameters.

**Fix.** The port parts a sign from an operator by PostgreSQL's rule, and puts `WHERE true` between a list of results and `ON CONFLICT`. An `@` after `<` is a symbol.

**Tests.** `exact::an_operator_needs_no_space_before_a_sign_or_a_parameter`, in the PostgreSQL suite. A real server checks its expected answers.
