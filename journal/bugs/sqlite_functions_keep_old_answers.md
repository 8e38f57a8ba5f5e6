# Some of SQLite's functions keep a wrong answer

**Found by** reading [SQLite's later commits](../sqlite-faults.md), and then our edits.

**How it shows.**

- `printf()` rounds twice, so a real just below a tie can go up in its last digit.
- `json_valid(x, 8)` passes a hand-made blob with a broken escape.
- In an index, a generated column or a check, `weekday` and `start of` drop the zone or the 24th hour of a time without a date. There too, `weekday 50e-1` goes backwards. Elsewhere these are right, so a query's answer can depend on an index.

**Still open.** Indexes and stored columns hold these results, and each node computes its own. A changed function would part them from their rows, and the nodes of two releases from each other. A fix must switch at a format of the fleet, and [compute those values again](../sqlite-faults.md#mending-a-function-whose-results-are-stored).

**One that was changed.** 0.5.0 misread some exponents of 15 digits or more. The conversion cannot tell for whom it works, so an index or stored column that was computed from such a text keeps the old number.

**Tests.** The case `stored-dates` in `crates/sqlite/tests/cases.toml` holds the old dates. `crates/sqlite/tests/known_issues.rs` shows each fault. Its test of exponents writes the old number by hand and runs no node, so a fix at a format must replace it with a test of an upgrade.
