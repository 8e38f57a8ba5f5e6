# In rare simulated histories a node has not answered 30 s after the heal

**Found by** the simulator, in 3 of 40,000 seeds. None has been staged on real processes, and none gave a wrong answer or lost a write. It is open.

| Seed | What happened |
|---|---|
| 901726 | Four of seven voters lost their disks just after a member had booted. That member waits for them. An image of one of them runs elsewhere, and the simulated operator does not step in |
| 2020001840 | A rolled-back disk waits in a fleet that has lost most of its members. We did not trace whom it waits for |
| 1020002791 | An old image is cast out, and finds no donor that it may use. It restarts, waits 8 s to be cast out again, and has its snapshot only after 30 s |

**Not fixed.** No fix was tried. In the first case the manual asks for `--trust-disk`, so the fault may lie in the simulator's operator. We left its checks as they are.

**Tests.** `known_issue_a_booted_node_waits_for_voters_whose_disks_are_lost` and `known_issue_an_outcast_image_that_restarts_joins_late` replay the first and the last, and are expected to fail.
