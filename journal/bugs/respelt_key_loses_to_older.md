# An older spelling of a key beat a newer one

Found by two independent tests, one that checked recorded histories and one of the SQL interface, each run by a model.

**How it showed.** One node respelt a `NOCASE` key as `'ALICE'`. Another, cut off, later wrote it as `'alice'`, which it already was there.
Every node ended with the older key and the newer value.

**Cause and fix.** The same line as in [an update of the key alone](update_of_key_alone_is_no_lock.md). An update that assigns a key with
several spellings now carries that key twice.

**Test.** `the_latest_write_that_assigned_a_key_spells_it_even_if_it_found_that_spelling` in the store's suite.
