# Discarded writes were stranded again after a rebuild

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** An operator discarded a stranded delete. The node later rebuilt its file, listed the delete again, and a replay applied it.

**Cause.** The log still had the transaction, and nothing recorded its fate.

**Fix.** `stranded.db` keeps the stamps of what was discarded or replayed, and nothing with such a stamp is stranded again.

**Test.** `stranded_writes_that_were_discarded_do_not_return_with_a_rebuild`.
