# pgJDBC's `SELECT *` failed for good after an `ADD COLUMN`

**Found by** an independent test of the clients and connectors, run by a model.

**How it showed.** Each connection that had run the query over five times got `08P01` on every later run.

**Cause.** The driver picks a format for each column that it was last told of. Their number was checked before the change of the result was noticed.

**Fix.** That mismatch now gives `0A000`, on which the driver prepares the statement again.

**Test.** `protocol::formats_for_the_columns_of_an_older_schema_ask_for_a_new_statement`, in the PostgreSQL suite.
