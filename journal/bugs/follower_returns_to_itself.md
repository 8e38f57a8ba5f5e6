# A follower returned to itself

**Found by** an independent test, run by a model.

**How it showed.** A follower that was first in its own list left a healthy member for itself, and showed nothing for 10 s.

**Cause.** A probe's reply did not say who had answered.

**Fix.** It ends with a random number that stands for the process.

**Test.** `it_does_not_return_to_itself`.
