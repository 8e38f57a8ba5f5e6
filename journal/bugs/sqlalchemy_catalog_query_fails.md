# SQLAlchemy's `create_all()` failed on its catalog query

**Found by** an independent test of the PostgreSQL port, run by a model.

**How it showed.** `create_all()`, `drop_all()` and all reflection got a syntax error about a `[`.

**Cause.** They ask for `relkind = ANY (ARRAY[…])`. The rewriting of catalog queries expected the brackets and their contents as one token, which they are only in SQLite's dialect.

**Fix.** It takes both forms. With SQLAlchemy 2.1 on psycopg 2 and 3, `create_all()`, `drop_all()` and the lists of tables and views work. Reflecting columns, keys and indexes needs
arrays and catalogs that the port lacks and the manual never promised. Such a query now gets `0A000` with a way out, where it got "no such table". So does a misspelt name in a catalog query.

**Test.** `the_catalog_takes_an_array_and_refuses_what_it_lacks` in `crates/meshrow/tests/postgres/exact.rs`.
