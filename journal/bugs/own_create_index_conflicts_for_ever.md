# A transaction conflicted with its own index

**Found by** an independent test, run by a model.

**How it showed.** `BEGIN; UPDATE …; SELECT …; CREATE INDEX …; COMMIT` got `40001` at every try, with no other client.

**Cause.** The statements first ran without the index, and at the commit with it. So they gave their rows in another order. That also holds for statements after the `CREATE INDEX`, since a rehearsal builds no index, and in reverse for a `DROP INDEX` after a write.

**Fix.** From its first write on, a transaction's rehearsal keeps the indexes that it has, except on tables that it alters. If the commit finds a conflict under the final indexes, it runs the statements once more under the rehearsal's. The fleet gets the final ones either way.

**Rejected.** A hash that ignores order would miss real conflicts, and would not help a `LIMIT`. Always committing without the new index would take it from a backfill that is sent along with the `COMMIT`.

**Cost.** Such a transaction runs twice at a commit that finds a conflict.

**Tests.** `migrations::a_transactions_own_index_is_no_conflict_though_it_orders_rows_otherwise`, in the PostgreSQL suite.
