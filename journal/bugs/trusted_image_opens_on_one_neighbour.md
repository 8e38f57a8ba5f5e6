# A trusted image went by its one neighbour, and brought the fleet a branch

**Found by** the simulator's `the_operators_word_for_an_image_does_not_overrule_a_peer_that_refuses_what_it_holds`, on seed 3, once other work had shifted its timing.

**How it showed.** An old image was started with `--trust-disk` just as a cut healed. It held a write of its neighbour, also an image, to a key that the fleet had deleted. The row came back everywhere. A wrong word of the operator is beyond the fault model, but the node had the means to notice.

**Cause.** After the first running peer answers, others have 300 ms to do so. The fleet's answers, which would have refused the write, came 10 ms too late. So the test had always passed by a race.

**Fix.** If the disk's mark shows a rollback in spite of the operator's word, the node waits for three running peers, or for 4 s.

**What is left.** With no mark, or with the fleet out of reach for those 4 s, the operator's word stands.
