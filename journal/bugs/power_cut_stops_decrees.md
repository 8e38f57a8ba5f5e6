# After a power cut from which one voter does not return, no decree passes

It was found by independent tests of membership and of recorded histories, each run by a model. They killed the processes, which is fixed. **A real boot is open.**

**How it shows.** Six of seven voters return. They serve reads and writes, but joins and schema changes wait for the seventh, for an empty directory in its place, or for force.

**Cause.** A voter that had yet to recover its votes counted for another only once every voter had answered.

**Fix.** [The mark](known_rolled_back_disk.md) now names the last saved vote, for as long as that is known to be whole. A voter whose disk agrees with it counts any voter's answer.
So a fleet of four or more decides after all its processes restart with one missing. Voters that have booted recover from those in turn.

It still asks as many voters as before, so a fleet of three still waits. A mark knows only its own machine, and the member may have voted on another since.

**Why a boot stays open.** Six voters that have booted cannot tell these histories apart:

1. All seven lose power, and six return. Deciding is safe.
2. Three voters lose power. Three others agree on a decree with the seventh, which is then cut off. Those three boot from earlier images. Deciding forks the fleet.

Assuming that at most two disks are rolled back would end the wait. But an operator who restores a fleet from snapshots rolls back all of them, and [two at once have forked one](../doubles.md#copies-of-two-voters).

**A missing link did the same.** If two of three voters restarted while they could not reach each other, neither recovered. A later independent test, run by a model, staged that on real processes.
From format 4 on, a question that is unanswered for 0.7 s also goes through another voter, and its answer returns that way. Paxos already allows for repeated and reordered messages.
The relay checks both addresses, so a clone gains nothing. Large offers are not relayed: they rely on the order of one lane to be sent only once.

**Cost.** One write to shared memory for each saved vote, and one more save when a voter has recovered.

**Tests.** In the simulator's `doubles::images`: `voters_whose_processes_all_restart_decide_without_one_that_stays_down`, and the second history as
`six_voters_of_which_three_are_old_images_do_not_decide_against_the_seventh`, which forks if the mark's vote is not compared. On real processes,
`voters_that_are_all_killed_decide_and_admit_without_one_that_stays_down`. `known_issue_a_fleet_that_returns_from_a_power_cut_without_one_voter_cannot_decide` is expected to fail.
`voter_links::two_of_three_voters_that_restart_without_a_link_between_them_recover_through_the_third` catches the planted bug `relay-no-questions`.
