# Force passes against voters that are heard from

**Found by** an independent test, run by a model.

**How it shows.** Three of five voters lay behind a link of 2 s each way, and their writes kept arriving. `member retire --force` passed in 3 s, while they decided something else. The fleet forked in three runs of five, once with two winners of one claim.

**Cause.** The survey lasts a fixed 3 s. `on_voter_running` and `on_peer_ahead` in `consensus/force.rs` ignore every sign of life from a member that the operator has named as gone.

**This is open.** No fix has been tried. Force could refuse while a named voter is heard from on the same side, but it must still retire the living members of a fork's other side.

**Test.** `known_issue_force_passes_against_voters_that_are_heard_from_and_forks_the_fleet`, in the simulator. A one-way cut stands for the slow link.
