# A dump for PostgreSQL did not load, loaded other values, or lost a key

**Found by** an independent test, run by a model.

**How it showed.** `psql` stopped at a division by zero or an overflow in a check, a generated column or an index. A shift wrapped around, an address was respelt, and `jsonb` kept the other of two equal keys. A random corpus and reading added `VARCHAR(0)`, a `VARCHAR` of over 10 MiB, -0.0 in a boolean column, and a row of 1,100 integers. A key with one long value, or with values of several types, was left out.

**Cause.** The translator finds whether both databases read an expression alike. It does not see the rows, on which PostgreSQL may raise an error where SQLite gives NULL.

**Fix.** The script tries each expression and each doubtful key on the loaded rows, and warns if it must go on without one. A column stays generated only if PostgreSQL computes the node's values. A long key becomes a unique index on its SHA-256. A row that no page of PostgreSQL's holds fails the dump.

**Wrong guess.** Names that are alike in their first 63 bytes were suspected of clashing. They were already numbered.

**Cost.** PostgreSQL writes a table with generated columns twice.

**What remains.** A view that divides by zero loads, and fails when it is read.

**Test.** `postgresql_loads_rows_on_which_its_own_expressions_types_or_keys_fail` and `a_row_that_postgresql_cannot_store_fails_the_dump`.
