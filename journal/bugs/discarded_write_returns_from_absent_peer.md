# A write that was discarded "for good" returned from an absent member

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** Two nodes were cut off, and both held a `DELETE`. One was killed. The other was retired, returned, and discarded the write. When the first started again, every node lost the row.

**Cause.** The fleet keeps whatever a remaining member holds of a retired member's writes, since it may be a strict write's last copy. A write is listed as stranded before a seal has shown that nobody holds it,
and a discard touches only one node's list. The manual promised more.

**Fix.** The write still arrives, by design. The reply to a discard now counts those whose origin no seal has closed, as `may_arrive`, and the command says so. With none, the discard is final.
That is also the only time in which [a backup can bring one back](backup_revives_discarded_write.md).

**Not chosen.** Refusing the discard until the seal would keep the write from nobody, and would leave the list standing for as long as any member is down.
A decree that drops the write would take it from a member that has shown it to readers, and may have built on it.

**Test.** `a_discard_says_whether_an_absent_member_may_still_bring_the_write` fails without the fix.

**Still open.** No fix keeps the other promises: the member that holds the write may have shown it, so to drop it there revives a row or strands that member's own writes.
To keep the write out, retire that member before it returns. `known_issue_that_an_absent_member_brings_a_discarded_write` is expected to fail.
