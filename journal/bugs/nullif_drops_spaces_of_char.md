# nullif dropped the spaces of a CHAR, and an alias in quotes moved NULL

**Found by** an independent test of the fixes for [silent differences](postgres_differs_in_silence.md), run by a model against PostgreSQL 15.

| How it showed | Cause | Fix |
|---|---|---|
| `nullif(coalesce(c, v), 'x')` gave `b` where PostgreSQL gives `b` and its spaces | It converted its first argument, which cuts the spaces of a `char` of no fixed length | It keeps them, unless the second argument is text |
| `SELECT word 'id', ifnull(…) … ORDER BY id` put NULL first | A string was not seen as an alias, so `id` was taken for the key, which holds no NULL | A string counts as an alias too |

**Tests.** The cases for `CHAR`, and `a_word_of_sqlites_does_not_move_null_in_the_order`, in `crates/meshrow/tests/postgres/exact.rs`.
