# A patch had the keys of a withheld table

**Found by** an independent test, run by a model.

**How it showed.** A table was renamed into a follower's grant. The reply to its next `Hello` had the keys of rows that were deleted before that.

**Cause.** Patches were filtered by each table's present name, and have a delete for each key that the log has touched.

**Fix.** A follower of some tables gets a patch only for a table that it already has, under every name that the table is known to have had. It compares the others.

**Test.** `no_patch_has_the_keys_of_a_table_from_when_it_was_withheld`.
