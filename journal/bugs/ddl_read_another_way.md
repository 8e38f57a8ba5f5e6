# Accepted views, defaults and columns differed from PostgreSQL

**Found by** an independent test of the PostgreSQL port, run by a model.

**How it showed.** Twelve definitions gave other rows, such as a date compared with a timestamp, and a `bytea` default stored as its escape text.

**Cause.** The check knew a short list of words, and no types.

**Fix.** New DDL is also run through the translator, which notes each place where it must do something that SQLite will not. What it cannot translate is refused too, apart from a list of functions that are alike. DDL that PostgreSQL would reject is still SQLite's.

**Test.** `ddl_is_refused_only_where_sqlite_would_read_it_otherwise` in `crates/meshrow/tests/postgres/meanings.rs`.

80,000 random statements were then made into views on both servers, by `a_view_gives_the_rows_of_postgresql_or_is_refused`. That found four more kinds, such as `||` on `bytea`, which are refused too.

**Cost.** Some definitions that happen to work, such as `CHECK (n > '0')`, now need SQLite's dialect.

**Limit.** Where PostgreSQL raises an error, as for an overflow or a division by zero, a view still gives SQLite's value. Its fractions are floats.
