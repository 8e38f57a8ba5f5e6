# A name with Unicode escapes was read as an operation

**Found by** an independent test of the PostgreSQL port, run by a model, as a lead.

**How it showed.** `SELECT U&"s"` gave `u & s` if there were such columns, where PostgreSQL gives the column `s`.

**Cause.** The lexer is SQLite's, which has no such names.

**Fix.** A statement in PostgreSQL's dialect that has one gets `0A000`, as DDL already did.

**Test.** `a_name_with_unicode_escapes_is_not_taken_for_an_operation` in `crates/meshrow/tests/postgres/meanings.rs`.
