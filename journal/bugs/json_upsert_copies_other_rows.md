# An upsert that built JSON copied other rows than its query selects

**Found by** an independent test, run by a model. [An earlier fix](repeated_upsert_stores_json_as_string.md) brought it in, and no release has it.

**How it showed.** `SELECT k, CAST(port AS TEXT) AS p … WHERE p = 443` gave no rows to an upsert that put `excluded.last` into JSON.

**Cause.** The test for JSON's mark went around the cast, which so lost its affinity and collation. That edit bypassed the check that conversions get.

**Fix.** The test goes inside a cast, and only around what can have the mark. Conversions, defaults and tests that go around a value in its place all pass `check_in_place`. It refuses one if the query would miss
the value's affinity or collation.

**Cost.** Such an upsert is refused if it takes `json_each`'s `value` and also uses it by an alias, or merges it with another arm. `json(excluded.c)` avoids that.

**Test.** `copied::an_upsert_that_builds_json_stores_what_sqlite_stores_or_is_refused` compares random upserts with plain SQLite.
After the fix, 20,000 of its seeds passed, as did 1,000 new seeds of `crates/disk/tests/serial` (within 700000..701100). Those took about 5 s each on a busy machine.
