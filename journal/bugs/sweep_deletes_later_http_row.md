# A sweep by `now()` deletes a row that is written later over HTTP

**Found by** the model that fixed [the port's own defaults](default_timestamp_is_before_now.md), as what that fix left.

**How it shows.** A transaction begins on the PostgreSQL port at 09:00:00.3. At 09:00:00.5 another client writes a row over HTTP, and its column takes
`CURRENT_TIMESTAMP`. The transaction's `DELETE … WHERE seen < now()` deletes that row. It did so in 50 of 50 rounds. Any statement in SQLite's dialect stamps
in the same way, also on the PostgreSQL port.

**Cause.** SQLite's clock has whole seconds, so the row says 09:00:00. `now()` has microseconds.

**What failed first.** We replaced `CURRENT_TIMESTAMP` on the node's connections by one with microseconds, and ran 50 rounds of each case on one node.

| Wrong answers in 50 | Whole seconds | Microseconds |
|---|---|---|
| The sweep above deletes the later row | 50 | 0 |
| One HTTP request inserts a row, and its own `DELETE … WHERE seen < CURRENT_TIMESTAMP` deletes it | 0 | 50 |
| `seen <= datetime('now')` lacks a row that was just written | 0 | 49 |
| A view with `seen <= CURRENT_TIMESTAMP` lacks it, in a program that reads `data.db` | 0 | 49 |

One time for a whole request would mend the second case, and nothing mends the last. To be spared by the sweep, the stamp must be after 09:00:00.3. To be
shown by any SQLite in that second, it must not be after 09:00:00. So the change would bring wrong answers to programs that use only SQLite's dialect, and we took it out.

**Rejected.** A `now()` in whole seconds differs from PostgreSQL's for every client of the port. Refusing a sweep that meets a stamp of its own second would
never let one finish on a busy table, and misses a mark that is passed as a parameter.

**Fix.** We were wrong that nothing mends the last case: a view's text is ours to change. Each transaction now has one time, in microseconds, and the reader of statements
puts it in place of SQLite's wherever that meets a timestamp column. A stored view asks for the last microsecond of the current millisecond, which any SQLite can say. In SQLite 3.40 such a
view missed none of 2,000 fresh rows, where `CURRENT_TIMESTAMP` missed all. A later check of every interface found that `DEFAULT (datetime('now'))` still had whole seconds in PostgreSQL's dialect.

**Limits.** Other programs' own queries keep their coarse clock. Old views in the file are [renewed after the upgrade](old_views_mislead_readers_of_the_file.md). [The manual](../../docs/reference/types.md#the-current-time) lists the other places with whole seconds.

**Tests.** Those of `clock`, in the schema and PostgreSQL suites.
