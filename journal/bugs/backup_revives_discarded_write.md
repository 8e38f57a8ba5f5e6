# A restored backup brings back a discarded write

This bug is open.

**Found by** an independent test of [an earlier fix](discarded_writes_return_after_repair.md), run by a model.

**How it shows.** A node is cut off, deletes a row, and makes a backup. It is retired and returns, and the operator discards its stranded `DELETE`. Another member is down, so nothing is sealed.
The backup is then restored as a head start, in any directory, and every node loses the row. The previous release stranded the write again.

**Cause.** A restored backup joins as a new member. Until a seal closes the retired member's origin, peers take what a new member holds of it, since a copied directory
[may be a strict write's last holder](copied_holders_strand_strict_write.md). Only the node that stranded the write knows that it was discarded.

**Not tried.** `restore` could refuse a backup that holds a write which the directory's `stranded.db` has settled, but an empty directory has no such file.
A full fix must tell the fleet of a discard, or keep a restored backup from vouching for a retired member's writes.

**Test.** `known_issue_that_a_backup_which_holds_a_discarded_write_brings_it_back_before_any_seal`, which is expected to fail.
