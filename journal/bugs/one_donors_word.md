# An outcast and its donors: three suspicions, and one bug

**Found by** reading the code. They were staged in the simulator, and none on real processes.

**One donor's word evicts a node after 10 s.** Silence upholds a donor [only if its ledger retires the node, or shows a disk that was rolled back or copied](../damage.md#one-donors-word).
A retirement is a decree, and only an operator or a grace that an operator set brings one about. So a false one takes a fork, where retiring the other side is the
documented way to mend it. The simulator fails any run that casts out an intact member, and `late_writes::two_rolled_back_disks_that_vouch_for_each_other_cast_no_member_out` stages the likeliest way.

**An outcast drops writes that it has shown.** This one was true. Peers pull a remaining member's writes from a retired disk, but only from its log. If the log had lost them, and their author
was silent for 10 s, the disk stranded them and its readers lost them. It now keeps its tables at that point and joins as a copy, as it does
[for a strict write's last copy](retired_holders_strand_strict_write.md). Its own late writes then spread too. A disk whose state cannot be merged, such as a rolled-back one's, still strands them.
`holders::a_retired_disk_goes_on_showing_the_write_of_a_member_that_is_down` fails without the fix.

**An outcast with no recent donor never answers.** It refuses a snapshot from before its last seal. A majority of the voters has accepted that seal, so the donors lack
it only while they cannot decide, and then no newcomer could be admitted either.
`late_writes::an_outcast_that_is_ahead_of_every_donor_answers_once_the_fleet_can_decide_again`, in the simulator's suite, shows it answering after force.
