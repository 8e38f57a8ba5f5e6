# A failed query string kept its SETs

**Found by** an independent test of the clients and connectors, run by a model.

**How it showed.** After `SET meshrow.strict = off; INSERT …; SET meshrow.strict = on` had failed, the session acknowledged writes with no copy.

**Cause and fix.** Those of [a related bug](implicit_transaction_forgets_first_reads.md).

**Test.** `a_setting_is_rolled_back_with_its_query_string` in `crates/meshrow/tests/postgres/shortcuts.rs`.
