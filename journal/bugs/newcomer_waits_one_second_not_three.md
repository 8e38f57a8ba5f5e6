# A new node gave a neighbour that had just joined one second, not three

**Found by** an independent test of joins, run by a model.

**How it showed.** A node joined, took a write that it alone held, and was paused for 2.5 s. The next newcomer answered 1.2 s after its admission, without that row.

**Cause.** A newcomer waits 3 s for a neighbour that seems to be up, and 1 s for any other. [One that has just joined](joiner_skips_neighbour_that_just_joined.md) may have answered no ping yet, so it did not seem to be up.

**Fix.** A neighbour that has joined since the last seal gets the 3 s. An older one that seems to be down still gets 1 s, and the manual now says so.
A first fix covered only a neighbour whose start had yet to spread, and the finder's script still failed. With this one it passed once in two runs. In the other the newcomer answered after 1.8 s.
We guessed that a seal had passed meanwhile. A later test saw the script fail in 4 of 15 runs, and traced one: the neighbour was also a seed, and the newcomer's handshake with it timed out.
That ends the wait, 5 s after the first call to that neighbour, even if the admission came less than 3 s ago.

**The final fix.** Every neighbour gets 3 s from the admission, since one that seems to be down may only be paused.

**Cost.** A join takes 2 s longer beside a dead neighbour.

**Test** of the fix: `a_newcomer_gives_a_neighbour_that_has_just_joined_as_long_as_one_that_seems_to_be_up`, in the simulator's `latecomers`.
