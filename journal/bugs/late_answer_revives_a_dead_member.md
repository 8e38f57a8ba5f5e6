# An answer that a link had held up revived a dead member

**Found by** reading the code, and then staged in the simulator. It came with [the voters' roll](../judging-once.md), and was in no release.

**How it showed.** A member answered the roll, and died. Its link delivered the answer 12 s later, and the whole fleet took it for alive again.

**Cause.** A voter took an answer of any age for a member that it had missed. A gatherer took each answer from its group for one to its latest call.

**Fix.** A group's calls carry a time, which the answers repeat, and a gatherer ignores one that is 2 s old. A voter ignores one that is 2.5 s old, unless the member is present anyway. Over a thin or full link it allows 10 s, for a call that it sent after it had missed the member.

**Cost.** About 5 bytes in each call of a group, and in each answer.

**Tests.** `deaths::an_answer_that_a_link_held_up_revives_no_dead_…`, in the simulator.
