# A node that started on a full disk served deleted rows

**Found by** an independent test of storage, run by a model.

**How it showed.** A node missed a delete while it was stopped, and started with 2 MiB free. It answered with the deleted route for as long as the disk
stayed full, with both peers in reach.

**Cause.** A node that cannot recover served its file as it was found, without asking anyone.

**Fix.** Only a fleet's sole member does that now, and not if its mark names other members. Any other cannot catch up, so it refuses reads.

**Cost.** A member that starts on a full disk answers nothing until there is room, even if it is also cut off. One whose disk fills while it runs
still answers.

**Test.** `a_member_with_peers_that_starts_on_a_full_disk_answers_nothing`.
