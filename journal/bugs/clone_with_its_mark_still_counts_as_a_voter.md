# A clone with its machine's memory counts as a voter

**Found by** an independent test, run by a model. **It is open.**

**How it shows.** Three voters of seven and another node are cut off, and miss a strict delete. That node boots, and rightly waits. An older clone of a fourth voter then starts on its side, at a new address, with a copy of the original's `/dev/shm`.
The booted node serves the deleted row, with no warning. A clone of the disk alone [does not count](booted_voter_counts_a_stale_clone.md).

**Cause.** A mark that fits is taken as proof that a disk is its member's latest. So the clone starts as its member, and the booted node has heard four voters of seven.

**Why it is not fixed.** Take a second history: the fourth voter's process is killed at the moment of the copy, and restarts at the new address. Every node on the small side sees the same in both.
In the second, four voters of seven run on their own disks, and the manual says that the moved one [stays the same member](../../docs/operating/members.md#moving-a-node) and that they serve.

If the clone keeps its original's address, no fix is possible. The second history is then that the fourth voter's machine was paused at the moment of the copy, and has resumed. Every disk, memory and address on the small side is the same, and four voters of seven must serve.

**A failed attempt.** For a clone at a new address, we counted no voter that has moved since the last seal, neither after a boot nor for staleness. The booted node then waited, as it should.
But `a_bare_majority_with_a_moved_voter_serves_after_a_power_cut_once_that_one_is_trusted` failed. A peer cannot tell a voter that an operator has vouched for from a clone with a mark, and no seal passes while a voter is missing. So after an ordinary power cut, `--trust-disk` on the moved voter no longer let the rest serve. We undid it.

**What else a fix could use.** We weighed two more, and built neither:

- The other voters could agree to every change of address, as they do after a boot. A bare majority would then need an operator after a mere restart, which is [a bug of its own](restarts_at_new_addresses_wait_for_each_other.md). A clone that keeps its address behind a cut would still count.
- The mark could hold something that changes when a machine is cloned, such as a hypervisor's generation id. A copy of a container's files changes no such thing.

Until then, boot a cloned machine, or remove its marks, before its node starts.

**Test.** The simulator's `doubles::stale_peers::known_issue_a_booted_node_takes_a_clone_with_its_mark_for_a_voter` is expected to fail.
