# Force passed over a running node that had later decrees, and forked the fleet

**Found by** an independent test of the core on real processes, run by a model.

**How it showed.** Most voters were destroyed, and the operator used force on a survivor that had been cut off for long. Another survivor was running, with a confirmed schema change and strict writes after it.
In one case it had rebooted, and waited at its start for the lost voters. In the other it had joined while the first was cut off. Force went on, and the fleet forked.
A third case had the same cause: a rebooted member that was no voter counted as silent, so force was refused for ever.

**Cause.** The survey before force asks the members in the forcing node's own ledger, and only a node that has finished its start answers it.

**Fix.** Summaries count too, since every running node sends them. During the survey the node asks for those of the silent members, and of any peer that it has seen ahead. One that shows a later decree
refuses the force, and the error gives the way out. One that does not counts as that member's answer, [unless it is a voter](force_forgets_starting_voters_vote.md). Members that are retired, named as gone or on the other side of a fork refuse nothing.

**Cost.** If the node that is ahead waits at its start, the operator must start it once with `--trust-disk`.

**What is left.** Force still takes a voter that is down for gone, named or not. It cannot know of a member that joined unseen and has sent it no summary. The manual says to start every member that still exists.

**Tests.** In the simulator's `forks`: `force_is_refused_while_a_voter_that_waits_at_its_start_has_later_decrees`, `force_is_refused_while_a_member_that_joined_unseen_has_later_decrees`
and `force_goes_on_with_a_member_that_waits_at_its_start_and_has_no_later_decree`.
