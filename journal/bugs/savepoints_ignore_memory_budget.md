# Savepoints passed the memory budget

**Found by** an independent test of a node under stress, run by a model.

**How it showed.** An `application_name` of 1 MB and 5,000 savepoints in one query string wanted 10 GB.

**Cause.** Each savepoint copied the settings twice. A setting could have 16 MiB, and the budget was checked only once for each message.

**Fix.** `application_name` is cut to 63 bytes, as in PostgreSQL. Another setting may have 8 KiB, and `meshrow.after` 1 MiB. The budget is checked for each statement, and savepoints past the sixteenth are refused from 50%, like all else that a session keeps.

**Test.** `catalog_queries_and_savepoints_keep_to_the_budget` in `crates/meshrow/tests/node/crowds.rs`.
