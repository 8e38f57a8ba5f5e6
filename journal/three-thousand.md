# 3,000 members

## One machine

Among [stand-ins](../experiments/stand-ins/README.md), one real node on two cores was a member of a fleet of 2,550 in 150 regions, with 4M rows. The limit on open files allowed no more. Each row is one run.

| Rows a second | Duty | Engine, % of a core | Writer | p99 lag, ms |
|---|---|---|---|---|
| 20,000 | Main entry | 25 | 24 | 136 |
| 600 | None | 7 | 3 | 134 |

## The question for many machines

**Do 3,000 real members form one fleet, and does it keep its promises and its lag while a region is cut off and returns?**

Stand-ins are admitted beforehand, and judge no suspects. So they show neither 3,000 admissions nor what it costs that [every node dials every suspect](bugs/every_node_dials_every_suspect.md).

At 600 rows a second a member needs a tenth of a core, so the fleet does not fit on one machine. We take 100 machines of eight cores, which leaves it half idle, and three more for the seeds, the driver and the checker. It has 100,000 rows and no followers, so it says nothing of the larger data and rate that the target names.

## They did not form a fleet

Commit b6dd6f72 ran once, with LTO and [the change for starved writers](bursts-at-900.md#a-starved-writer-did-not-get-its-core). It cost 156 core-hours. We never got as far as the load or the checks, so the second half of the question is open.

| Attempt | Ready |
|---|---|
| 2,997 empty nodes start at once, with three seeds that are also the voters | 158 after a minute, 836 after 150 s, and 1,167 after four minutes |
| Those without a snapshot are stopped, and then start in eight waves, 18 s apart | 1,965 after four more minutes. By then 2,969 were admitted |

897 nodes had joined in the same way in 49 to 90 s.

**First the seeds drowned.** Each one's engine was on a core all the time, and the other machines were 80% idle where we looked. A decree admits up to 256 nodes. Nine such decrees passed in the first 50 s, and the next took almost three minutes. No further voter was ever seated. A seed sent 16 MB a second, and dropped frames because its queues were full.

About half of a seed's time went to asking whether members are alive, and to comparing their addresses. We had no call stacks. The likely caller is `Members::introductions`, which goes through the whole roster for each ping of a node that has none. The tunnel of the seeds' machine was saturated too, so the cluster shares the blame.

**Then all nodes did.** In the waves, a machine of 30 nodes had 72,000 TCP sockets, and its nodes each failed 20 to 40 dials a second. A node should need a few hundred connections. We infer that slow and unstarted members became suspects, and that [every node dialled each](bugs/every_node_dials_every_suspect.md). That saturated the tunnels, which made more suspects. Waves were thus no remedy for a fleet that already had hundreds of such members. We did not try them from the start.

**Our guess was wrong.** We had sized the cluster by a member's cost in calm, and expected trouble only at the region's cut.

Meanwhile a seed's status said that no majority of the voters could be reached, named one of the three as missing, and gave the command to retire it by force if it was gone for good. That voter was only overloaded. We have not traced why one missing voter counted as no majority.

## What to try next

1. Let only the voters judge suspects, and never count a member that has not started as one.
2. Let a seed draw its introductions from a list that it keeps for a second, and tell a joiner that must wait when to ask again.
3. Seat the voters before admitting more members.
4. Give the stand-ins joiners and suspects. Both faults would then show on one machine.
