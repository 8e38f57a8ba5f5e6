# CHAR parameters in a list matched rows that PostgreSQL leaves

**Found by** an independent test, run by a model.

**How it showed.** `DELETE … WHERE v IN ($1, $2)`, with a `VARCHAR` column and parameters of type `CHAR`, also deleted `'ab '` for `'ab'`.

**Cause.** We compared each item as `=` would, where spaces at the end do not count. PostgreSQL first gives the column's type to all items that are no columns, if there are several.

**Fix.** That list is refused, like the others that mix `CHAR` with other text.

**Test.** `spaces_at_the_end_do_not_count_beside_a_char` in `crates/meshrow/tests/postgres/exact.rs`.
