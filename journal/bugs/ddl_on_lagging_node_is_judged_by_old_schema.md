# A node that was behind made a view by its old schema

**Found by** an independent test of the clients and connectors, run by a model.

**How it showed.** One node confirmed an `ADD COLUMN`. A `CREATE VIEW v AS SELECT * FROM t` that went to another node right afterwards lacked that column for good. If the
table itself had yet to arrive, the view was not checked or marked, and computed as SQLite does.

**Cause.** The PostgreSQL port checks and rewrites DDL by its node's schema, and the voters applied the result to a newer one.

**Fix.** Before a transaction's first DDL, the node catches up with the voters. The statement is prepared again if what it names has changed.

**Cost.** One more round trip to the voters, except for a lone `DROP`, `CREATE INDEX` or plain `CREATE TABLE`. Without a majority, the error comes at that statement and not at the commit.

**Test.** `views::a_node_that_is_behind_makes_a_view_by_the_agreed_schema`, in the PostgreSQL suite.
