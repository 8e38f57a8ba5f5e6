# An array parameter was stored as JSON

**Found by** an independent test of the PostgreSQL port, run by a model.

**How it showed.** `{80,443}` came back as `["80","443"]`, and a grid lost its dimensions.

**Cause.** Every array parameter was decoded into the JSON that `= ANY($1)` needs.

**Fix.** Only one that follows `ANY` is. Another stays in PostgreSQL's notation, into which a binary one is printed. A parameter that is used in both ways is refused, though a test for `NULL` may go with either.

**Test.** `an_array_parameter_is_stored_in_the_notation_of_postgresql` in `crates/meshrow/tests/postgres/meanings.rs`.
