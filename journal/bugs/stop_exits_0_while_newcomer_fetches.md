# A stop exited with 0 while the only other member was still fetching

**Found by** an independent attempt to break the fix for [the last copy](stop_exits_0_with_last_copy.md), run by a model.

**How it showed.** In a fleet of two, one node got an empty disk, was admitted again and began to fetch a snapshot. The other was stopped, and exited with 0 at
once, although it had the only copy of every table. The same happened when a fleet of one was given a second node.

**Cause.** A stopping node took whatever was sealed to be on every member. A member that was admitted after the seal has none of it until it has started.

**Fix.** A seal is proof only if three members have started, or all have. Otherwise the node asks its peers, so it waits for the newcomer or exits with 1.

**Cost.** Such a stop can take the full 45 s.

**Test.** `stops::what_was_sealed_before_a_member_joined_is_not_taken_to_be_on_it`, in the simulator's suite. It fails without the fix.
