# A view grouped `||` and arithmetic otherwise than PostgreSQL

**Found by** an independent attempt to break the fix, run by a model, with a new seed for the test of random views.

**How it showed.** `'n' || t.id - 10` in a view gave a number, since SQLite joins the text first.

**Cause.** The check looked at the words next to `||`, and so missed an operand of more than one word.

**Fix.** The audit looks at the parsed expression instead, and asks for parentheses.

**Test.** `ddl_is_refused_only_where_sqlite_would_read_it_otherwise` in `crates/meshrow/tests/postgres/meanings.rs`.
