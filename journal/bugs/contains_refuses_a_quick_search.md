# `@>` refused searches that had taken half a second

**Found by** an independent test of the day's fixes, run by a model. No release had it.

**How it showed.** Two arrays held the same 100,000 values, and the first 200 of one were out of order. `@>` was refused with 57014. So was a search of shuffled arrays that would have ended at the 600th value, which was missing.

**Cause.** A search had just been made to give up once it was a 32nd of its steps ahead of an even pace. A slow start does not show that the rest is slow.

**Fix.** It may be an eighth ahead, so any search of up to 2²⁶ comparisons is answered.

**Cost.** A hopeless search runs four times as long before its refusal, and the test of that now allows a sixth of the steps in place of a 20th. A search with a still slower start is refused, though it might have ended within the limit.

**Test.** `a_search_that_starts_slowly_and_takes_a_tenth_of_its_steps_is_answered`.
