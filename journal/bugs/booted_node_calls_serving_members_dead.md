# A node called serving members dead after a boot

**Found by** an independent test, run by a model.

**How it showed.** After a power cut of 17 nodes, healthy nodes gave `alive = 0` for members that had passed health.

**Cause.** A node with no verdict on a member took the rumour that it waits for one, at once. All become ready together, and their new word takes seconds to go round.

**Fix.** Such a member counts as alive for 3 s, or until a voter's inquiry ends, like one that restarts.

**Test.** None in the repository yet. It was checked with the script that found it.
