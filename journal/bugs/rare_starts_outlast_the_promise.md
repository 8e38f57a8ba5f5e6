# In rare simulated histories a node has not answered 30 s after the heal

**Found by** the simulator, in 3 of 40,000 seeds. None has been staged on real processes, and none gave a wrong answer or lost a write. Those three are fixed, and one more is open.

| Seed | What happened |
|---|---|
| 901726 | Four of seven voters lost their disks just after a member had booted. That member waits for them. An image of one of them runs elsewhere, and the simulated operator does not step in |
| 2020001840 | A rolled-back disk waits in a fleet that has lost most of its members. We did not trace whom it waits for |
| 1020002791 | An old image is cast out, and finds no donor that it may use. It restarts, waits 8 s to be cast out again, and has its snapshot only after 30 s |

**Fix.** [The rule for starting](../starting.md) replaced the waits of these histories. `a_booted_node_does_not_wait_for_voters_whose_disks_are_lost` scripts the first.

**Still open.** In 1 of 500 seeds with moves (7054000194 at e8fc440), most of 16 nodes moved again and again while no decree could pass. After the heal their moves and admissions took several decrees, about 4 s apart. The last node was admitted after 28 s, and was still waiting for its neighbours at 30 s. We did not trace why the decrees are so far apart, and there is no test.
