# After its own DDL, a transaction read an old catalog

**Found by** an independent test of the PostgreSQL port, run by a model.

**How it showed.** A `READ COMMITTED` transaction created a table. Another client then created one too. The first did not find that one in `pg_tables`, and committed.

**Cause.** A transaction's first DDL makes a draft of the schema, which answers its lookups from then on.

**Fix.** Once the committed schema has moved on from the draft's base, a query of the catalog gets `40001`. So does a statement that would be told that a name is missing or taken. The draft is not rebuilt, since its savepoints and earlier statements rest on the old base.

**Cost.** The client must run the transaction again, where PostgreSQL would answer.

**Tests.** `lookups::a_transaction_with_ddl_is_not_told_of_an_old_schema`, in the PostgreSQL suite.
