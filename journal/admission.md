# Admitting members by decree

## The problem

In 0.1.0 any running member could record a newcomer. Staged on real processes, that gave:

| History | Result |
|---|---|
| Two nodes join through a cut-off member, and confirm its strict write. The member's disk is wiped. | The write was in no table |
| A wiped node reaches only a cut-off peer | Healthy, and showing a row that it had itself deleted |
| One start on an empty mount point, or a clone's boot | The original was retired, and its writes stranded |
| One of three disks is wiped while another node reboots | No decree passed again without force |
| A staging node takes a dead production member's address | It joined production |

The same freedom was one of the two causes of late writes, which cost about 550 lines of promises, reopenings and vouching
([sealing](sealing.md)).

## Decisions

These were compared by reasoning through histories, and the chosen ones were tested by the simulator. No rival was built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who proposes | The first voter that is up, in batches. Each later voter waits 2 s more | Each newcomer: it has no origin to publish from, and dozens outbid each other |
| When an empty node asks | At once, so the decree's three round trips pass during its snapshot | After catching up: up to a second more on every join. A copy does ask only then, since it may yet be replaced and would leave a member behind |
| How it learns what the voters hold | They and its region's peers send their summaries unasked when they apply the decree | Asking only: one more round trip across the world. It remains as the retry |
| The predecessor | Loses its seat in the same decree, and holds pruning until it is retired | Retiring it at once strands an unmounted disk's writes, and [so did waiting an hour](bugs/replaced_directory_retired_unasked.md) |
| The grace's clock | The proposer's steady clock | Stamps: one wrong clock could end it at once |
| A restarted voter with too few others left | Trusts its disk once each other voter has answered, or another directory has at its name and address | Dropping vote recovery: a rolled-back voter can then decide a slot twice |
| Which fleet | All seeds that answer must agree, and silent ones get a second | The first to answer: after `restore --new-fleet` that is a race between two fleets |
| A disk that finds it has a double | Starts again from a snapshot, unless it is only older | Keeping its data under a new id. Its cut-off inserts know of no delete whose marker has gone, so nodes would merge them differently |
| `--retire-after-seconds` | Removed | No rule tells three dead members from three cut-off ones that confirm each other's writes. [A later setting](churn.md#silence) leaves such groups alone |

Nothing on a disk tells a rollback beneath the file system from a reboot, but [a mark in memory](bugs/known_rolled_back_disk.md) tells both from
a restarted process. `--wait-for-voters` is off by default because a region that is cut off must serve.

## What it costs

- No node joins without a majority. A fleet of two needs force when its one voter loses its disk.
- What a rolled-back disk writes while cut off, which takes `--trust-disk`, is always stranded. 0.1.0 often kept it.
- After a disk is replaced, markers stay for an hour.
- Three disks that are replaced at once may hold the only copies of a strict write, so [pruning waits for force](doubles.md#seats-and-force).
- An up-to-date clone that boots while its original is cut off takes its place, since a machine that has moved looks the same.

## How long a join takes

Fifty empty nodes joined six others in ten regions, on one machine of 32 cores, with 500,000 rows and 6,000 row changes a second
(`ROWS=500k DURATION=30 experiments/snapshots/join.sh meshrow DIR 6 50 10 2`, three runs each). The later build has other changes too.

| Seconds until caught up | 0.1.0 | With admissions |
|---|---|---|
| The median node | 3.1, 3.1, 3.6 | 2.9, 3.1, 5.4 |
| The slowest | 4.8, 5.7, 5.7 | 4.3, 6.4, 7.2 |

Simulated, with almost no rows to hide the decree behind (`--example large 51`, three seeds), all joined in 2.3 to 2.7 s against 2.2 to
2.3. A batch that followed another first took 0.5 s longer, since its question overtook the last decree and waited for the usual repeat.
It is now repeated after 50 ms.

## Wrong guesses, all found by the simulator

- **A seated newcomer could stay silent until it started.** If it restarted first it needed a second admission, while a restarted voter
  needed its answer. A member that has never started now answers that it has no votes.
- **A disk that knew it must step down was safe.** It had merged its other copy's transactions from a snapshot, crashed, and passed for
  that copy at its next start. The snapshot is now refused.
- **Peers could wait for any starting member.** After a restart of the whole fleet they all waited for a rolled-back one, which waited
  for a running peer's verdict. A starting peer's verdict now counts.
- **A starting member could always wait for a report to vouch for frozen writes.** If it had itself taken the other branch, that report
  came only after its own. It now goes on without them after 8 s.
- **A change of voters stayed valid across an admission.** One seated a member that had just been replaced, and then nobody proposed seals.
- **Ids of directories that never joined are unique.** A machine image can hold one. An id that is admitted at another address now
  marks a clone.
