# A copied directory waited for ever to hand its writes over

**Found by** a sweep of the simulator, in 2 of 20,000 new seeds.

**How it showed.** Thirty seconds after every fault had healed, a restored copy was still catching up and answered nothing.

**Cause.** There were two, both in [the fix that keeps a copy from giving up its writes](copied_directory_drops_its_backlog.md) while peers still fetch them.

- In seed 92008715 the copy held a rolled-back disk's start, which every peer refused. Its log had once lacked what a newcomer asked for. From then on it took
  every peer to be waiting for its snapshot, so it never counted the refusal.
- In 92009469 the peers did need its snapshot, and refused each one. It held the rest of a retired member's origin, which a peer takes only on the word of a
  member that has started. The copy would not start until they had taken its snapshot.

**Fix.** The copy remembers for each origin where its log fell short, and forgets that once it has served the next transaction. It waits for a snapshot only
if that peer still lacks such a part. In the second case it now joins, and its start vouches for all that it holds. That lets in nothing new: the ledger shows
no branch, so a snapshot without the retired origin would have brought the peers the same starts.

Counting the second case as a refusal would also have ended the wait, but it strands writes that the fleet can take.

**Tests.** `holders::a_copy_whose_branch_is_refused_starts_again_…` and `holders::a_moved_directory_with_a_long_backlog_and_a_retired_members_write_…`, in the
simulator's suite. Both fail without the fix.
