# Members that come and go

## The problem

Removing a node took a stop and then a command on another node, one node at a time. Three machines that were reclaimed together needed `--force`, which can also fork the fleet. A crash held pruning back until an operator came.

## Leaving

These were compared by writing out histories. Only the last was built.

| Design | The history that ruled it out |
|---|---|
| Hand over as at a stop, then have the node propose its own retirement | Leavers outbid each other: 45 took 30 s when [replacements did that](sealing.md#900-members). And a stop counts copies on peers that are stopping too, so a group that leaves together can vouch for itself |
| A request to the voters, in memory, as for a move | The node is killed, restarts, and takes writes. The decree passes a moment later, and strands them |
| A last transaction that can never be taken back | A whole fleet is stopped. The voters pass their seats to members that have just written theirs, and every seat is then vacant |
| **A notice that stands until a decree ends it** | None found |

A notice is a transaction that depends on all that its author holds, so the existing ordering does the hand-over. It needs no new message. A voter ignores a decree whose notices it lacks, as it does a migration's causes.

A voter first loses its seat, in a decree of its own. Otherwise the majority that accepted a group's notices could be that same group.

The cost is that a node which is cut off just after its notice takes no writes until it reaches the voters. To keep that rare, it writes the notice only once a majority has answered.

We first meant the process to exit once it had left. But the systemd unit and Kubernetes both start it again, and it would then join as a new member. So it waits to be stopped.

## Silence

[We once removed such a setting](admission.md#decisions), since no rule tells three dead members from three that are cut off and confirm each other's writes. That still holds. A lease does not help: a write can be confirmed in the moment before its holders notice the cut.

The rule for retiring without force already finds such groups. But it calls members *together* if neither reported after the other was *retired*. With a limit of an hour and a crash every 16 minutes, which is a tenth of 900 in a day, every three in a row are together, and the third is never retired.

So a decree now suspends a member after 10 s of silence, and the rule counts from there. A suspended member can get no confirmation from those who know of that, and their reports bring in what they hold of it. Three must now fall silent within about 20 s. For independent crashes at that rate we compute once in two weeks.

Using the state of a *replaced* member would have needed no new decree. But such a member leaves the roster, and `meshrow wait` stops waiting for it while it still serves.

**What is left.** Each retirement voids all reports, and a seal needs two more from every member. So a fleet in which some member is always silent, and another is retired meanwhile, never seals. With a crash every 16 minutes and a limit of 10, nobody is silent about half of the time. With a limit of an hour, that is 2%. To remove this, a suspension would have to freeze the member's origin, so that its retirement changes nothing that a report rests on.
