# A preview promised an undo that was too large to write

**Found by** an independent test, run by a model.

**How it showed.** A `DELETE` of 288 MB of rows was previewed as undoable. With `--yes` it was refused, with advice to split it up.

**Cause.** A delete sends only keys, so it can replace more than one transaction may write. History keeps up to 512 MiB of old values, and only the writer checked the size.

**Fix.** The plan measures its effects, and both the preview and the undo refuse one of over 256 MiB with the reason.

**Not fixed.** Such a delete still cannot be undone. An undo is one transaction, and peers take none of over 320 MiB. `history` lists it as `undoable`, which says only that its old values were kept.

**Test.** `an_undo_that_would_not_fit_in_a_transaction_is_refused_by_its_preview`. `known_issue_that_a_delete_of_over_256_mib_cannot_be_undone_though_its_old_values_are_kept` is expected to fail.
