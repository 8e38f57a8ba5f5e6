# An alias such as `datetime` turned off the check of a view

**Found by** an independent test of the clients and connectors, run by a model, as a lead beside [a related bug](not_null_turns_off_ddl_check.md).

**How it showed.** The PostgreSQL port accepted `CREATE VIEW v AS SELECT k datetime, name FROM q WHERE name LIKE 'a%'`, whose `LIKE` ignores case.
With any other alias it refuses that view.

**Cause.** `BLOB`, `DATETIME`, `ROWID`, `STRICT` and `VIRTUAL` mark DDL as SQLite's, unless the word before shows them to be names. An alias needs no `AS`.

**Fix.** In a view, such a word counts only as the type of a cast.

**Cost.** Views that slipped through are refused when they are created again.

**Test.** `definitions::a_name_that_is_a_word_of_sqlites_does_not_hide_what_it_would_read_otherwise`, in the PostgreSQL suite.
