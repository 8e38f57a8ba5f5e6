# An import's trial judged unique values otherwise than the leader

**Found by** an independent test, run by a model.

**How it showed.** An import wrote some tables, and then stopped at a unique `BYTEA` that the leader refused. And `--replace` refused a fleet's own backup if two rows had swapped their `UNIQUE` values since.

**Cause.** The trial knew only SQLite's indexes, and not [the leader's search for the same bytes](unique_bytea_has_two_owners.md). It also took the rows in one order, and a swap has none that works.

**Fix.** The trial runs the leader's own query, `UniqueKey::twin_query`, on its copy of the table. A row that is refused at its turn is put off. At the end the older forms of those rows are deleted, and they are tried again. The import then sends them the same way.

| Considered | Why it lost |
|---|---|
| Have a node try the rows | It takes no write of over 1 MiB, and keeps nothing between two trials |
| Delete all rows that are in the way first | Their values would be free to claim during the whole import |

**Limits.** Those rows [must fit in one transaction](import_deletes_swapped_rows.md). A file that lacks a column is still refused, since the delete would lose that column.

**Tests.** `bytes_with_two_owners_stop_an_import_before_it_writes` and `a_backup_replaces_rows_whose_unique_values_have_moved_since`.
