# A subscription compared an alias without its affinity

**Found by** an independent attempt to break the fix, run by a model.

**How it showed.** `SELECT CAST(app AS TEXT) AS name … GROUP BY app HAVING name = 7` had no rows as a subscription, and one as a
query. The second release was right.

**Cause.** An item that reads only grouped columns had just begun to be kept as a value and bound as a parameter. It kept its
alias, so `HAVING` compared the parameter, which has no affinity and no mark for JSON.

**Fix.** Such an item loses its alias, and a term that names it gets its expression instead. A term that has both the alias and an
aggregate is not kept as a total.

**Test.** `an_alias_in_having_keeps_its_affinity` in `crates/live/tests/live/as_written.rs`.
