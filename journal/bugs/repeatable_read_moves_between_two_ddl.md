# A repeatable read changed between two schema changes

**Found by** an independent test of the clients and connectors, run by a model.

**How it showed.** A `REPEATABLE READ` transaction made a table, read a row, made another table and read the row again. It got another client's new
value, and only its commit failed.

**Cause.** Each DDL statement starts a new private view. Only the reads from before the first one were checked against that view.

**Fix.** A serializable transaction checks all its earlier reads whenever it starts a view.

**Cost.** One that alternates DDL and reads repeats the earlier ones each time.

**Test.** `transactions::a_serializable_transaction_keeps_its_moment_between_schema_changes`, in the PostgreSQL suite.
