# A restored backup brought back a discarded write

**Found by** an independent test of [an earlier fix](discarded_writes_return_after_repair.md), run by a model.

**How it showed.** A node is cut off, deletes a row, and makes a backup. It is retired and returns, and the operator discards its stranded `DELETE`. Another member is down, so nothing is sealed.
The backup is then restored as a head start, in any directory, and every node loses the row. The previous release stranded the write again.

**Cause.** A restored backup joins as a new member. Until a seal closes the retired member's origin, peers take what a new member holds of it, since a copied directory
[may be a strict write's last holder](copied_holders_strand_strict_write.md). Only the node that stranded the write knows that it was discarded.

**Fix.** A backup or a copied directory now follows the rule of the retired disk itself. It brings a retired member's writes only while two others who ran with that member are still silent,
since it may then have a strict write's last copy. Otherwise it strands them. So what one disk has stranded, its copies strand too, and no message is new.

**Not chosen.** `restore` could look in `stranded.db`, but an empty directory has none. A decree for each discard would need a new format, and a majority at that moment.

**Cost.** Such a backup is no head start: after 8 s it takes a peer's tables. A copy does not know whose disk it was. So the copy of a remaining member strands a retired member's plain write
that only it holds, where it used to spread it.

**Limits.** A discard speaks for one node's list. The write still arrives if a remaining member has it. So it does with a copy that also brings a remaining member's unsent writes.

**Still open** if two members count as silent again when the copy joins. A start voids its member's reports, so one that falls silent as it restarts no longer shows that it lacked the write.
Keeping that word would take a new field in the ledger. The simulator's `holders::known_issue_a_copy_spreads_a_stranded_write_if_a_second_member_fell_silent_as_it_restarted` is expected to fail.

**Tests.** `a_backup_that_holds_a_discarded_write_does_not_bring_it_back_before_any_seal`, and the simulator's `holders::a_copy_of_a_retired_disk_strands_what_that_disk_has_stranded`. Both fail without the fix.
