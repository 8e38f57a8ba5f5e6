# A stop trusted a peer that had been emptied since it confirmed

**Found by** an independent test, run by a model.

**How it showed.** A peer confirmed a stopping node's write, and was then emptied and started again. The first node had heard the empty one for 1.4 s, and still exited with 0.

**Cause.** The signs of a replaced disk cleared the peer's summaries, but not its confirmation.

**Fix.** They clear both, and so does a summary that shows the peer starting. A node still cannot know of a loss that it has not heard of.

**Test.** `a_peer_that_is_emptied_after_it_has_confirmed_is_no_longer_a_copy`.
