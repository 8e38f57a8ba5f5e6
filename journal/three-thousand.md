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
