# A sweep deleted a row whose key differed only in case

**Found by** an independent test, run by a model.

**How it showed.** With a `NOCASE` column and a `BINARY` key, the expiry of `shop` also deleted `Shop`, which had a year to run.

**Cause.** The sweep found the keys that were due, and then deleted by the column's collation.

**Fix.** It compares by the key's collations, and tests the deadline again on each row.

**Test.** `leases::apart::a_sweep_tells_keys_apart_as_the_primary_key_does`.
