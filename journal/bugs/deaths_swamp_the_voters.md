# Each death cost a voter frames for the whole fleet

**Found by** [a run on 900 nodes](../where-the-time-goes.md), and then staged on one machine by a model.

**How it showed.** A cut of 300 members took the voters from about 300 frames a second to 50,000.

**Cause.** Every node asked every voter about each suspect, each 400 ms for about 3 s. The voter called the suspect anew for each question, and walked all open questions for each frame. It also called only the first 32 members of a question, though other voters asked after 128.

**Fix.** A node calls a suspect once in 400 ms, and gives the answer to all who have asked. That needs no new message, but the voter must still answer each asker. From format 7 [only the voters inquire](../judging-once.md).

**Tests.** `a_voter_calls_a_suspect_once_for_all_who_ask` and `only_the_voters_inquire_after_the_dead`, in the simulator.
