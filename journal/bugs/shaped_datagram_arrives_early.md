# A datagram on a shaped link arrived early

**Found by** CI, once, on a machine with a load of about 100.

**How it showed.** `shaped_datagrams_take_the_regions_delay_and_are_lost_and_overtaken` got a frame before the link's delay had passed. Only stand-in fleets shape their links.

**Cause,** by reading. A frame is due after the delay, less its age. The reader took the time once for a batch, but measured each packet's age in its turn. If the thread was held up in between, that pause counted twice.

**Fix.** It takes the time anew after each age.

**Cost.** One more look at the clock for each packet on a shaped link.

**Test.** That test, unchanged. We did not stage the pause.
