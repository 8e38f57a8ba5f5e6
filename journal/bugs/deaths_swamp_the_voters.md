# Each death costs a voter frames for the whole fleet

**Found by** [a run on 900 nodes](../where-the-time-goes.md), and then staged on one machine by a model.

**How it shows.** A cut of 300 members took the voters from about 300 frames a second to 50,000.

**Cause.** Every node asks every voter about each suspect, each 400 ms for about 3 s. The voter calls the suspect anew for each question.

**This is open.** No fix has been tried. A voter should call a suspect once in a round, and give that answer to all who asked before the call.

**Test.** `known_issue_a_voters_work_for_each_death_grows_with_the_fleet`, in the simulator.
