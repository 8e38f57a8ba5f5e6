# `CREATE TABLE IF NOT EXISTS` was refused for a table that existed

**Found by** an independent test of the clients and connectors, run by a model.

**How it showed.** A program sent it on the PostgreSQL port at each start. After the upgrade it got `0A000`, as for an `INET` key, though the statement would do nothing.

**Cause.** The port's check of new DDL ignored `IF NOT EXISTS`.

**Fix.** The check is skipped if the table exists in [the agreed schema](ddl_on_lagging_node_is_judged_by_old_schema.md).

**Test.** `definitions::if_not_exists_passes_over_a_table_that_would_be_refused_today`, in the PostgreSQL suite.
