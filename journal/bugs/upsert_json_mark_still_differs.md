# More upserts stored JSON otherwise than SQLite

**Found by** an independent test, run by a model. A random test then found the last two cases.

**How it showed.** An upsert of several rows stored a string where SQLite stores an object, or the reverse.

**Cause.** The [account of where JSON's mark goes](repeated_upsert_stores_json_as_string.md) had gaps. `json_group_array` and `json_group_object` heed the mark, a cast keeps it, and `GROUP BY` drops it from
a result that is grouped by. `excluded.c` also keeps it through a subquery, and `VALUES` within a compound drops it.

**Fix.** The mark is given back for the two aggregates, and through a cast of `excluded.c`. In the other cases a marked value fails the statement, with advice.

**Test.** `copied::an_upsert_that_builds_json_stores_what_sqlite_stores_or_is_refused`, in the schema suite.
