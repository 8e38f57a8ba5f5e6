# Some of SQLite's functions kept a wrong answer

**Found by** reading [SQLite's later commits](../sqlite-faults.md), and then our edits.

**How it showed.**

- `printf()` rounded twice, so a real just below a tie could go up in its last digit.
- `json_valid(x, 8)` passed a hand-made blob with a broken escape.
- In an index, a generated column or a check, `weekday` and `start of` dropped the zone or the 24th hour of a time without a date, and `weekday 50e-1` went backwards. Elsewhere these were right, so a query's answer could depend on an index.
- An index or stored column that 0.5.0 had computed from an exponent of 15 digits or more kept a wrong number.

**Cause.** Files hold these results, so we had not dared to change the functions.

**Fix.** The functions are right everywhere, and a node [computes again](../sqlite-faults.md#mending-a-function-whose-results-are-stored) what an earlier release stored.

**Tests.** `crates/sqlite/tests/cases.toml` has a case for each function. `crates/store/tests/store/old_answers.rs` puts each old result into five kinds of index and column. It writes them by hand, and runs no earlier release.
