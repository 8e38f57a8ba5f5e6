# `wait` and `stale_seconds` could be untrue beside a clone or a replaced member, and after a freeze

**Found by** the simulator, whose checks then excused the first two, and by reading the code.

**A clone.** It used to start as its member, and answer in that name. It now [joins as a new member](clone_evicts_original.md), so both figures are true. The checks excused any member whose disk had a copy,
and now only one whose copy has started in its name. That takes `--trust-disk`, which is the operator's word that there is no copy, or an image of a fleet of one.

**A replaced member.** `wait` left it out, though its disk can return and answer before it is admitted again. At its old address that is harmless: its successor cannot run there too, and is missed instead.
At another address both ran, and `wait` said that all held a write that it lacked. A wait now counts a replaced member from the moment that its node hears of such a start. Counting every replaced member would
have held up all waits for the hour after each new disk. One that starts cut off from everyone cannot be known of, and has no `stale_seconds`, so it fails any `max_stale`.

**A frozen machine. This is open.** If a hypervisor stops every clock of a machine, nothing in it shows that time has passed. Until a peer answers, its state is that of a machine that never stopped, which must call itself fresh.
That lasts up to a second, or for as long as it is cut off. Asking a peer before each answer would close it, but a read may never wait on another node.

**Tests.** In the simulator's `spread`: `a_clone_that_nobody_vouches_for_answers_no_wait_for_its_original` and `a_wait_counts_a_replaced_member_that_answers_again_at_another_address`. Neither is staged on real processes.
`known_issue_a_machine_whose_clocks_all_stood_still_understates_its_staleness_while_cut_off` is expected to fail.
