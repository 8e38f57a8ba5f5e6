# The simulator took an admitted node for one that never was

**Found by** a sweep of the simulator, in seed 2078000023.

**Cause.** The check was wrong. The node's start followed the decree that admitted its run. A stale request of its earlier run passed as the next decree, and the node
applied that before it first answered. The check looked for the admission at the first answer, and found only the earlier run's.

**Fix.** It now notes the admission when the start is written. A start under another run's admission still fails it.
