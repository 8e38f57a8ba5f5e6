# A feed ended at its first reconnect after one of its tables was dropped

**Found by** an independent test of the clients, run by a model.

**How it showed.** `meshrow changes --table kept --table old` went on after `DROP TABLE old`. At the node's next restart it exited with "there is no table old".

**Cause.** The node took a former name only from a cursor that was behind its schema.

**Fix.** With a cursor, the last name of a dropped table is taken too, for as long as the schema's history has it. A new feed, a misspelt name, and a name that a rename has ended still get 404.

**Test.** `a_limited_feed_resumes_after_it_has_passed_the_drop_of_one_of_its_tables`. It fails without the fix.
