# An outcast and its donors: three suspicions that led to no change

**Found by** reading the code. None was staged on real processes.

**One donor's word evicts a node after 10 s.** Silence upholds a donor [only if its ledger retires the node, or shows a disk that was rolled back or copied](../damage.md#one-donors-word).
A retirement is a decree, and only an operator or a grace that an operator set brings one about. So a false one takes a fork, where retiring the other side is the
documented way to mend it. The simulator fails any run that casts out an intact member.

**An outcast drops writes that it has shown.** It does so once their author has been silent for 10 s and the donors get no nearer to them. They are then stranded on it,
and their author still has them. A retired disk that may hold a strict write's last copy [keeps its tables instead](retired_holders_strand_strict_write.md).

**An outcast with no recent donor never answers.** It refuses a snapshot from before its last seal. A majority of the voters has accepted that seal, so the donors lack
it only while they cannot decide, and then no newcomer could be admitted either.
`late_writes::an_outcast_that_is_ahead_of_every_donor_answers_once_the_fleet_can_decide_again`, in the simulator's suite, shows it answering after force.
