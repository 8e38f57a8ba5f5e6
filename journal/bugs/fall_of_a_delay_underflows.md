# Measuring a fall of the delay could panic

**Found by** a model that read the code. No release had it.

**How it shows.** The task that reads datagrams would panic with `overflow when subtracting durations`. We never saw it on a real node.

**Cause.** The depth of a steep fall is measured from where it began. Two datagrams that left at the same instant give no slope, so the step between them was skipped. If that step was a rise in the middle of a fall, the fall went on from above its own beginning.

**Fix.** Such a step ends the fall.

**Test.** `datagrams_that_left_together_may_have_any_delays`.
