# A commit dropped the table that had taken a name since

**Found by** an independent test of the clients and connectors, run by a model.

**How it showed.** One client sent `BEGIN; DROP TABLE staging`. Another replaced that table and filled it. The first one's `COMMIT` succeeded, and
dropped the new table with its rows. `DROP COLUMN` did the same to a column that had been renamed to that name.

**Cause.** The commit sent only the text of its DDL, which was planned again by name on the agreed schema.

**Fix.** It also sends the schema on which the DDL ran. Each time that the change is planned, its tables, columns and views must still be the same
ones, as for any other statement. What it alters or drops must also be the same index, or still be absent after an `IF EXISTS`. Otherwise the commit
gets `40001`. Voters refuse a plan for an old schema, so no change can come between the check and the vote.

Comparing whole schemas would have been simpler, but would fail the migrations of unrelated tables, and two programs that both start with
`CREATE TABLE IF NOT EXISTS`.

**Cost.** A node that is behind can give `40001` for such DDL. A transaction that comes in one query string is still judged by the agreed schema
alone, since its client has seen no answer.

**Test.** `schema_changes::ddl_commits_only_if_its_names_still_mean_what_they_did_when_it_ran`, in the PostgreSQL suite.
