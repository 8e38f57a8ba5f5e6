# `set_config` and `SHOW` answered otherwise than PostgreSQL

**Found by** an independent test of the PostgreSQL port, run by a model.

**How it showed.** `SELECT set_config(…) AS v` named its column `set_config`, and gave its argument back in place of the new value. `SHOW statement_timeout` gave `5000ms` for `5s`.

**Cause.** The port kept most values as they were written, and printed times in one unit.

**Fix.** Each value is checked and given PostgreSQL's spelling when it is set, and `set_config` returns what `SHOW` would. Running some 130 such statements beside PostgreSQL 15 showed more: the capitals of `TimeZone` and `DateStyle` as column names, `repeatable read` shown as `serializable`, a NULL that did not reset, unquoted words that kept their case, `E'…'` and `$$…$$` taken with their quotes, and bad values that were accepted.

**Cost.** A value that PostgreSQL rejects, such as `SET jit = soon` or a time of over 24 days, is now rejected here too.

**Tests.** `scripts::settings` and `options::a_settings_column_has_the_name_that_postgresql_gives_it`, in the PostgreSQL suite.
