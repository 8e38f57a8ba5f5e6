# pgJDBC cannot update a row through its `ResultSet`

**Found by** an independent test, run by a model.

**How it shows.** `updateRow` fails with `42601`, "a name cannot be empty". Nothing is written.

**Cause.** PostgreSQL describes each column of a result with its table's OID and its own number, and the port sends 0 for both. As far as we can tell, the driver then has no base name for the column, and sends an `UPDATE` with an empty one.

**Still open,** and no fix was tried. The translator would have to trace each result to its table's column. Drivers that see an OID also ask the catalog about it, with queries that the port has never had to answer.

**Test.** `known_issue_that_jdbc_cannot_update_a_row_through_its_result_set`.
