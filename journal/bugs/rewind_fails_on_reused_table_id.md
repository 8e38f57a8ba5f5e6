# A rewind failed on a reused table id

**Found by** an independent test, run by a model.

**How it showed.** After a restore, `follow rewind` failed for good with a syntax error.

**Cause.** Tables with one id were taken to share a column, which those of two fleets need not.

**Fix.** No rows are carried over if no column is.

**Test.** `a_table_of_another_fleet_may_share_its_id_and_no_column`.
