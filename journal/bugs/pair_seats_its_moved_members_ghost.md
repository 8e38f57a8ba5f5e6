# A fleet of two made a voter of a member whose disk had moved

**Found by** an independent attempt to break the fix, run by a model. The fix was [that for clones](clone_evicts_original.md).

**How it showed.** The node of a pair that is no voter restarted at once, in a new container at a new address. The fleet then had three voters, one of them its former member. After the next restart of either process, no decree passed without force.

**Cause.** The former member still seemed to be up when the new one was admitted, so all three were seated. The new member unseated it only if three voters would be left.

**Fix.** If only one other voter would be left, the new member hands both seats back, and the pair has the voter that it had before.

From format 4 on, [the decree that admits the disk](../starting.md) replaces the former member, so it cannot be seated.

**A second cause.** When two voters of five swapped addresses at a boot, both former members kept their seats. Each seemed to be up, since the other's disk answered at its address.
A member now counts as down once another has started there.

**By design,** the former member holds pruning back until it is retired. Its original may only be cut off, with writes that nobody else holds.
No node can retire it on proof: a moved disk and a clone have the same bytes and no mark, and a gone original is as silent as a stopped one. A probe of the old address shows only that nothing runs there now,
and a timer strands the writes of an original that is down for longer. Only an operator knows, and says so with `--trust-disk` or `member retire`.

**Tests.** `doubles::images::a_pair_keeps_its_one_voter_when_the_other_disk_moves` in the simulator, and `images::voters_that_swap_addresses_at_a_boot_leave_no_seat_with_their_former_members`
on real processes. The simulator names a node after its address, so there a swap is two replacements, and passed without the fix.
`known_issue_a_disk_that_boots_at_a_new_address_leaves_its_former_member` is expected to fail.
