# A preview promised an undo that was too large to write

**Found by** an independent test, run by a model.

**How it showed.** A `DELETE` of 288 MB of rows was previewed as undoable. With `--yes` it was refused, with advice to split it up.

**Cause.** A delete sends only keys, so it can replace more than one transaction may write. History keeps up to 512 MiB of old values, and only the writer checked the size.

**Fix.** From format 5 on, peers take all that a log's record can hold. So an undo may write 956 MiB, still as one transaction, and history keeps no more old values than that for one.

The plan measures its effects, and the preview refuses what the undo would. That leaves an undo of over 256 MiB while a member still runs 0.4.0, and one that the defaults of later columns take past 956 MiB.

**An earlier attempt** only had the preview refuse it.

**Tests.** `a_delete_of_over_256_mib_is_undone_by_one_transaction_that_peers_take` and `an_undo_that_would_not_fit_in_a_transaction_is_refused_by_its_preview`.
