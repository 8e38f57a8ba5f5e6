# A restored backup brought back a discarded write

**Found by** an independent test of [an earlier fix](discarded_writes_return_after_repair.md), run by a model.

**How it showed.** A node is cut off, deletes a row, and makes a backup. It is retired and returns, and the operator discards its stranded `DELETE`. Another member is down, so nothing is sealed.
The backup is then restored as a head start, in any directory, and every node loses the row. The previous release stranded the write again.

**Cause.** A restored backup joins as a new member. Until a seal closes the retired member's origin, peers take what a new member holds of it, since a copied directory
[may be a strict write's last holder](copied_holders_strand_strict_write.md). Only the node that stranded the write knows that it was discarded.

**Fix.** A backup or a copied directory now follows the rule of the retired disk itself. It brings a retired member's writes only while two others who ran with that member are still silent,
since it may then have a strict write's last copy. Otherwise it strands them. So what one disk has stranded, its copies strand too, and no message is new.

**Not chosen.** `restore` could look in `stranded.db`, but an empty directory has none.

**Cost.** Such a backup is no head start: after 8 s it takes a peer's tables. A copy does not know whose disk it was. So the copy of a remaining member strands a retired member's plain write
that only it holds, where it used to spread it.

**A second fix.** The copy still spread the write if two members counted as silent when it joined. Now [no discard passes before the seal](discarded_write_returns_from_absent_peer.md), and after that no copy can spread it.

**Tests.** `a_backup_that_holds_a_stranded_write_does_not_bring_it_back_before_any_seal`, and in the simulator's `holders`, `a_copy_of_a_retired_disk_strands_what_that_disk_has_stranded`.
`a_write_is_left_out_only_once_no_copy_can_spread_it_though_two_members_fell_silent` catches the planted bug `discard-before-any-seal`.
