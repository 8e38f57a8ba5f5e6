# A key's default could call a function that does not exist

**Found by** an independent test of the clients and connectors, run by a model.

**How it showed.** `id UUID PRIMARY KEY DEFAULT (gen_random_uuid())` was accepted, and every insert that left the key out then failed.

**Cause.** SQLite looks for a default's functions when it compiles an insert that uses it. The planner's trial insert gave the key a value.

**Fix.** The planner also compiles an insert of defaults alone, and so refuses such a table.

**Test.** `converted::a_keys_default_must_call_functions_that_exist`, in the schema suite.
