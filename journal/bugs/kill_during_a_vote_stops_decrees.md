# A kill during a vote could stop decrees beside a dead voter

**Found by** one failure of `voters_that_are_all_killed_decide_and_admit_without_one_that_stays_down`, on a busy machine.

**How it showed.** Five voters were killed just after a decree, and four restarted. They passed no further decree.

**Cause, from reading.** A vote is saved, and then the mark is moved. A kill between the two leaves a vote that is later than the mark, which looks like a disk that is not the latest. Such a voter may count only answers of voters that have recovered. With two of them and one voter down, too few are left. The gap includes a sync of the directory, and all voters save at the same moment. The failed run's logs do not show the marks, so it is not proved that this was its cause.

**Fix.** The vote's file says what the mark had before the save, and must have after it. A start finishes that move if the mark still has the first. An older disk names an older mark, and stays in doubt.

**Test.** `a_kill_between_a_votes_save_and_the_marks_move_leaves_the_vote_vouched_for`.
