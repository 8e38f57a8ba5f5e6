# A write crossed a fork as its sides met

**Found by** an independent test, run by a model.

**How it showed.** Two nodes of five were cut off, and one used force. The other wrote a row 3 s before the heal. That row reached the majority in one run of three, though the two sides then ignored each other.

**Cause.** A side refuses the other's decrees, and so all that their publisher writes afterwards. But this author had published none, and its write depended on none. The majority took it before any summary had shown the fork.

**Fix.** A node's first write after a forced decree depends on its latest decree. The other side cannot apply that, in whatever order frames arrive. A node also drops pushes and pulls from a peer that it knows to be on the other side. The forced side takes nothing in return, since it has retired the others.

| Option | Verdict |
|---|---|
| Check a peer's decrees when its link comes up | A connection can outlast a cut, with the write in its queue |
| Let every write depend on the latest decree, or the latest that is no seal | Small writes would wait for the decree's publisher's large ones, after every join and suspension |
| **Depend only on force, as on a schema change** | Chosen. It needs no new format, and a fleet that has never used force pays one comparison for a write |

**What can still cross.** A write whose author had yet to apply any forced decree or schema change of its side. It is the very write that a member which was only cut off would have made, and it merges by the usual rules.

**Test.** `landmarks::a_write_that_follows_a_forced_decree_does_not_reach_the_other_side`, among the fleet state's. Two histories in the simulator did not show the fault, so we did not keep them. On real processes, no row crossed in nine runs with the fix.
