# A salvage left out one row at a damaged run of versions

**Found by** an independent test, run by a model.

**How it showed.** A forced replay wrote an unsent transaction without one of its rows, whose own versions were intact.

**Cause.** The scan had gathered a key's versions when a run failed to move on to its next block. It then went on with the next key.

**Fix.** A scan of a damaged file drops the failed run there, and finishes the key.

**Test.** `a_salvage_leaves_out_no_row_as_it_goes_past_a_damaged_run`.
