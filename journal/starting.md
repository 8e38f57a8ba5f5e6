# One rule for starting

**In short.** A disk that was rolled back to an old image looks intact, and our dozen rules for spotting one had begun to lose data themselves. One rule replaced them: after a boot, a node answers nothing until peers have brought it up to date. The price is that a machine which boots in a region that is cut off must wait for its link.

## The problem

A disk that was rolled back or cloned looks intact. About a dozen rules guessed which disks were old,
and each had been added for one history. They began to cause losses of their own. Two old images
could serve together in a cut-off region and confirm a strict write, which the fleet later refused.
A node that changed its address could strand confirmed writes with no disk lost. About 1 in 170
simulated histories with several images ended in a fork, a wrong row or a node that never answered.

## Options

A prototype had a switch for each part of a rule. These are its sweeps of histories in which several
disks boot from images. Two thirds of those roll back at least half of the voters.

| Rule | Seeds | Failures | Stranded writes | Cost |
|---|---|---|---|---|
| The old rules | 1,500 | 8 | 25,819 | |
| No writes before two proven members or every voter hold the start | 3,000 | 4 | 855 | After a power cut with one voter lost, the fleet is read-only until an operator acts |
| A majority of the voters proves a node | 200 | 5 | 1,698 | Deleted rows came back |
| **One proven member or a majority lets it serve. A proof takes two, or every voter** | 1,500 | 7 | 20,446 | A region that loses power while cut off waits for its link |

The chosen rule is little better than the old ones when most voters are images. But it is exact under
a fault model that the manual can state, and it needs no operator after an ordinary power cut.
`--wait-for-voters` chooses the second row.

Two designs tried to keep a refused run's writes, and both lost:

- **Adopting late writes by decree,** from an archive of pruned versions. It stranded nothing in 400,000
  modelled histories. But a deleted row came back in 0.3 to 8% of them, and the archive takes about
  1 GB a day on each node.
- **Replaying stranded writes by itself,** under new stamps. That gave a wrong result in 24 of 20,000.

## What the sweeps added

- A vouched run was given up if its one voucher then stayed away. The node now writes a report as soon
  as it is vouched for, so any member can take the run.
- In a snapshot, reports could make a branch look like a restart. Format 4 records what each run knew
  when it began, which tells them apart exactly. Peers no longer name the starts that they refuse.
- New nodes that had the addresses of stopped voters made an image believe that it had heard from every
  voter left. A place is now vacant only if the name is there too.
- An image's only voucher was destroyed, and the image gave up its run 1.5 s after the heal, while a
  peer was about to fetch it by snapshot. That was 1 seed in 5,500. A longer timeout would only have
  moved the limit. Judging by the reports that the image holds failed on that same seed, since the
  image lacked a decree, which might have retired its voucher. So a peer now states the point that a
  run must follow, and a run that follows it has no timeout.
- An image took back its lost writes only once it was vouched for, but could not catch up with its
  vouchers without them. It now takes them as soon as a sound member holds its start.

These are the sweeps at 499d6b5, which found the last two.

| Seeds from | Seeds | Inside the model | Failures there | Failures beyond it |
|---|---|---|---|---|
| 53000000, and the three staged kinds below 4000000000 | 20,000 | 14,106 | 2 | 1 stale answer |
| 4053000000: several images | 1,000 | 256 | 0 | 2 revived rows, 1 fork, 1 wait |
| 5053000000: a minority of images | 2,000 | 1,314 | 0 | 2 waits |
| 6053000000: images beside one member | 2,000 | 1,371 | 2 | 1 stranding, 1 divergence |
| 7053000000: moves | 1,500 | 1,402 | 2 | 0 |

Of the six inside the model, three were the simulator's own. It counted a pause against a voter's
recovery, took a stranger at a voter's address for a vacancy, and wrote to a destroyed machine. One was
a delay of 4 s before a snapshot, and two are above. Beyond the model, 9 of 8,051 histories failed.

After those fixes, 3,000 new seeds with images were clean, and one of 500 with moves
[was slow](bugs/rare_starts_outlast_the_promise.md).

## Most voters since the boot

One proven member's word was not enough: it might be as old as the image. We first taught the simulator that a booted node must answer with every write that most voters held at its boot.
The rule above failed that in 57 of 120 seeds with images. A booted node now writes its start only once it has caught up with most voters, or with a peer that has done so since.

| Question | Answer | Why |
|---|---|---|
| How does a peer prove that? | By the staleness that it already reports | It needs no new message, and peers of 0.4.0 answer too |
| Does a voter's own seat count? | Only beside voters that have booted too | Of five, an image and two stale voters would show a row that a strict write had deleted. But two of three must serve after a power cut. [We later gave that up](one-more-voter.md) |
| How is a boot known? | The peer says so at the end of its reply, where 0.4.0 does not look | A stale voter whose process is restarting looks just like one that has booted. A voter that still runs 0.4.0 counts only if it [shows a power cut](bugs/power_cut_in_upgrade_strands_voters.md) |

**Cost.** A machine that boots in a cut-off region waits, even beside running members. So does a voter that boots while a bare majority is up, such as one of three while another is down,
and two of three that boot with no link between them. A node that reaches the voters only through a peer answers a few seconds later.

The guards against an image's branch stay, since nodes of 0.4.0 still begin such runs. Their histories, and four in seven seeds of images beside one member, boot by that release's rule.

## Moves

A moved disk used to give up its id, join as a stranger, and ask for its seat later. A restart or a
second move in between lost the link, and a busy peer passed for one that refused its writes. One
decree now admits the disk and passes the seat.

Our first version let `--replaced-grace-seconds` retire the old member once its successor had started.
An independent test, run by a model, cloned a cut-off region: the clones passed for moves, and the
grace stranded a confirmed strict write. Only an operator now retires a member that has moved.

## A miss

We meant to end with less code. The engine's files for starting had 1,517 lines, and have 2,039. The
rule itself shrank from about 400 lines to 365. The rest is moves, and the judging of peers, which
used to be part of anti-entropy.

A later reading found nothing that can go without a change of behaviour. A move has three paths: `clone_detector` waits for the former address of a trusted disk, `moved` handles any other, and `heir` makes a move in two decrees before format 4. The last can go once no supported release lacks that format.
