# A killed follower forgot its own tokens

**Found by** an independent test, run by a model.

**How it showed.** A follower of some tables was killed while cut off. A read with a token that it had given then timed out.

**Cause.** Batches with no rows were not written out, though tokens covered them.

**Fix.** They are synced like any other. So a follower of some tables now syncs as often as one of all.

**Test.** `its_tokens_outlast_a_crash_though_they_cover_only_writes_to_other_tables`.
