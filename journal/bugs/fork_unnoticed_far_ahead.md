# A fork goes unnoticed once one side is 256 decrees ahead

**This is open in part.** It was in the project's own records, and is now staged in the simulator.

**How it shows.** Force splits a fleet, and one side passes over 256 more decrees than the other. After the heal neither reports a fork, and the two stay apart.

**Cause.** A node compares a peer's latest digest with its own for that number, and keeps only 256.

**What is fixed.** Seals are what usually brings so many decrees, and a side seals only after it has retired the other's members. The retired side then gives way, or if
each has retired the other, [the fork is reported](fork_remedy_does_nothing.md) at any distance.

**What is open** takes 256 schema changes or admissions on one side with no retirement. A snapshot's ledger names its latest forced decree, so the side behind could refuse that snapshot.
The side ahead sees only summaries, and would have to ask before it pulls. Earlier versions would never answer, so that takes a new format, and we ran out of time for it.

**Test.** `forks::known_issue_a_fork_is_not_noticed_once_one_side_is_256_decrees_ahead` is expected to fail.
