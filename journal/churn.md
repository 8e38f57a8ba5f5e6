# Members that come and go

**In short.** Removing a node took an operator, and sometimes a dangerous `--force`. A node can now leave by itself: it writes a notice, and the voters retire it once they hold all that it had. The fleet can also retire silent members. That is off by default, since a silent member may only be cut off.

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

## Lost disks

`--disk-lost` first took one decree for each member. On far links that is most of a second each, and on a starved machine the tenth ran out of time. One decree now retires up to 32, which is as many as a roll call can ask for.

## A hundred processes

`churn::measure_a_hundred_nodes_…` runs 100 nodes in ten regions, with data in memory and eight clients that make strict writes. This is one run of a test build, on a machine that others shared. The run before it failed as above. A crash takes at most three voters and two nodes of a region, so that a copy of each strict write survives.

| Step | Seconds |
|---|---|
| Ten leave at once, five times | 1.5, 2.2, 1.9, 2.2, 4.7 |
| Ten crash, and are retired with `--disk-lost`, five times | 3.6, 3.4, 4.8, 3.6, 5.0 |
| Their ten successors are healthy | 4.7 to 13.1 |
| From their start until a seal has passed it | 16 to 32 |
| 33 more join at once; the seal after that | 12.6; 35 |

## Sweeps

At 819a0325, 5,000 new ordinary seeds from 61000000 were clean. So were 250 with moves from 7161000000, 250 with images from 5161000000, and 500 with churn from 10000000000. We meant to run 20,000 and 5,000, and the machine had no time for them. Run those next, on the present code.

`forks_that_overlap_…` now counts index builds, which should show a fork that undoes one. It has yet to be seen to fail without the count of `layout` in `Unlogged`.
