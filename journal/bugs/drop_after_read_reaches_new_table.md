# A transaction read one table, and dropped the one that had replaced it

**Found by** an independent test of the clients and connectors, run by a model, as a lead beside [a related bug](commit_drops_table_that_took_the_name.md).

**How it showed.** In read committed, a client ran `BEGIN; SELECT * FROM t`. Another node replaced `t` and filled it. The client's `DROP TABLE t` then dropped
the new table. In PostgreSQL the read's lock makes the other client wait. `DELETE`, `DROP VIEW` and the like were just as free to reach the newcomer.

**Cause.** A plain read left no trace in its transaction.

**Fix.** The transaction notes the schema in which it first read each table and view. A later write or DDL gets `40001` if it names one whose name, or one of whose
columns' names, has since passed to another. DDL that follows such a read is also checked against the agreed schema, even if it comes with its `COMMIT`.

**Cost.** A read in a transaction looks up each of its tables' names. A further plain read still gets the new table, since it changes nothing, and a client that
polls in one long transaction would otherwise fail for good.

**Test.** `schema_changes::a_change_fails_if_what_its_transaction_read_has_been_replaced_since`, in the PostgreSQL suite.
